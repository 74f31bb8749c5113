package fsclient

import (
	"cmp"
	"context"
	"math"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// The mount mirrors a lock holder's changes between two drafts of one file. These are the parts that need a File's state.

// CanMirror is false for a draft that replaces the file by its open, was canceled by such a draft, or has the changes of a failed unlock.
func (f *File) CanMirror() bool {
	state := f.state.Load()
	hasUnsavedTruncation := f.options.Truncate && f.GetSavedCount() == 0
	return state.isNamed && !hasUnsavedTruncation && !f.truncation.isTruncated() && (!state.isRewritten || !f.HasFailedUnlock())
}

// EnableMerge makes the later commits of f change only the bytes that were written, as after a change under a range lock.
func (f *File) EnableMerge() { f.ranges.usesRangeLocks.Store(true) }

// MirrorChange applies a change of another draft.
func (f *File) MirrorChange(ctx context.Context, change content.Change) error {
	return f.changeContent(ctx, change)
}

// ReplayChanges calls apply with changes that are equivalent to the uncommitted overwrites of f, unless those have failed or were made under a lost lock.
func (f *File) ReplayChanges(ctx context.Context, apply func(content.Change) error) (err error) {
	if err := f.lockUnlessCutOff(ctx); err != nil {
		return err
	}
	changes, canReplay := f.ranges.changes, f.isDirty() && f.content.IsRewritten() && cmp.Or(f.writeError, f.commitError) == nil && !f.hasLostLockChanges(f.client.lease.Load())
	if canReplay {
		changes.written = changes.written.Intersect(content.Range{End: f.content.Size()})
	}
	f.unlock()
	if !canReplay {
		return nil
	}
	if changes.keptSize < math.MaxInt64 {
		err = apply(content.Change{Kind: content.KindTruncate, Offset: changes.keptSize})
	}
	if err == nil && changes.minSize > 0 {
		err = apply(content.Change{Kind: content.KindTruncate, Offset: changes.minSize, IsExtension: true})
	}
	if err != nil {
		return err
	}
	return copyRanges(ctx, f, changes.written, func(_ context.Context, data []byte, offset int64) error {
		return apply(content.Change{Offset: offset, Data: data})
	})
}
