package snapshotfs

import (
	"context"
	"log/slog"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
)

// fileExecFlag is the kernel's __FMODE_EXEC, which marks the open of execve.
const fileExecFlag = 0x20

// Open implements fuse.RawFileSystem. It reads the inode again, with the present locations and residency of its chunks.
func (fs *FileSystem) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n, access := fs.findNode(input.NodeId), uint32(unix.R_OK)
	if input.Flags&fileExecFlag != 0 {
		access = unix.X_OK
	}
	switch {
	case n == nil:
		return fs.RawFileSystem.Open(cancel, input, out)
	case input.Flags&(unix.O_ACCMODE|unix.O_TRUNC) != unix.O_RDONLY:
		return fuse.EROFS
	case fs.isDenied(&input.InHeader, n, access):
		return fuse.EACCES
	}
	return fs.runRequest(input.Pid, "open", n, func(ctx context.Context) error {
		file, err := fs.client.Open(ctx, &fsclient.Entry{Link: fsclient.Link{Name: n.name}, Inode: n.inode}, fsclient.OpenOptions{})
		if err == nil {
			out.Fh, out.OpenFlags = addHandle(fs, fs.files, file), fuse.FOPEN_KEEP_CACHE
		}
		return err
	})
}

// Read implements fuse.RawFileSystem.
func (fs *FileSystem) Read(cancel <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	n := fs.findNode(input.NodeId)
	if n == nil {
		return fs.RawFileSystem.Read(cancel, input, buffer)
	}
	var length int
	status := fs.runRequest(input.Pid, "read", n, func(ctx context.Context) (err error) {
		length, err = getEntry(fs, fs.files, input.Fh).ReadAt(ctx, buffer, int64(input.Offset))
		return err
	})
	if !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(buffer[:length]), fuse.OK
}

// Lseek implements fuse.RawFileSystem.
func (fs *FileSystem) Lseek(cancel <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if !isSnapshotNode(input.NodeId) {
		return fs.RawFileSystem.Lseek(cancel, input, out)
	}
	findOffset := (*fsclient.File).FindData
	if input.Whence == unix.SEEK_HOLE {
		findOffset = (*fsclient.File).FindHole
	}
	offset, isFound := findOffset(getEntry(fs, fs.files, input.Fh), int64(input.Offset))
	if !isFound || int64(input.Offset) < 0 {
		return fuse.Status(syscall.ENXIO)
	}
	out.Offset = uint64(offset)
	return fuse.OK
}

// Release implements fuse.RawFileSystem.
func (fs *FileSystem) Release(cancel <-chan struct{}, input *fuse.ReleaseIn) {
	if !isSnapshotNode(input.NodeId) {
		fs.RawFileSystem.Release(cancel, input)
	} else if err := removeHandle(fs, fs.files, input.Fh).Close(context.Background()); err != nil {
		slog.Warn("cannot close a file of a snapshot", "error", err)
	}
}

// CopyFileRange makes the kernel read and write. The client then recognizes the chunks, and clones them.
func (fs *FileSystem) CopyFileRange(cancel <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if isSnapshotNode(input.NodeId) {
		return 0, fuse.ENOTSUP
	}
	return fs.RawFileSystem.CopyFileRange(cancel, input)
}

// GetLk implements fuse.RawFileSystem.
func (fs *FileSystem) GetLk(cancel <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if !isSnapshotNode(input.NodeId) {
		return fs.RawFileSystem.GetLk(cancel, input, out)
	}
	out.Lk.Typ = unix.F_UNLCK
	return fuse.OK
}

// SetLk implements fuse.RawFileSystem.
func (fs *FileSystem) SetLk(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return answerLock(input)
	}
	return fs.RawFileSystem.SetLk(cancel, input)
}

// SetLkw implements fuse.RawFileSystem.
func (fs *FileSystem) SetLkw(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return answerLock(input)
	}
	return fs.RawFileSystem.SetLkw(cancel, input)
}

// answerLock refuses an exclusive lock, so a shared one never conflicts and needs no record.
func answerLock(input *fuse.LkIn) fuse.Status {
	if input.Lk.Typ == unix.F_WRLCK {
		return fuse.EROFS
	}
	return fuse.OK
}
