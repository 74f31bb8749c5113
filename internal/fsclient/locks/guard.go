package locks

import (
	"math"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// Guard records the locks of one open file, and those under which its uncommitted changes were made.
// The zero value is ready for concurrent use.
type Guard struct {
	mutex sync.Mutex
	// lease is that of an exclusive lock during a change, until that lock is released.
	lease *metaclient.Lease
	// failedUnlocks has the ranges that were unlocked although their save failed.
	failedUnlocks content.RangeSet
	// failedRanges has what a failed save had changed under an exclusive lock.
	failedRanges content.RangeSet
	// lockedInodes are those on which a lock was granted through the file, the latest last. The slice is immutable.
	lockedInodes []core.InodeID
}

func (g *Guard) recordLockedInode(inode core.InodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !slices.Contains(g.lockedInodes, inode) {
		g.lockedInodes = append(slices.Clip(g.lockedInodes), inode)
	}
}

func (g *Guard) listLockedInodes() []core.InodeID {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lockedInodes
}

// ListInodes returns the inodes that may have locks of a file whose inode is now current. A save gives a file that another
// client has deleted a new inode, and the locks stay on the former one, for which other clients may be waiting.
func (g *Guard) ListInodes(current core.InodeID) []core.InodeID {
	inodes := g.listLockedInodes()
	if slices.Contains(inodes, current) {
		return inodes
	}
	return append(slices.Clip(inodes), current)
}

// GetState returns the lease of the exclusive lock under which the changes were made, or nil, and the ranges that were unlocked although their save failed.
func (g *Guard) GetState() (lease *metaclient.Lease, failedUnlocks content.RangeSet) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lease, slices.Clone(g.failedUnlocks)
}

// RecordChange precedes a change under an exclusive lock of lease, which is nil if there is none. isFirst means that all earlier changes are committed.
func (g *Guard) RecordChange(lease *metaclient.Lease, isFirst bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isFirst {
		g.lease, g.failedUnlocks, g.failedRanges = nil, nil, nil
	}
	if lease != nil && (g.lease == nil || lease.HasEnded()) {
		g.lease = lease
	}
}

// RecordLostLock follows the release of a lock on any file that guarded the changes, and was lost with lease.
func (g *Guard) RecordLostLock(lease *metaclient.Lease) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lease = lease
}

// ClearFailedUnlocks follows the removal of the changes whose unlock failed.
func (g *Guard) ClearFailedUnlocks() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.failedUnlocks = nil
}

// RecordFailedUnlock precedes the unlock of released, whose save has failed.
func (g *Guard) RecordFailedUnlock(released content.RangeSet) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, byteRange := range released {
		g.failedUnlocks = g.failedUnlocks.Add(byteRange)
	}
}

// RecordFailedSave follows a failed save of the ranges written, and of a truncation to keptSize.
func (g *Guard) RecordFailedSave(written content.RangeSet, keptSize int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lease != nil {
		g.failedRanges = slices.Clone(written).Add(content.Range{Start: keptSize, End: math.MaxInt64})
	}
}

// RecordUnlock precedes the end of an exclusive lock on released. If that covers a save which has failed, such as
// the close of the holder's other descriptor, another client may change those bytes, as after a failed unlock.
func (g *Guard) RecordUnlock(released content.RangeSet) {
	g.mutex.Lock()
	hasFailed := slices.ContainsFunc(released, func(byteRange content.Range) bool { return len(g.failedRanges.Intersect(byteRange)) > 0 })
	g.mutex.Unlock()
	if hasFailed {
		g.RecordFailedUnlock(released)
	}
}

// RecordLastUnlock follows the release of the last exclusive lock of lease, which has not ended.
func (g *Guard) RecordLastUnlock(lease *metaclient.Lease) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lease == lease {
		g.lease = nil
	}
}
