package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
)

func getFileSize(file *fsclient.File) int64 {
	return int64(file.GetEntry().Inode.GetVersion().GetSize())
}

func (fs *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	handle, file := fs.getFileHandle(input.Fh)
	if isWastefulReadAround(input, handle, file) {
		return nil, fuse.EAGAIN
	}
	ctx, cancel := fs.withCaller(input.Pid)
	defer cancel()
	offset := int64(input.Offset)
	var filled content.Range
	if fillsPageCache(input) {
		filled = content.Range{Start: offset, End: offset + int64(len(buffer))}
		fs.getPages(handle.open.node).RecordRead(filled)
	}
	defer fs.startMirroredRead(handle, filled)()
	if view := file.FindView(offset, len(buffer)); view != nil {
		return newViewResult(view), fuse.OK
	}
	length, err := file.ReadAt(ctx, buffer, offset)
	if err == nil && length < len(buffer) && fillsPageCache(input) {
		err = fs.getPages(handle.open.node).WaitForTruncation(input.Pid)
	}
	if err != nil {
		return nil, fs.reportError(input.Pid, "read", handle.open.node, err)
	}
	return fuse.ReadResultData(buffer[:length]), fuse.OK
}

// truncateNode sets the size of n and calls changeAttributes. Without a handle,
// that is a whole save: it needs a private node like an open, and commits.
func (fs *fileSystem) truncateNode(n *node, input *fuse.SetAttrIn, changeAttributes func() fuse.Status) (status fuse.Status) {
	var current *pagecache.Truncation
	defer func() {
		if current != nil {
			current.Finish(status)
		}
	}()
	truncate := func(handle *fileHandle) fuse.Status {
		if err := fs.changeDrafts(handle, input.Pid, content.Change{Kind: content.KindTruncate, Offset: int64(input.Size)}, func() error {
			if int64(input.Size) < getFileSize(handle.open.file) {
				current = fs.getPages(n).StartTruncation(input.Pid, input.Size)
			}
			return handle.open.file.Truncate(fs.ctx, int64(input.Size))
		}); err != nil {
			return fs.reportError(input.Pid, "truncate", n, err)
		}
		return changeAttributes()
	}
	if id, hasHandle := input.GetFh(); hasHandle {
		handle, _ := fs.getFileHandle(id)
		return truncate(handle)
	}
	handle, status := fs.openNode(input.Caller, n, syscall.O_WRONLY)
	if !status.Ok() {
		return status
	}
	defer fs.releaseHandle(handle)
	if status = truncate(handle); !status.Ok() || fs.joinOverwrite(handle) {
		return status
	}
	return fs.commitDraft(input.Pid, handle, (*fsclient.File).SyncUnlessCutOff)
}

// joinOverwrite leaves the change of handle to the other handles that have an unsaved overwrite, and reports whether there are any.
func (fs *fileSystem) joinOverwrite(handle *fileHandle) (isJoined bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for other := range handle.open.handles {
		if other != handle && other.isActiveWriter() && other.hasUnsavedOverwrite() {
			other.recordChange(handle.opener, changeOverwrite, handle.author.changeCount)
			isJoined = true
		}
	}
	return isJoined
}

// Fallocate reserves no space, since every write goes to new chunks.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if input.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	handle, file := fs.getFileHandle(input.Fh)
	if err := fs.removePrivilegesUnlessRoot(input.Caller, handle.open.node); err != nil {
		return fs.reportError(input.Pid, "fallocate", handle.open.node, err)
	}
	handle.open.sizeMutex.Lock()
	defer handle.open.sizeMutex.Unlock()
	var err error
	if end := int64(input.Offset + input.Length); input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && end > getFileSize(file) {
		err = fs.changeDrafts(handle, input.Pid, content.Change{Kind: content.KindTruncate, Offset: end, IsExtension: true}, func() error { return file.Truncate(fs.ctx, end) })
	}
	if err == nil && input.Mode&zeroingModes != 0 {
		hole := content.Change{Kind: content.KindPunchHole, Offset: int64(input.Offset), Length: int64(input.Length)}
		err = fs.changeDrafts(handle, input.Pid, hole, func() error { return file.PunchHole(fs.ctx, hole.Offset, hole.Length) })
	}
	return fs.reportError(input.Pid, "fallocate", handle.open.node, err)
}

// Lseek is sent for SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(_ <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	handle, file := fs.getFileHandle(input.Fh)
	fs.getPages(handle.open.node).EvictDirty()
	defer fs.startMirroredRead(handle, content.Range{})()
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
