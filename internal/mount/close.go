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

// Flush is sent for every close of a descriptor, including those that dup and
// fork copied. RELEASE marks the last one, but close does not wait for it. So Flush
// commits unless it can show that another descriptor remains.
func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	handle, _ := fs.getFileHandle(input.Fh)
	status := fuse.OK
	if handle.isWriter {
		wasOnlyWriter := fs.isOnlyWriter(handle)
		otherDescriptors, isRunning := listWriteDescriptors(input.Pid, fs.getNodeFileID(handle.open.node))
		if !isRunning && fs.isKilledWriter(handle, input.Pid) {
			fs.abandonDraft(handle, errWriterKilled)
		}
		if wasOnlyWriter && (len(otherDescriptors) > 0 || fs.hasOpenerDescriptor(handle, input.Pid)) && fs.isOnlyWriter(handle) {
			fs.expectNewWriter(handle.open)
		} else {
			fs.runLocked(func() { handle.isClosed = true })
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

// hasOpenerDescriptor reports whether the opener of handle is not the closer, and still has the file open for writing.
func (fs *fileSystem) hasOpenerDescriptor(handle *fileHandle, closer uint32) bool {
	if getProcessID(closer) == handle.opener {
		return false
	}
	descriptors, _ := listWriteDescriptors(handle.opener, fs.getNodeFileID(handle.open.node))
	return len(descriptors) > 0
}

// isOnlyWriter reports whether the file has no other active writer. /proc tells which file a
// descriptor has, but not which handle, so only then is a descriptor known to be one of handle.
func (fs *fileSystem) isOnlyWriter(handle *fileHandle) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for draft := range fs.drafts {
		if draft.node.inode == handle.open.node.inode && draft.hasOtherWriter(handle) {
			return false
		}
	}
	return true
}

func (o *openFile) hasOtherWriter(handle *fileHandle) bool {
	return o.countHandles(func(other *fileHandle) bool { return other != handle && other.isActiveWriter() }) > 0
}

// isKilledWriter reports whether thread closes handle because a signal ended its
// process in the middle of a save. A file that another handle is writing, such as
// a database, is not one save. Nor is a log, in which every append is complete.
func (fs *fileSystem) isKilledWriter(handle *fileHandle, thread uint32) bool {
	if !isKilled(thread) {
		return false
	}
	if process := getProcessID(thread); process != handle.opener && !fs.hasWritten(&handle.open.writers, process) {
		return false
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return !handle.isAppender && !handle.open.hasOtherWriter(handle)
}

// abandonDraft ensures that the uncommitted changes of the handle's draft are never
// committed. It does nothing if cause is nil.
func (fs *fileSystem) abandonDraft(handle *fileHandle, cause error) {
	open := handle.open
	if cause == nil || errors.Is(cause, errWriterKilled) && !open.file.IsDirty() {
		return
	}
	fs.runLocked(func() {
		if open.failure == nil {
			open.failure = cause
		}
		fs.removeKeysLocked(open.node)
	})
	open.file.Abandon()
	fs.recordFailure(handle.tasks, "save", open.node, "", cause)
}

// commitDraft commits the changes that the kernel has sent, by calling sync.
func (fs *fileSystem) commitDraft(thread uint32, handle *fileHandle, sync func(*fsclient.File, context.Context) error) fuse.Status {
	open := handle.open
	fs.mutex.Lock()
	file, isDraft, err := open.file, open.isDraft, open.failure
	fs.mutex.Unlock()
	if isDraft && err == nil {
		isNewName := file.GetEntry().Committed == nil
		if err = sync(file, fs.ctx); isNewName {
			fs.runLocked(func() {
				if parent := open.node.parent; !fs.hasPendingCreateLocked(parent) { // Otherwise that commit does it.
					parent.expireAttributes()
				}
			})
		}
	}
	if count := file.GetFailedAppendCount(); handle.failedAppendCount.Swap(count) != count {
		err = cmp.Or(err, errSharedAppendFailed)
	}
	return fs.reportError(thread, "save", open.node, err)
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	handle, _ := fs.getFileHandle(input.Fh)
	return fs.commitDraft(input.Pid, handle, (*fsclient.File).Sync)
}

func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	handle, _ := fs.getFileHandle(input.Fh)
	fs.releaseHandle(handle)
}

// releaseHandle frees handle. Stores to a shared mapping can follow the last
// FLUSH, so the draft's last writer commits again.
func (fs *fileSystem) releaseHandle(handle *fileHandle) {
	open := handle.open
	var isLastWriter, isLastReference bool
	fs.runLocked(func() { handle.isClosed, isLastWriter = true, handle.isWriter && !open.hasOtherWriter(handle) })
	err := fs.releaseHandleLocks(handle)
	if isLastWriter {
		err = cmp.Or(open.file.Sync(fs.ctx), err)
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
