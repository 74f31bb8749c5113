package mount

import (
	"cmp"
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/fsclient"
)

var (
	errWriterKilled       = errors.New("the writer was killed before it closed the file; the previous version remains")
	errSharedAppendFailed = errors.New("earlier appends were part of another descriptor's save, which failed; see `shotfs errors`")
)

// Flush is sent for every close of a descriptor. See closerule.go.
func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if input.Fh == watcherHandleID {
		return fuse.OK
	}
	handle, _ := fs.getFileHandle(input.Fh)
	status := fuse.OK
	if handle.isWriter {
		action := fs.inspectClose(handle, input.Pid)
		if action == actionDiscard {
			fs.abandonDraft(handle, errWriterKilled)
		}
		if action == actionSave {
			// A concurrent close may have removed the last descriptor, and not yet have written its pages.
			fs.writeDirtyPages(handle.open.node)
		}
		if action != actionDefer {
			status = fs.commitDraft(input.Pid, handle, (*fsclient.File).Sync)
		}
	}
	// Closing any descriptor of a file releases the process's fcntl locks on it.
	err := fs.releaseLocks(handle.open, lockHolder{owner: input.LockOwner})
	if status.Ok() {
		status = fs.reportError(input.Pid, "unlock", handle.open.node, err)
	}
	return status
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
}

// commitDraft commits the changes that the kernel has sent, by calling sync.
func (fs *fileSystem) commitDraft(thread uint32, handle *fileHandle, sync func(*fsclient.File, context.Context) error) fuse.Status {
	open := handle.open
	fs.abandonDraft(handle, fs.applyCachedAppends(open, open.appends.getEarlyEnd()))
	fs.mutex.Lock()
	file, isDraft, err := open.file, open.isDraft, open.failure
	fs.mutex.Unlock()
	if isDraft && err == nil {
		err = fs.runUnlessKilled(thread, func() error { return sync(file, fs.ctx) })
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
	return fs.commitDraft(input.Pid, handle, (*fsclient.File).Sync)
}

func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	if input.Fh != watcherHandleID {
		handle, _ := fs.getFileHandle(input.Fh)
		fs.releaseHandle(handle)
	}
}

// releaseHandle frees handle. Stores to a shared mapping can follow the last
// FLUSH, so the draft's last writer commits again.
func (fs *fileSystem) releaseHandle(handle *fileHandle) {
	open := handle.open
	var isLastWriter, isLastReference bool
	fs.runLocked(func() {
		handle.isClosed, handle.isReleased = true, true
		if handle.isWriter {
			isLastWriter = open.failure == nil && !open.hasOtherWriter(handle)
			fs.countWriteHandleLocked(handle, -1)
		}
	})
	err := fs.releaseHandleLocks(handle)
	if isLastWriter {
		err = cmp.Or(open.appends.writeEarlyPages(fs.ctx, open.file), open.file.SyncNewChanges(fs.ctx), err)
	}
	fs.runLocked(func() {
		delete(open.handles, handle)
		isLastReference = fs.dropReferenceLocked(open)
	})
	if isLastReference {
		fs.collectWriters(open) // An unread event would keep the mount busy.
		err = cmp.Or(open.closeFiles(fs.ctx), err)
	}
	fs.recordFailure(handle.tasks, "save", open.node, "", err)
	fs.runLocked(func() { delete(fs.fileHandles, handle.id) })
	fs.handleChanged.Broadcast()
}
