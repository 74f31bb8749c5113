package fsclient

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// maxUnlockedRangeCount bounds the written ranges that are recorded for a file without range locks.
const maxUnlockedRangeCount = 1 << 14

// changedRanges describes the uncommitted changes of a draft, so that they can be applied to another version.
type changedRanges struct {
	written content.RangeSet
	// keptSize is the size from which a truncation has removed the bytes, or math.MaxInt64.
	keptSize int64
	minSize  int64 // The size of the latest truncation or extension.
}

func (c *changedRanges) isExtension() bool { return len(c.written) == 0 && c.keptSize == math.MaxInt64 }

// removeRange forgets the writes to byteRange, and a truncation or extension that reaches it.
func (c *changedRanges) removeRange(byteRange content.Range) {
	c.written = c.written.Remove(byteRange)
	if c.keptSize < byteRange.End {
		c.keptSize = math.MaxInt64
	}
	if c.minSize > byteRange.Start && c.minSize <= byteRange.End {
		c.minSize = 0
	}
}

// lockedRanges tracks the changes of a draft, so that a save under range locks can merge them.
// The first change after a commit resets it.
type lockedRanges struct {
	changes changedRanges // Guarded like File.content.
	// usesRangeLocks means that this client held a lock on a part of the file during
	// a change. It is never reset: after a merge the content lacks the other clients' ranges.
	usesRangeLocks atomic.Bool
	isAppending    atomic.Bool // The latest change was an append.
	isMerging      atomic.Bool // The latest save applies the changes to another version.
	// authorsRelyOn is nil until SetAuthorCheck.
	authorsRelyOn atomic.Pointer[func(locks.LostLock) bool]
}

func (f *File) hasLostLockChanges(currentLease *metaclient.Lease) bool {
	lease, _ := f.guard.GetState()
	return f.content.IsChanged() && lease != nil && lease != currentLease
}

// HasFailedUnlock reports whether an unlock has failed to save the latest changes.
func (f *File) HasFailedUnlock() bool {
	_, failedUnlocks := f.guard.GetState()
	return len(failedUnlocks) > 0
}

// hasFailedUnlockChanges is false for appends, which undo no other holder's work.
func (f *File) hasFailedUnlockChanges() bool { return f.content.IsRewritten() && f.HasFailedUnlock() }

// canMerge reports whether the next commit applies the changes to the current version instead of replacing it.
func (f *File) canMerge() bool {
	changes := &f.ranges.changes
	return f.content.IsRewritten() && f.base != nil && changes.keptSize > 0 && (f.ranges.usesRangeLocks.Load() || changes.isExtension())
}

// getReplacedSize returns the number of leading bytes that the uncommitted changes overwrite, or math.MaxUint64 if they emptied the file.
func (f *File) getReplacedSize() uint64 {
	switch changes := &f.ranges.changes; {
	case !f.content.IsRewritten():
	case changes.keptSize == 0:
		return math.MaxUint64
	case len(changes.written) > 0 && changes.written[0].Start == 0:
		return uint64(changes.written[0].End)
	}
	return 0
}

// hasSealedAppend reports whether a save of the whole file must have the bytes of an earlier, uncommitted append.
func (f *File) hasSealedAppend() bool {
	return f.unkeptSave != nil || slices.ContainsFunc(f.failedSaves, func(failed *failedsave.Save) bool {
		return failed.GetState().GetCommit().GetVersion().GetSize() > 0
	})
}

// trackChange precedes each change of the content.
func (f *File) trackChange(ctx context.Context, change content.Change) error {
	if change.Kind == content.KindAppend {
		change.Offset = f.content.Size()
	}
	if err := change.Validate(); err != nil {
		return err
	}
	ranges, changes := &f.ranges, &f.ranges.changes
	held := f.client.locks.GetExclusiveLocks(core.InodeID(f.inode.GetId()))
	if held.Lease == nil {
		held.Lease = f.findWALIndexLease()
	}
	isFirst := !f.content.IsChanged()
	if isFirst {
		changes.keptSize, changes.minSize = math.MaxInt64, 0
		if !f.hasSealedAppend() {
			changes.written = nil
		}
	}
	f.guard.RecordChange(held.Lease, isFirst)
	usesRangeLocks := ranges.usesRangeLocks.Load() || len(held.Partial) > 0
	ranges.usesRangeLocks.Store(usesRangeLocks)
	switch {
	case change.Kind == content.KindTruncate:
		if change.Offset < f.content.Size() || change.Offset == 0 { // O_TRUNC also empties a version that this draft has not seen.
			changes.keptSize = min(changes.keptSize, change.Offset)
		}
		changes.minSize = change.Offset
	case change.IsMapped && usesRangeLocks:
		return f.trackMappedWrite(ctx, change)
	default:
		changes.written = changes.written.Add(getWrittenRange(change))
	}
	if change.Kind == content.KindPunchHole && usesRangeLocks {
		f.content.MarkRewritten() // The current version may have bytes where the content has a hole.
	}
	if !usesRangeLocks && len(changes.written) > maxUnlockedRangeCount {
		changes.written, changes.keptSize = content.RangeSet{locks.WholeFile}, 0
	}
	return nil
}

// trackMappedWrite takes whole pages, of which only the bytes that differ count as written.
func (f *File) trackMappedWrite(ctx context.Context, pages content.Change) error {
	changes, byteRange := &f.ranges.changes, getWrittenRange(pages)
	previous, err := readWithPadding(ctx, f.content, byteRange)
	if err != nil {
		return err
	}
	changes.written = addDifferences(changes.written, pages, previous)
	if byteRange.End > f.content.Size() {
		changes.minSize = byteRange.End
	}
	return nil
}

// addDifferences adds to ranges the bytes of pages that differ from previous.
func addDifferences(ranges content.RangeSet, pages content.Change, previous []byte) content.RangeSet {
	for index := 0; index < len(previous); index++ {
		startIndex := index
		for index < len(previous) && pages.Data[index] != previous[index] {
			index++
		}
		ranges = ranges.Add(content.Range{Start: pages.Offset + int64(startIndex), End: pages.Offset + int64(index)})
	}
	return ranges
}

func getWrittenRange(change content.Change) content.Range {
	return content.Range{Start: change.Offset, End: change.Offset + int64(len(change.Data)) + change.Length}
}

// contentReader is a File or its content.
type contentReader interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
}

// readWithPadding returns the bytes of byteRange, with zeros for those beyond the end of buffer.
func readWithPadding(ctx context.Context, buffer contentReader, byteRange content.Range) ([]byte, error) {
	data := make([]byte, byteRange.End-byteRange.Start)
	_, err := buffer.ReadAt(ctx, data, byteRange.Start)
	return data, err
}
