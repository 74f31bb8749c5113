package mount

import (
	"cmp"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
)

func getFileSize(file *fsclient.File) int64 {
	return int64(file.GetEntry().Inode.GetVersion().GetSize())
}

func (fs *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	handle, file := fs.getFileHandle(input.Fh)
	ctx, cancel := fs.withCaller(input.Pid)
	defer cancel()
	length, err := handle.open.appends.readAt(ctx, file, buffer, int64(input.Offset))
	if err == nil && length < len(buffer) {
		err = fs.waitForTruncation(handle.open.node, input.Pid)
	}
	if err != nil {
		return nil, fs.reportError(input.Pid, "read", handle.open.node, err)
	}
	return fuse.ReadResultData(buffer[:length]), fuse.OK
}

func (fs *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	handle, file := fs.getFileHandle(input.Fh)
	handle.open.isWritten.Store(true)
	var err error
	if input.WriteFlags&fuse.WRITE_CACHE == 0 {
		err = fs.writeDirect(handle, input, data)
	} else {
		handle.open.writebackCount.Add(1)
		handle.open.sizeMutex.RLock()
		err = handle.open.appends.writePages(fs.ctx, file, data, int64(input.Offset))
		handle.open.sizeMutex.RUnlock()
		// The kernel does not send the pages again, and write(2) has already succeeded.
		fs.abandonDraft(handle, err)
	}
	return uint32(len(data)), fs.reportError(input.Pid, "save", handle.open.node, err)
}

// writeDirect handles a WRITE for which the application is waiting.
func (fs *fileSystem) writeDirect(handle *fileHandle, input *fuse.WriteIn, data []byte) error {
	open := handle.open
	fs.recordWriter(open.node, input.Pid)
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		if err := fs.removePrivileges(open.node); err != nil {
			return err
		}
	}
	offset := int64(input.Offset)
	isDirectAppender := handle.isAppender && !handle.isReadable
	if isDirectAppender && open.appends.isEnabled.Load() {
		if err := fs.applyCachedAppends(open, offset); err != nil {
			return err
		}
	}
	if isAppend, err := open.applyDirectWrite(fs.ctx, input, data); !isAppend || err != nil {
		return err
	}
	var mayHavePages bool
	fs.runLocked(func() { mayHavePages = handle.isAppender && open.hadCachedHandle })
	if mayHavePages {
		// Before Linux 6.6 a direct write leaves the cached last page as it was.
		fs.server.InodeNotify(open.node.id, offset, int64(len(data)))
	}
	return nil
}

func (o *openFile) applyDirectWrite(ctx context.Context, input *fuse.WriteIn, data []byte) (isAppend bool, err error) {
	o.appends.mutex.Lock()
	defer o.appends.mutex.Unlock()
	// The kernel's size is larger if it holds dirty pages of another handle.
	if offset := int64(input.Offset); input.Flags&syscall.O_APPEND == 0 || offset != getFileSize(o.file) {
		return false, o.file.WriteAt(ctx, data, offset)
	}
	return true, o.file.Append(ctx, data)
}

func (o *openFile) truncateFile(ctx context.Context, size int64) error {
	return cmp.Or(o.appends.writeEarlyPages(ctx, o.file), o.file.Truncate(ctx, size))
}

// truncateNode sets the size of n and calls changeAttributes. Without a handle,
// that is a whole save: it needs a private node like an open, and commits.
func (fs *fileSystem) truncateNode(n *node, input *fuse.SetAttrIn, changeAttributes func() fuse.Status) (status fuse.Status) {
	var current *truncation
	defer func() {
		if current != nil {
			current.finish(status)
		}
	}()
	truncate := func(open *openFile) fuse.Status {
		open.isWritten.Store(true)
		if int64(input.Size) < getFileSize(open.file) {
			current = n.startTruncation(input.Pid, input.Size)
		}
		if err := open.truncateFile(fs.ctx, int64(input.Size)); err != nil {
			return fs.reportError(input.Pid, "truncate", n, err)
		}
		return changeAttributes()
	}
	if id, hasHandle := input.GetFh(); hasHandle {
		fs.recordWriter(n, input.Pid)
		handle, _ := fs.getFileHandle(id)
		return truncate(handle.open)
	}
	handle, status := fs.openNode(input.Caller, n, syscall.O_WRONLY)
	if !status.Ok() {
		return status
	}
	defer fs.releaseHandle(handle)
	status = truncate(handle.open)
	var hasOtherWriter bool
	fs.runLocked(func() { hasOtherWriter = handle.open.hasOtherWriter(handle) })
	if !status.Ok() || hasOtherWriter {
		return status
	}
	return fs.commitDraft(input.Pid, handle, (*fsclient.File).SyncUnlessCutOff)
}

// Fallocate reserves no space, since every write goes to new chunks.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if input.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	handle, file := fs.getFileHandle(input.Fh)
	fs.recordWriter(handle.open.node, input.Pid)
	handle.open.sizeMutex.Lock()
	defer handle.open.sizeMutex.Unlock()
	handle.open.isWritten.Store(true)
	err := handle.open.appends.writeEarlyPages(fs.ctx, file)
	if end := int64(input.Offset + input.Length); err == nil && input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && end > getFileSize(file) {
		err = file.Truncate(fs.ctx, end)
	}
	if err == nil && input.Mode&zeroingModes != 0 {
		err = file.PunchHole(fs.ctx, int64(input.Offset), int64(input.Length))
	}
	return fs.reportError(input.Pid, "fallocate", handle.open.node, err)
}

// Lseek is sent for SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(_ <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	handle, file := fs.getFileHandle(input.Fh)
	fs.writeDirtyPages(handle.open.node)
	findOffset := file.FindData
	if input.Whence == unix.SEEK_HOLE {
		findOffset = file.FindHole
	}
	offset, found := findOffset(int64(input.Offset))
	if !found || int64(input.Offset) < 0 {
		return fuse.Status(syscall.ENXIO)
	}
	out.Offset = uint64(offset)
	return fuse.OK
}

// writeDirtyPages returns once the client has all that applications wrote to n.
func (fs *fileSystem) writeDirtyPages(n *node) {
	var draft *openFile
	fs.runLocked(func() { draft = n.getDraft() })
	if draft == nil {
		return
	}
	fs.invalidatePages(n)
	// Older kernels write back copies of pages, and do not wait for those that were already in flight.
	for range maxBackgroundRequests {
		previousCount := draft.writebackCount.Load()
		draft.sizeMutex.Lock()
		isIdle := draft.writebackCount.Load() == previousCount
		draft.sizeMutex.Unlock()
		if isIdle {
			return
		}
	}
}
