package fsclient

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// The mount keeps the content of a lock holder's Files equal, by mirroring each change. These are the parts that need a File's state.

// ChangeState is the kind of a File's uncommitted content.
type ChangeState int

// The values of ChangeState.
const (
	Unchanged ChangeState = iota
	Appended              // Its commit appends a suffix to the current version.
	Merging               // It has overwrites, which an append would not join in one replacement.
	Replacing             // Its commit replaces the current version.
)

// GetChangeState never waits for a commit.
func (f *File) GetChangeState() ChangeState {
	switch state := f.state.Load(); {
	case !state.replacesContent || f.truncation.isTruncated():
		return Unchanged
	case !state.isRewritten:
		return Appended
	case state.canMerge, f.IsMergeEnabled(), f.live.expectsGrowth.Load(), f.IsIntermediateCurrent(): // An append does not repeat an intermediate save, which may be in progress.
		return Merging
	default:
		return Replacing
	}
}

// CanMirror is false for a draft that has only an uncommitted name, or the changes of a failed unlock or of a lost lock.
func (f *File) CanMirror() bool {
	state := f.state.Load()
	if !state.isRewritten {
		return state.isNamed || !f.options.Write
	}
	lease, failedUnlocks := f.guard.GetState()
	return len(failedUnlocks) == 0 && (lease == nil || !lease.HasEnded())
}

// HasUncommittedTruncation reports whether f was opened with OpenOptions.Truncate, and has not been committed since.
func (f *File) HasUncommittedTruncation() bool { return f.options.Truncate && f.GetSavedCount() == 0 }

// HasFailedSave reports whether the commit of all uncommitted changes has failed.
func (f *File) HasFailedSave() bool { return f.state.Load().failedSave != nil }

// HasSameBase reports whether f and other are known to have one version below their uncommitted changes.
func (f *File) HasSameBase(other *File) bool {
	versionID := f.state.Load().contentVersionID
	return versionID != 0 && versionID == other.state.Load().contentVersionID
}

// ListUnnamedDraftIDs returns the Entry.DraftID of each draft that was created at link and has not been committed.
func (c *Client) ListUnnamedDraftIDs(link Link) (ids []uint64) {
	for _, draft := range c.drafts.findUnnamed(link) {
		ids = append(ids, draft.draftID)
	}
	return ids
}

// EnableMerge makes the later commits of f change only the bytes that were written, as after a change under a range lock.
func (f *File) EnableMerge() { f.ranges.usesRangeLocks.Store(true) }

// IsMergeEnabled reports whether f has had EnableMerge, or a change under a range lock.
func (f *File) IsMergeEnabled() bool { return f.ranges.usesRangeLocks.Load() }

// MirrorChange applies a change of another draft as one of f, which commits it too.
func (f *File) MirrorChange(ctx context.Context, change content.Change) error {
	return f.changeContent(ctx, change)
}

// ShowChange applies a change that only another draft commits. It does nothing, and reports false, if f has uncommitted content.
// f may be read-only. Its content is then that of no version, so its next lock rebases it.
func (f *File) ShowChange(ctx context.Context, change content.Change) (isShown bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.backlog != nil && f.GetChangeState() != Unchanged {
		return false, nil
	}
	if err := f.waitForCommit(ctx); err != nil {
		return false, err
	}
	if f.isClosed {
		return true, nil
	}
	if f.content.IsChanged() && !f.truncation.isTruncated() {
		return false, nil
	}
	defer f.publishState()
	if change.Kind == content.KindAppend && f.contentVersionID == 0 { // Each Append would start a chunk.
		change.Kind, change.Offset = content.KindWrite, f.content.Size()
	}
	if change, err = f.refreshStaleBytes(ctx, change); err == nil {
		err = f.content.ApplyChange(ctx, change)
	}
	f.content.MarkUnchanged()
	now := time.Now().UnixNano()
	f.contentVersionID, f.inode.ModifyTime = 0, now
	if f.pendingAttributes != nil && f.pendingAttributes.ModifyTime != nil {
		f.pendingAttributes.ModifyTime = &now
	}
	return true, err
}

// RecordStores calls apply, which writes pages of a mapping to f, and returns a write for each run of bytes that this has changed.
func (f *File) RecordStores(ctx context.Context, pages content.Change, apply func() error) (stores []content.Change, err error) {
	previous, readError := readWithPadding(ctx, f, getWrittenRange(pages))
	if err := cmp.Or(apply(), readError); err != nil {
		return nil, err
	}
	if pages.Data, err = readWithPadding(ctx, f, getWrittenRange(pages)); err != nil { // See refreshStaleBytes.
		return nil, err
	}
	for _, changed := range addDifferences(nil, pages, previous) {
		stores = append(stores, content.Change{Offset: changed.Start, Data: pages.Data[changed.Start-pages.Offset : changed.End-pages.Offset]})
	}
	return stores, nil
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
