package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// saveBeforeMixing precedes each change, without any lock of f. An append has no fixed offset, so a commit
// has either appends or merged ranges. One with both would overwrite other clients' appends.
func (f *File) saveBeforeMixing(ctx context.Context, change content.Change) {
	isAppend := change.Kind == content.KindAppend
	if f.ranges.isAppending.Swap(isAppend) == isAppend || f.options.Hidden || f.GetChangeCount() == f.GetSavedCount() {
		return
	}
	state := f.state.Load()
	if !state.isNamed || (state.isRewritten && !state.canMerge) {
		return
	}
	isExtension := change.Kind == content.KindTruncate && change.Offset >= int64(max(state.entry.Inode.GetVersion().GetSize(), 1))
	if !isAppend && !isExtension && !f.ranges.usesRangeLocks.Load() && len(f.client.locks.getExclusiveLocks(state.entry.ID()).partial) == 0 {
		return
	}
	if err := f.Sync(context.WithoutCancel(ctx)); err != nil {
		f.lock()
		defer f.unlock()
		f.writeError = err
	}
}
