package mount

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
)

// chdir and O_PATH send no request for a directory that the kernel has cached. So
// the kernel caches its entry only under a delegation, and not beyond the lease.

// kernelTimeoutMargin covers the delivery of a reply, and the rounding of its timeout to jiffies.
const kernelTimeoutMargin = 40 * time.Millisecond

func (fs *fileSystem) holdDelegations(ctx context.Context) {
	fs.delegations.Run(ctx, delegation.HolderOptions{
		OpenSession: fs.client.Meta().OpenDelegationSession, PassBarrier: fs.client.Barrier, OnRecall: fs.recallDirectories,
		IsConfined: fs.endpoint.Identity().Subtree != "",
	})
}

// findEntry returns the current entry for request, and acquires its grants if that may be a directory.
func (fs *fileSystem) findEntry(request *entryRequest) (*fsclient.Entry, error) {
	ctx, cancel := fs.withCaller(request.thread)
	defer cancel()
	if resolution, step := fs.findEarlyStep(request); resolution != nil {
		fs.entries.RecordMiss(step.Committed)
		return fs.client.LookUpStep(ctx, resolution, step)
	}
	fs.mutex.Lock()
	directory := request.parent.directory.children[request.name]
	mayBeDelegated := directory == nil && fsclient.IsIdle(request.parent.attributes)
	fs.mutex.Unlock()
	if request.walk != nil || !mayBeDelegated || !fs.entries.HasEntry(request.getLink()) {
		w, step, err := fs.resolveLookup(request)
		if err != nil {
			return nil, err
		} else if step != nil {
			if mayBeDelegated {
				fs.delegations.GetLease() // It counts toward a renewal.
			}
			fs.entries.RecordMiss(step.Committed)
			return fs.client.LookUpStep(ctx, w.resolution, step.Step)
		}
	}
	if mayBeDelegated || fs.entries.IsDelegatedFile(request.getLink(), false) {
		return fs.entries.Lookup(ctx, request.getLink())
	}
	if directory != nil {
		fs.runLocked(func() { request.knownDirectory = knownDirectory{directory, fs.acquireAttributeGrantsLocked(directory)} })
		request.grant = fs.delegations.AcquireGrant(delegation.MakeNameKey(request.parent.inode, request.name))
	}
	entry, err := fs.client.Lookup(ctx, request.getLink())
	fs.entries.RecordMiss(entry)
	return entry, err
}

// isFileDelegated reports whether an open of link would need no barrier, whichever call its LOOKUP belonged to.
func (fs *fileSystem) isFileDelegated(link fsclient.Link) bool {
	return fs.delegations.GetRemainingDuration() > 0 && fs.entries.IsDelegatedFile(link, false)
}

// findDelegatedDirectoryLocked returns the node of the requested name if that is a
// directory whose link is certain and whose attributes are recent.
func (fs *fileSystem) findDelegatedDirectoryLocked(request entryRequest) *node {
	n := request.parent.directory.children[request.name]
	if n == nil || fs.getDelegatedDuration(n) <= 0 || time.Since(n.attributesTime) > cacheTimeout || fs.needsVerificationLocked(n) {
		return nil
	}
	return n
}

// getDelegatedDuration returns how long the link of n cannot change without a recall.
func (fs *fileSystem) getDelegatedDuration(n *node) time.Duration {
	if remaining, _ := fs.delegations.GetLease(); n.directory.grant.IsValid() {
		return remaining
	}
	return 0
}

// setGrantLocked records that grant, which may be nil, covers the current link of n.
func (fs *fileSystem) setGrantLocked(n *node, grant *delegation.Grant) {
	n.directory.grant = grant
	if grant != nil {
		fs.updateNameKeyLocked(n)
	}
}

// updateNameKeyLocked returns the key of the current link of n, and routes its recalls to n.
func (fs *fileSystem) updateNameKeyLocked(n *node) delegation.Key {
	fs.removeGrantKeyLocked(n, n.directory.grantKey)
	n.directory.grantKey = delegation.MakeNameKey(n.parent.inode, n.name)
	fs.directoriesByGrantKey[n.directory.grantKey] = n
	return n.directory.grantKey
}

func (fs *fileSystem) removeGrantKeysLocked(n *node) {
	if n.directory != nil {
		fs.removeGrantKeyLocked(n, n.directory.grantKey)
		fs.removeGrantKeyLocked(n, delegation.MakeInodeKey(n.inode))
		fs.removeGrantKeyLocked(n, delegation.MakeEntriesKey(n.inode))
	}
}

func (fs *fileSystem) removeGrantKeyLocked(n *node, key delegation.Key) {
	if fs.directoriesByGrantKey[key] == n {
		delete(fs.directoriesByGrantKey, key)
	}
}

func (fs *fileSystem) recallDirectories(keys []delegation.Key) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, key := range keys {
		n := fs.directoriesByGrantKey[key]
		if n == nil {
			continue
		}
		if !n.directory.attributesCachedUntil.IsZero() {
			fs.invalidateAttributes(n)
		}
		// The reply to this mount's own rmdir drops the entry, so `rm -r` need not wait.
		if key == n.directory.grantKey && !n.directory.isBeingRemoved && n.directory.mayBeCached() {
			n.directory.cachedUntil = time.Now().Add(delegation.MaxRecallDuration) // A delayed reply may have arrived just now.
			fs.blockEntryLocked(n)
		}
	}
}

// blockEntryLocked keeps new path walks from using the kernel's entry of n. Removing
// it would need the parent's lock, which a rename holds while it waits for this
// recall. Instead each walk must fetch the parent's attributes, to check search
// permission, and that request waits until the entry has expired.
func (fs *fileSystem) blockEntryLocked(n *node) {
	if n.directory == nil || n.parent == nil || !time.Now().Before(n.directory.cachedUntil) {
		return
	}
	n.parent.directory.uncachedUntil = time.Now().Add(uncachedDuration)
	fs.blockParentLocked(n)
}

// blockParentLocked is blockEntryLocked for a directory whose entry may be cached again afterwards.
func (fs *fileSystem) blockParentLocked(n *node) {
	if n.parent == nil {
		return
	}
	parent := n.parent.directory
	if parent.blockedUntil.Before(n.directory.cachedUntil) {
		parent.blockedUntil = n.directory.cachedUntil
	}
	fs.invalidateAttributes(n.parent)
}

// waitUntilUnblocked returns once the kernel has no recalled entry in n.
func (fs *fileSystem) waitUntilUnblocked(n *node) {
	for n.directory != nil {
		var remaining time.Duration
		fs.runLocked(func() {
			fs.checkForStallLocked()
			remaining = time.Until(n.directory.blockedUntil)
		})
		if remaining <= 0 {
			return
		}
		time.Sleep(remaining)
	}
}
