package fsclient

import (
	"slices"
	"sync/atomic"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An open with Truncate gets a draft of its own, so that a killed overwrite destroys nothing. Once that
// draft is committed, the truncation also applies to what this client's older drafts had written before it:
// their close then saves nothing, as on a local disk. One that is written again is saved whole.

// truncationState is a File's part in that.
type truncationState struct {
	changeCount atomic.Uint64
	// truncatedCount is the changeCount up to which another draft has truncated the changes.
	truncatedCount atomic.Uint64
	successor      atomic.Pointer[pb.Inode] // The attributes of the file that the other draft committed.
	// olderDrafts has the changeCount of each at this File's open, until its first commit.
	olderDrafts map[*File]uint64
	// lastDraftID is that of the client's newest draft at this File's last change.
	lastDraftID uint64
}

func (t *truncationState) isTruncated() bool {
	count := t.truncatedCount.Load()
	return count != 0 && count == t.changeCount.Load()
}

func (t *truncationState) cancelChanges(changeCount uint64, successor *pb.Inode) {
	t.successor.Store(copyAttributes(successor))
	t.truncatedCount.Store(changeCount)
}

// isOverwrite reports whether a rewritten draft is independent of its base version. A truncation alone
// never creates a file, and one under a lock may belong to a read-modify-write.
func (f *File) isOverwrite() bool {
	lockLease, _ := f.guard.GetState()
	changes := &f.ranges.changes
	isUntracked := slices.Contains(changes.written, locks.WholeFile) // See maxUnlockedRangeCount.
	return f.options.Truncate || changes.keptSize == 0 && len(changes.written) > 0 && !isUntracked && lockLease == nil
}

func (f *File) recordOlderDrafts() {
	for _, older := range slices.Concat(f.client.drafts.findByInode(core.InodeID(f.inode.GetId())), f.client.drafts.findUnnamed(f.link)) {
		if f.truncation.olderDrafts == nil {
			f.truncation.olderDrafts = map[*File]uint64{}
		}
		f.truncation.olderDrafts[older] = older.truncation.changeCount.Load()
	}
}

func (f *File) truncateOlderDrafts() {
	for older, changeCount := range f.truncation.olderDrafts {
		if changeCount == older.truncation.changeCount.Load() {
			older.truncation.cancelChanges(changeCount, f.inode)
		}
	}
	f.truncation.olderDrafts = nil
	if f.options.Truncate && f.content.Size() > 0 {
		f.cancelEarlierTruncations()
	}
}

// cancelEarlierTruncations follows a commit. It cancels each draft that has only truncated the file, and did so before the last write to f.
func (f *File) cancelEarlierTruncations() {
	for _, other := range slices.Concat(f.client.drafts.findByInode(core.InodeID(f.inode.GetId())), f.client.drafts.findUnnamed(f.link)) {
		if other.draftID > f.draftID && other.draftID <= f.truncation.lastDraftID && other.options.Truncate && other.GetChangeCount() == 1 {
			other.truncation.cancelChanges(1, f.inode)
		}
	}
}

// ListDraftIDs returns the Entry.DraftID of each draft of an inode.
func (c *Client) ListDraftIDs(inode core.InodeID) (ids []uint64) {
	for _, draft := range c.drafts.findByInode(inode) {
		ids = append(ids, draft.draftID)
	}
	return ids
}
