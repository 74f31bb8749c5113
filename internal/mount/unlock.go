package mount

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/mount/lastclose"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// An unlock saves a draft exactly when the lock's holder has an unsaved change in it.

// lockRequest is what a handle remembers of one lockHolder.
type lockRequest struct {
	process uint32 // The one that requested the lock.
	// grantID is fileSystem.lastID when the holder took an exclusive lock, and zero if it has none.
	grantID           uint64
	hasRequestedRange bool // The holder has asked for a lock on only a part of the file.
	// exclusive has what was locked through this handle, and is immutable. Another handle may have unlocked it.
	exclusive content.RangeSet
}

// selectUnlockDrafts returns the drafts that must be saved before the exclusive lock of request, which was taken through
// locker, is released or downgraded. It discards those of killed writers. The error means that the holder's changes are lost.
func (fs *fileSystem) selectUnlockDrafts(locker *fileHandle, request lockRequest) (files []*fsclient.File, err error) {
	drafts := fs.writeInodePages(locker.open.node)
	fs.runLocked(func() {
		for _, mirror := range locker.open.listMirrors() { // One may have no committed name.
			if mirror.isDraft && !slices.Contains(drafts, mirror) {
				drafts = append(drafts, mirror)
			}
		}
	})
	for _, draft := range drafts {
		author := fs.findHolderAuthor(draft, locker, request)
		if author == nil {
			continue
		}
		switch fs.inspector.DecideUnlock(&author.closing, func() bool { return locker.isCloserKilled }) {
		case lastclose.ActionDefer:
			continue
		case lastclose.ActionDiscard:
			fs.abandonDraft(author, errWriterKilled)
		case lastclose.ActionSave:
			files = append(files, draft.file)
		}
		err = cmp.Or(err, fs.getFailure(author))
	}
	// Once another holder has saved the draft, dropped changes no longer count as unsaved.
	if failure := fs.getFailure(locker); errors.Is(failure, errChangesDropped) {
		err = cmp.Or(err, failure)
	}
	return files, err
}

// listHolderProcesses returns the process of request and the opener of locker.
func listHolderProcesses(locker *fileHandle, request lockRequest) []uint32 {
	if locker.isWriter {
		return []uint32{request.process, locker.opener}
	}
	return []uint32{request.process, cmp.Or(proc.GetProcessID(locker.openerThread), request.process)}
}

// findHolderAuthor returns a handle of draft that has an unsaved change by the holder of request, or nil. That is locker, one that
// the requester or the opener of locker has opened or written, or one that their descendant opened after the grant, as in `flock f sh -c`.
func (fs *fileSystem) findHolderAuthor(draft *openFile, locker *fileHandle, request lockRequest) *fileHandle {
	processes := listHolderProcesses(locker, request)
	var author *fileHandle
	var younger []*fileHandle
	fs.runLocked(func() {
		var lastID uint64 = math.MaxUint64
		if locker.isReleased { // The lock ended with the last close, and RELEASE can be late.
			lastID = cmp.Or(locker.flushID, lastID)
		}
		for handle := range draft.handles {
			switch {
			case !handle.hasUnsavedChange() || handle.id > lastID:
			case handle == locker || request.process == 0 || handle.isUsedBy(processes[0]) || handle.isUsedBy(processes[1]):
				author = handle
			case handle.id > request.grantID:
				younger = append(younger, handle)
			}
		}
	})
	for _, handle := range younger {
		if author == nil && proc.HasAncestor(handle.opener, processes...) {
			author = handle
		}
	}
	return author
}

// closeGuardedDrafts precedes the release of the locks of holder by a FLUSH of closed. If thread is exiting
// normally, it runs the closes that will follow, because a lock file guards other files.
func (fs *fileSystem) closeGuardedDrafts(closed *fileHandle, holder lockHolder, thread uint32) {
	var hasExclusiveLock bool
	fs.runLocked(func() {
		hasExclusiveLock = closed.open.lockFile != nil && closed.open.countHandles(func(handle *fileHandle) bool { return handle.lockHolders[holder].grantID != 0 }) > 0
	})
	if !hasExclusiveLock {
		return
	}
	closer := proc.ReadStatus(thread)
	if !closer.IsExiting || closed.closing.IsEndedAbnormallyBy(closer) {
		return
	}
	var guarded []*fileHandle
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if handle.open != closed.open && handle.isActiveWriter() && handle.isUnsaved(handle.author.countsByProcess[closer.Process]) {
				guarded = append(guarded, handle)
			}
		}
	})
	slices.SortFunc(guarded, func(a, b *fileHandle) int { return cmp.Compare(a.id, b.id) })
	for _, handle := range guarded {
		if !fs.closeDraft(handle, thread).Ok() { // Each FLUSH would wait for an outage again.
			return
		}
	}
}
