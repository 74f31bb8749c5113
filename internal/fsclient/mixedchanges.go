package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// An append has no fixed offset, so a commit has either appends or merged ranges. One with both would overwrite other clients' appends.

// saveBeforeMixing precedes each change, without any lock of f, and returns the change to apply.
func (f *File) saveBeforeMixing(ctx context.Context, change content.Change) content.Change {
	isAppend := change.Kind == content.KindAppend
	if f.ranges.isAppending.Swap(isAppend) == isAppend || f.options.Hidden || f.GetChangeCount() == f.GetSavedCount() {
		return change
	}
	state := f.state.Load()
	if !state.isNamed || (state.isRewritten && !state.canMerge) {
		return change
	}
	isExtension := change.Kind == content.KindTruncate && change.Offset >= int64(max(state.entry.Inode.GetVersion().GetSize(), 1))
	switch {
	case f.ranges.usesRangeLocks.Load() || len(f.client.locks.GetExclusiveLocks(state.entry.ID()).Partial) > 0:
		if err := f.Sync(context.WithoutCancel(ctx)); err != nil {
			f.lock()
			defer f.unlock()
			f.writeError = err
		}
	case isAppend || isExtension:
		_ = f.SaveIntermediate(context.WithoutCancel(ctx)) // What it leaves unsaved is joined with change.
		change.JoinsSuffix = true
	}
	return change
}

// joinsSuffix reports whether change and the uncommitted changes are appends and extensions, which
// could not be saved apart. The extensions are then committed as appended zeros, which overwrite nothing.
func (f *File) joinsSuffix(change content.Change) bool {
	switch {
	case !change.JoinsSuffix:
		return false
	case change.Kind == content.KindAppend:
		return f.canMerge() && f.ranges.changes.isExtension()
	default:
		return change.Offset >= f.content.Size() && !f.content.IsRewritten() && (f.content.IsChanged() || f.hasSealedAppend())
	}
}

// applyTrackedChange changes the content, and records the ranges of change.
func (f *File) applyTrackedChange(ctx context.Context, change content.Change) error {
	f.trackLiveChange(change)
	if f.joinsSuffix(change) {
		f.ranges.isAppending.Store(true)
		f.content.MarkAppended()
		defer f.content.MarkAppended()
	}
	if err := f.trackChange(ctx, change); err != nil {
		return err
	}
	f.prepareGrowth(change)
	return f.content.ApplyChange(ctx, change)
}
