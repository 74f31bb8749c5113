package sealed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// The kernel counts a timeout from when it gets the reply, and not while the machine is suspended. So after a stall of
// the mount, the kernel's cache may outlast the lease. A new lease covers that. Without one, the cache is invalidated.

const (
	// maxCachedKeyCount bounds what the kernel gets to cache of one tree within one cache timeout.
	maxCachedKeyCount = 1 << 21
	// stallRenewalTimeout bounds the attempt to get that new lease.
	stallRenewalTimeout = time.Second
	// maxRecoveryWait ends a wait whose caller holds the directory lock that an invalidation needs.
	maxRecoveryWait = 3 * time.Second
)

// cachedKey is an entry of a directory or, without a name, the attributes of a node.
type cachedKey struct {
	nodeID uint64
	name   string
}

// cachedKeys has every key whose timeout may not have ended in the kernel.
type cachedKeys struct {
	current, previous map[cachedKey]struct{}
	rotationTime      time.Time // Since when keys enter current, or the end of a later stall.
}

// StartCaching returns the timeout for a reply with the entry name of the directory nodeID or, if name is empty, with the attributes of nodeID.
// It accepts a nil Tree.
func (t *Tree) StartCaching(nodeID uint64, name string) time.Duration {
	remaining := t.GetRemainingDuration()
	if remaining <= 0 {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.cached.current) >= maxCachedKeyCount {
		return 0
	}
	t.cached.current[cachedKey{nodeID, name}] = struct{}{}
	return remaining
}

// forgetExpired reports whether any key remains.
func (c *cachedKeys) forgetExpired(maxTimeout time.Duration) bool {
	if time.Since(c.rotationTime) > maxTimeout {
		c.current, c.previous, c.rotationTime = map[cachedKey]struct{}{}, c.current, time.Now()
	}
	return len(c.current)+len(c.previous) > 0
}

// RecoverFromStall must be called when the process or the machine has stalled. It does not block.
func (t *Table) RecoverFromStall() {
	var recoveries sync.WaitGroup
	for _, tree := range t.listTrees() {
		tree.mutex.Lock()
		tree.cached.rotationTime = time.Now()
		tree.mutex.Unlock()
		recoveries.Go(tree.recoverFromStall)
	}
	recovered := make(chan struct{})
	t.mutex.Lock()
	previous := t.stallRecovery
	t.stallRecovery = recovered
	t.mutex.Unlock()
	go func() {
		if recoveries.Wait(); previous != nil {
			<-previous
		}
		close(recovered)
	}()
}

// WaitForRecovery precedes the reply to a directory's GETATTR. A stall that outlasts the lease also outlasts the directory's
// attributes, so each path walk asks for them before it uses an entry.
func (t *Table) WaitForRecovery() {
	t.mutex.Lock()
	recovered := t.stallRecovery
	t.mutex.Unlock()
	if recovered == nil {
		return
	}
	select {
	case <-recovered:
	case <-time.After(maxRecoveryWait):
	}
}

func (t *Tree) recoverFromStall() {
	ctx, cancel := context.WithTimeout(t.table.ctx, stallRenewalTimeout)
	defer cancel()
	if _, _, err := t.renewLease(ctx); err == nil && !t.hasEnded.Load() {
		return
	}
	t.end()
	t.mutex.Lock()
	keys := slices.AppendSeq(slices.Collect(maps.Keys(t.cached.current)), maps.Keys(t.cached.previous))
	t.mutex.Unlock()
	for _, key := range keys { // These take no lock, and make every walk reach WaitForRecovery.
		if key.name == "" {
			t.table.kernel.InodeNotify(key.nodeID, -1, 0)
		}
	}
	for _, key := range keys {
		if key.name != "" {
			t.table.kernel.EntryNotify(key.nodeID, key.name)
		}
	}
}
