package fsclient

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
)

// A draft that was written under range locks commits the current version with its ranges written
// over it, on condition that this version is still current. The draft keeps its own content.

// rangeMerge rebases the written ranges of a save onto the current version, each time the save reads
// its target. It has the same preconditions on file as a commit.
type rangeMerge struct {
	file         *File
	attempt      *save
	targetReader func(context.Context) (*observation, error)

	base *Entry // Pinned. Nil unless the content of attempt is merged.
}

// LacksSavedRanges reports whether f has uncommitted ranges on top of a version that is known not to be current.
func (f *File) LacksSavedRanges() bool {
	state, observed := f.state.Load(), f.observedInode.Load()
	hasObservedOther := observed.GetId() == state.entry.Inode.GetId() && observed.GetChangeTime() >= state.committedChangeTime &&
		observed.GetVersion().GetId() != state.contentVersionID
	// The version of a save in progress has other ranges only if that merged them.
	isOwnSave := observed.GetVersion().GetId() == f.store.sealedVersionID.Load() && !f.ranges.isMerging.Load()
	return state.canMerge && f.ranges.usesRangeLocks.Load() && (state.contentVersionID == 0 || hasObservedOther && !isOwnSave)
}

// HasOnlyRangeChanges reports whether the content of f is one version, with at most unsaved ranges that no truncation has canceled.
func (f *File) HasOnlyRangeChanges() bool {
	state := f.state.Load()
	return state.contentVersionID != 0 && state.failedSave == nil && (!state.replacesContent || state.canMerge && !f.truncation.isTruncated())
}

// runMerge is commitContent for a file that canMerge.
func (f *File) runMerge(ctx context.Context, attempt *save) pendingsave.Result {
	merge := &rangeMerge{file: f, attempt: attempt, targetReader: attempt.targetReader}
	defer merge.dropMergedContent()
	attempt.targetReader = merge.readTargetAndMerge
	f.ranges.isMerging.Store(false)
	result := attempt.runMachine(ctx, pendingsave.WaitingMerge)
	switch {
	case result.Outcome != pendingsave.Committed:
	case merge.base == nil && result.Commit.GetVersionNumber() == f.pin.VersionNumber+1:
		f.adoptCommit(attempt.state.GetCommit(), result.Commit)
	default: // The pin stays with the version whose chunks the content has.
		f.content.MarkUnchanged()
		f.setBase(&Entry{Link: f.link, Inode: result.Commit.GetInode(), allowed: f.store.getAllowed()})
		f.contentVersionID, f.pendingAttributes = 0, nil
	}
	return result
}

func (m *rangeMerge) dropMergedContent() {
	if m.base == nil {
		return
	}
	if pendingsave.GetOutcome(m.attempt.state) == pendingsave.Unknown {
		m.attempt.content.RetainUploads()
	}
	m.attempt.content.Close()
	m.file.client.pins.Remove(getPin(m.base.Inode))
	m.base, m.attempt.content, m.attempt.version = nil, m.file.content, nil
}

func (m *rangeMerge) readTargetAndMerge(ctx context.Context) (*observation, error) {
	observed, err := m.targetReader(ctx)
	if err != nil {
		return nil, err
	}
	m.dropMergedContent()
	f := m.file
	if observed.current == nil || observed.getVersion().GetId() == f.contentVersionID {
		return observed, nil
	}
	if pendingsave.GetOutcome(m.attempt.state) == pendingsave.Unknown {
		f.content.RetainUploads()
	}
	m.base, err = f.client.pinEntry(ctx, &Entry{Link: f.link, Inode: observed.current.Inode}) // Without an index, it reads the chunks.
	if err != nil {
		return nil, err
	}
	observed.current = m.base
	f.ranges.isMerging.Store(true)
	m.attempt.content, m.attempt.version = f.client.buffers.NewBuffer(f.store, m.base.Inode.GetVersion()), nil
	return observed, f.copyChangedRanges(ctx, m.attempt.content)
}

// copyChangedRanges applies the draft's changes to merged.
func (f *File) copyChangedRanges(ctx context.Context, merged *content.Buffer) error {
	changes := &f.ranges.changes
	keptSize := min(merged.Size(), changes.keptSize)
	if err := cmp.Or(merged.Truncate(ctx, keptSize), merged.Truncate(ctx, max(keptSize, changes.minSize))); err != nil {
		return err
	}
	return copyRanges(ctx, f.content, changes.written.Intersect(content.Range{End: f.content.Size()}), merged.WriteAt)
}

// copyRanges calls writeAt with the bytes that source has in ranges.
func copyRanges(ctx context.Context, source contentReader, ranges content.RangeSet, writeAt func(context.Context, []byte, int64) error) error {
	for _, byteRange := range ranges {
		for offset := byteRange.Start; offset < byteRange.End; offset += core.MaxChunkSize {
			data, err := readWithPadding(ctx, source, content.Range{Start: offset, End: min(offset+core.MaxChunkSize, byteRange.End)})
			if err == nil {
				err = writeAt(ctx, data, offset)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
