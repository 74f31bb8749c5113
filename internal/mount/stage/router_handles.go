package stage

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// This file has the requests for open files and directories.

func (r router) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.Create(cancel, input, name, out)
	}
	return n.serveRequest(&input.InHeader, accessChange, func() error {
		child, err := n.createChild(input.Owner, name, input.Mode, input.Umask)
		if err != nil {
			return err
		}
		if err := child.openFile(input.Caller, input.Flags&^unix.O_TRUNC, &out.OpenOut); err != nil {
			n.detachChild(name)
			return err
		}
		child.fillEntry(&out.EntryOut)
		return nil
	})
}

func (r router) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.Open(cancel, input, out)
	}
	access, sender := accessRead, input.Uid
	if input.Flags&(unix.O_ACCMODE|unix.O_TRUNC) != unix.O_RDONLY {
		access = accessChange
	}
	status := n.serveRequest(&input.InHeader, access, func() error {
		if !n.isReference {
			return n.openFile(input.Caller, input.Flags, out)
		}
		if isSquashed := sender != input.Uid; isSquashed && !r.table.mount.GetCredentials(input.Caller).HasAccess(n.attributes, unix.R_OK) {
			return syscall.EACCES
		}
		return nil
	})
	if status.Ok() && n.isReference {
		return convertError(n.openReference(input.Pid, out))
	}
	return status
}

func (r router) Read(cancel <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.Read(cancel, input, buffer)
	}
	count, err := r.table.getHandle(input.Fh).readData(input, buffer[:input.Size])
	if err != nil {
		return nil, convertError(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

func (r router) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.Write(cancel, input, data)
	}
	return uint32(len(data)), convertError(r.table.getHandle(input.Fh).writeData(data, int64(input.Offset)))
}

func (r router) Fallocate(cancel <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.Fallocate(cancel, input)
	}
	return convertError(unix.Fallocate(r.table.getHandle(input.Fh).descriptor, input.Mode, int64(input.Offset), int64(input.Length)))
}

func (r router) Lseek(cancel <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.Lseek(cancel, input, out)
	}
	offset, err := r.table.getHandle(input.Fh).findOffset(int64(input.Offset), int(input.Whence))
	out.Offset = uint64(offset)
	return convertError(err)
}

// CopyFileRange makes the kernel read and write instead.
func (r router) CopyFileRange(cancel <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if r.table.getNode(input.NodeId) == nil && r.table.getNode(input.NodeIdOut) == nil {
		return r.RawFileSystem.CopyFileRange(cancel, input)
	}
	return 0, fuse.ENOTSUP
}

// Flush ends the fcntl locks of the closing process.
func (r router) Flush(cancel <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.Flush(cancel, input)
	}
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	n.releaseLocks(func(owner lockOwner, _ lockFile) bool { return owner == lockOwner{id: input.LockOwner} })
	return fuse.OK
}

// Fsync has nothing to do: no part of a tree survives a crash before its commit.
func (r router) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.Fsync(cancel, input)
	}
	return fuse.OK
}

func (r router) FsyncDir(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.FsyncDir(cancel, input)
	}
	return fuse.OK
}

func (r router) Release(cancel <-chan struct{}, input *fuse.ReleaseIn) {
	if input.NodeId&stagedIDBit == 0 {
		r.RawFileSystem.Release(cancel, input)
	} else {
		r.table.getHandle(input.Fh).release()
	}
}

func (r router) GetLk(cancel <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if n := r.table.getNode(input.NodeId); n != nil {
		return convertError(n.runLocked(accessRead, func() error { return n.testLock(input, out) }))
	}
	return r.RawFileSystem.GetLk(cancel, input, out)
}

func (r router) SetLk(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if n := r.table.getNode(input.NodeId); n != nil {
		return convertError(n.runLocked(accessRead, func() error { return n.setLock(input) }))
	}
	return r.RawFileSystem.SetLk(cancel, input)
}

func (r router) SetLkw(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if n := r.table.getNode(input.NodeId); n != nil {
		return convertError(n.waitForLock(cancel, input))
	}
	return r.RawFileSystem.SetLkw(cancel, input)
}

func (r router) Ioctl(cancel <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status {
	if r.table.getNode(input.NodeId) == nil {
		return r.RawFileSystem.Ioctl(cancel, input, inputBuffer, out, outputBuffer)
	}
	return fuse.Status(syscall.ENOTTY)
}

func (r router) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.OpenDir(cancel, input, out)
	}
	return n.serveRequest(&input.InHeader, accessRead, func() error {
		n.addHandle(&handle{}, out)
		return nil
	})
}

func (r router) ReadDir(cancel <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	n := r.table.getNode(input.NodeId)
	if n == nil {
		return r.RawFileSystem.ReadDir(cancel, input, out)
	}
	return convertError(n.runLocked(accessRead, func() error {
		h := r.table.getHandle(input.Fh)
		if input.Offset == 0 || h.entries == nil {
			h.entries = n.listEntries()
		}
		for _, entry := range h.entries[min(input.Offset, uint64(len(h.entries))):] {
			if !out.AddDirEntry(entry) {
				break
			}
		}
		return nil
	}))
}

func (r router) ReleaseDir(input *fuse.ReleaseIn) {
	if input.NodeId&stagedIDBit == 0 {
		r.RawFileSystem.ReleaseDir(input)
	} else {
		r.table.handles.Delete(input.Fh)
	}
}
