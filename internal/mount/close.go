package mount

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/lastclose"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

var (
	errWriterKilled       = errors.New("the writer was killed before it closed the file; the previous version remains")
	errInspectionTimeout  = errors.New("/proc did not show whether this close is the last; the file is saved once no process has it open")
	errSharedAppendFailed = errors.New("earlier appends were part of another descriptor's save, which failed; see `shotfs errors`")
)

// Flush is sent for every close of a descriptor. See package lastclose.
func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if input.Fh == selfAccessHandleID {
		return fuse.OK
	}
	handle, _ := fs.getFileHandle(input.Fh)
	fs.recordFlush(handle, input.Pid)
	status := fuse.OK
	if handle.isWriter {
		status = fs.closeDraft(handle, input.Pid)
	}
	fs.closeGuardedDrafts(handle, lockHolder{owner: input.LockOwner}, input.Pid)
	// Closing any descriptor of a file releases the process's fcntl locks on it.
	err := fs.releaseLocks(handle.open, lockHolder{owner: input.LockOwner})
	if status.Ok() {
		status = fs.reportError(input.Pid, "unlock", handle.open.node, err)
	}
	return status
}

// closeDraft decides and answers the FLUSH that thread sends for handle.
func (fs *fileSystem) closeDraft(handle *fileHandle, thread uint32) fuse.Status {
	fs.runLocked(func() { handle.author.waitingCloseCount++ })
	defer fs.runLocked(func() { handle.author.waitingCloseCount-- })
	decision := fs.inspector.DecideClose(&handle.closing, thread, func(decision lastclose.Decision) {
		handle.isClosed = decision.IsClosed
		if decision.Action == lastclose.ActionDiscard {
			fs.markAbandonedLocked(handle.open, errWriterKilled)
		}
	})
	if decision.SavesDatabaseLogs {
		fs.abandonDraft(handle, fs.saveDatabaseLogs(handle))
	}
	switch decision.Action {
	case lastclose.ActionDefer:
		fs.rebaseRangeHolders(handle) // Another handle may have saved its changes.
		return fuse.OK
	case lastclose.ActionFail:
		return fs.reportError(thread, "save", handle.open.node, errInspectionTimeout)
	case lastclose.ActionDiscard:
		fs.abandonDraft(handle, errWriterKilled)
	case lastclose.ActionSave:
		if !decision.IsDirty { // A change that arrives from now on is another writer's.
			return fs.commitDraft(thread, handle, func(*fsclient.File, context.Context) error { return nil })
		}
		// A concurrent close may have removed the last descriptor, and not yet have written its pages.
		fs.getPages(handle.open.node).WriteDirty()
	}
	return fs.commitDraft(thread, handle, (*fsclient.File).Sync)
}

// saveDatabaseLogs precedes the unlock that saves the pages which a killed process wrote through database.
func (fs *fileSystem) saveDatabaseLogs(database *fileHandle) (err error) {
	var logs []*fileHandle
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if handle.describeFileLocked().IsLogOf(database.describeFileLocked()) && handle.hasUnsavedChange() {
				logs = append(logs, handle)
			}
		}
	})
	for _, log := range logs {
		err = errors.Join(err, log.open.file.SyncUnlessCutOff(fs.ctx), fs.getFailure(log))
	}
	return err
}

// recordFlush notes what the unlocks that follow a FLUSH of thread need to know.
func (fs *fileSystem) recordFlush(handle *fileHandle, thread uint32) {
	var mayUnlock bool
	fs.runLocked(func() { handle.flushID, mayUnlock = fs.lastID, len(handle.lockHolders) > 0 })
	if mayUnlock {
		closer := proc.ReadStatus(thread)
		isKilled := handle.closing.IsEndedAbnormallyBy(closer)
		fs.runLocked(func() {
			handle.isCloserKilled = isKilled
			handle.recordLockInheritor(closer)
		})
	}
}

// hasUnreportedFailure reports whether the close of h must fail although it has nothing left to save.
func (h *fileHandle) hasUnreportedFailure() bool {
	_, hasUnsavedAppend := h.open.file.CheckFailedAppends(h.failedAppendCount.Load())
	return h.failure != nil || hasUnsavedAppend && h.author.changeCount > 0
}

// awaitsSaveByClose is false for a handle that only a mapping keeps open.
func (h *fileHandle) awaitsSaveByClose() bool {
	return (!h.isClosed || h.author.waitingCloseCount > 0) && h.hasUnsavedChange()
}

func (o *openFile) hasOtherWriter(handle *fileHandle) bool {
	return o.countHandles(func(other *fileHandle) bool { return other != handle && other.isActiveWriter() }) > 0
}

// markAbandonedLocked fails every later close of open, and hides it from lookups.
func (fs *fileSystem) markAbandonedLocked(open *openFile, cause error) {
	open.failure = cmp.Or(open.failure, cause)
	fs.removeKeysLocked(open.node)
}

// abandonDraft ensures that the uncommitted changes of the handle's draft are never
// committed. It does nothing if cause is nil.
func (fs *fileSystem) abandonDraft(handle *fileHandle, cause error) {
	open := handle.open
	if cause == nil {
		return
	}
	fs.runLocked(func() { fs.markAbandonedLocked(open, cause) })
	open.file.Abandon()
	fs.recordFailure(handle.tasks, "save", open.node, "", cause)
	fs.abandonMirrors(open, cause)
}

