package pagecache

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/selfaccess"
)

// SizeMutex excludes the writebacks of a draft while a request acts on its current size. The zero value is unlocked.
type SizeMutex struct {
	mutex          sync.RWMutex
	writebackCount atomic.Uint64 // WRITE requests from the page cache that have arrived.
}

// Lock waits for the writebacks in progress.
func (m *SizeMutex) Lock() { m.mutex.Lock() }

// Unlock follows Lock.
func (m *SizeMutex) Unlock() { m.mutex.Unlock() }

// HasHadWriteback reports whether a store to a mapping of the draft has arrived.
func (m *SizeMutex) HasHadWriteback() bool { return m.writebackCount.Load() > 0 }

// ApplyWriteback takes a WRITE from the page cache. It adds any write(2) in progress that data lacks, and calls apply.
func (p *Pages) ApplyWriteback(draft *SizeMutex, offset int64, data []byte, apply func() error) error {
	draft.writebackCount.Add(1)
	draft.mutex.RLock()
	defer draft.mutex.RUnlock()
	p.invalidation.addMissingBytes(offset, data)
	return apply()
}

// WriteDirty returns once the mount has all that applications stored to shared mappings.
// Every kernel writes them back and waits for that when a descriptor is closed, and keeps the pages.
func (p *Pages) WriteDirty() {
	if p.handles.FindMappableDraft() != nil && p.accessor.RunNodeAccess(p.nodeID, p.openAndClose) != nil {
		p.EvictDirty()
	}
}

// openAndClose is an access that has the effects of close(2) in the kernel, and none in the mount. It fails rather than break a lease.
func (p *Pages) openAndClose(path string) error {
	if p.handles.MayHaveWriteLease() {
		return unix.EWOULDBLOCK
	}
	defer p.accessor.MarkThread()()
	return selfaccess.OpenAndClose(path, unix.O_RDONLY)
}

// EvictDirty is WriteDirty for a caller that may hold the kernel's lock of the node or of the root.
func (p *Pages) EvictDirty() {
	draft := p.handles.FindMappableDraft()
	if draft == nil {
		return
	}
	p.Invalidate()
	// Older kernels write back copies of pages, and do not wait for those that were already in flight.
	for range MaxBackgroundRequests {
		previousCount := draft.writebackCount.Load()
		draft.Lock()
		isIdle := draft.writebackCount.Load() == previousCount
		draft.Unlock()
		if isIdle {
			return
		}
	}
}