// commitDraft commits the changes that the kernel has sent, by calling sync.
func (fs *fileSystem) commitDraft(thread uint32, handle *fileHandle, sync func(*fsclient.File, context.Context) error) fuse.Status {
	open := handle.open
	fs.mutex.Lock()
	file, isDraft, changeCount := open.file, open.isDraft, handle.author.changeCount
	fs.mutex.Unlock()
	err := fs.getFailure(handle)
	if isDraft && err == nil {
		err = fs.runUnlessKilled(thread, func(ctx context.Context) error {
			wasDirty := file.IsDirty()
			err := sync(file, ctx)
			if err == nil && wasDirty {
				err = fs.saveMirrors(ctx, open)
			}
			if err == nil && wasDirty && handle.isTruncating {
				fs.rebaseOlderDrafts(handle)
			}
			fs.rebaseRangeHolders(handle)
			if wasDirty {
				fs.notifyFileWatches(open.node, syscall.IN_MODIFY)
			}
			return err
		})
		if changeCount > file.GetSavedCount() || file.GetEntry().Committed == nil { // The draft may have been abandoned meanwhile.
			err = cmp.Or(err, fs.getFailure(handle))
		}
	}
	count, hasUnsavedAppend := file.CheckFailedAppends(handle.failedAppendCount.Load())
	handle.failedAppendCount.Store(count)
	if hasUnsavedAppend {
		err = cmp.Or(err, errSharedAppendFailed)
	}
	return fs.reportError(thread, "save", open.node, err)
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	handle, _ := fs.getFileHandle(input.Fh)
	defer fs.recordFsync(handle)()
	for _, writer := range append(fs.listLaterWriters(handle), fs.listMirrorWriters(handle)...) {
		if status := fs.commitDraft(input.Pid, writer, (*fsclient.File).Sync); !status.Ok() {
			return status
		}
	}
	if status := fs.commitDraft(input.Pid, handle, (*fsclient.File).Sync); !status.Ok() {
		return status
	}
	return fs.waitForProtection(input.Pid, handle)
}

// waitForProtection completes the fsync of a reader that shares no draft.
func (fs *fileSystem) waitForProtection(thread uint32, reader *fileHandle) fuse.Status {
	var file *fsclient.File
	var isDraft bool
	if fs.runLocked(func() { file, isDraft = reader.open.file, reader.open.isDraft }); isDraft {
		return fuse.OK
	}
	err := fs.runUnlessKilled(thread, file.WaitForProtection)
	return fs.reportError(thread, "save", reader.open.node, err)
}

// listLaterWriters returns, for a reader that shares no draft, a handle of each draft of its file. Those handles are not attached.
func (fs *fileSystem) listLaterWriters(reader *fileHandle) (writers []*fileHandle) {
	var isDraft bool
	if fs.runLocked(func() { isDraft = reader.open.isDraft }); isDraft {
		return nil
	}
	for _, draft := range fs.writeInodePages(reader.open.node) {
		writer := &fileHandle{open: draft}
		writer.failedAppendCount.Store(draft.file.GetFailedAppendCount())
		writers = append(writers, writer)
	}
	return writers
}

func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	if input.Fh != selfAccessHandleID {
		handle, _ := fs.getFileHandle(input.Fh)
		fs.releaseHandle(handle)
		if handle.isWriter {
			fs.notifyFileWatches(handle.open.node, syscall.IN_CLOSE_WRITE)
		}
	}
}

// releaseHandle frees handle. Stores to a shared mapping can follow the last
// FLUSH, so it commits those, and whatever the draft's last writer leaves.
func (fs *fileSystem) releaseHandle(handle *fileHandle) {
	open := handle.open
	if fs.inspector.DecideRelease(&handle.closing) {
		fs.abandonDraft(handle, errWriterKilled)
	}
	var needsSave, hasOtherAuthor, isLastReference bool
	fs.runLocked(func() {
		handle.isClosed, handle.isReleased = true, true
		if handle.isWriter {
			fs.countWriteHandleLocked(handle, -1)
		}
	})
	err := fs.releaseHandleLocks(handle)
	fs.runLocked(func() { // A new writer may have joined the draft during the unlock.
		needsSave = handle.isWriter && open.failure == nil && open.hasUnsavedState() && (!open.hasOtherWriter(handle) || handle.isUnsaved(handle.author.storeCount))
		needsSave = needsSave && !handle.leavesStoresToOthers()
		hasOtherAuthor = open.countHandles((*fileHandle).awaitsSaveByClose) > 0
	})
	if needsSave {
		ctx := fs.ctx
		if !hasOtherAuthor { // Otherwise this save also has the changes of a close that is waiting, or is yet to come.
			ctx = fsclient.WithoutCaller(ctx)
		}
		err = cmp.Or(open.file.SyncNewChanges(ctx), err)
	}
	fs.runLocked(func() {
		delete(open.handles, handle)
		isLastReference = fs.dropReferenceLocked(open)
	})
	if isLastReference {
		err = cmp.Or(open.closeFiles(fs.ctx), err)
	}
	fs.recordFailure(handle.tasks, "save", open.node, "", err)
	fs.runLocked(func() { delete(fs.fileHandles, handle.id) })
	fs.handleChanged.Broadcast()
}

// waitForReleases waits until every closed handle that satisfies predicate is
// released, which may commit. A mapping or a descriptor that FLUSH did not find
// can keep a handle for any length of time, so it gives up after the save timeout.
func (fs *fileSystem) waitForReleases(ctx context.Context, predicate func(*fileHandle) bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(fs.endpoint.Config().SaveTimeout)+time.Second)
	defer cancel()
	_ = fs.waitForHandles(ctx, func() bool {
		for _, handle := range fs.fileHandles {
			if handle.isWriter && handle.isClosed && predicate(handle) {
				return false
			}
		}
		return true
	})
}
