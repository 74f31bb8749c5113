package snapshotfs

import "github.com/hanwen/go-fuse/v2/fuse"

// This file refuses every change to a snapshot. No descriptor of one is writable, so WRITE and FALLOCATE never name its nodes.

// SetAttr implements fuse.RawFileSystem.
func (fs *FileSystem) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.SetAttr(cancel, input, out)
}

// Create implements fuse.RawFileSystem.
func (fs *FileSystem) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Create(cancel, input, name, out)
}

// Mknod implements fuse.RawFileSystem.
func (fs *FileSystem) Mknod(cancel <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Mknod(cancel, input, name, out)
}

// Mkdir implements fuse.RawFileSystem.
func (fs *FileSystem) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Mkdir(cancel, input, name, out)
}

// Symlink implements fuse.RawFileSystem.
func (fs *FileSystem) Symlink(cancel <-chan struct{}, input *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Symlink(cancel, input, target, name, out)
}

// Unlink implements fuse.RawFileSystem.
func (fs *FileSystem) Unlink(cancel <-chan struct{}, input *fuse.InHeader, name string) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Unlink(cancel, input, name)
}

// Rmdir implements fuse.RawFileSystem.
func (fs *FileSystem) Rmdir(cancel <-chan struct{}, input *fuse.InHeader, name string) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Rmdir(cancel, input, name)
}

// SetXAttr implements fuse.RawFileSystem.
func (fs *FileSystem) SetXAttr(cancel <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.SetXAttr(cancel, input, name, value)
}

// RemoveXAttr implements fuse.RawFileSystem.
func (fs *FileSystem) RemoveXAttr(cancel <-chan struct{}, input *fuse.InHeader, name string) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.RemoveXAttr(cancel, input, name)
}

// Flush implements fuse.RawFileSystem.
func (fs *FileSystem) Flush(cancel <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.OK
	}
	return fs.RawFileSystem.Flush(cancel, input)
}

// Fsync implements fuse.RawFileSystem.
func (fs *FileSystem) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.OK
	}
	return fs.RawFileSystem.Fsync(cancel, input)
}

// FsyncDir implements fuse.RawFileSystem.
func (fs *FileSystem) FsyncDir(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if isSnapshotNode(input.NodeId) {
		return fuse.OK
	}
	return fs.RawFileSystem.FsyncDir(cancel, input)
}

// Rename implements fuse.RawFileSystem.
func (fs *FileSystem) Rename(cancel <-chan struct{}, input *fuse.RenameIn, name, newName string) fuse.Status {
	if isSnapshotNode(input.NodeId) || isSnapshotNode(input.Newdir) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Rename(cancel, input, name, newName)
}

// Link implements fuse.RawFileSystem.
func (fs *FileSystem) Link(cancel <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	switch {
	case isSnapshotNode(input.NodeId):
		return fuse.EROFS
	case isSnapshotNode(input.Oldnodeid):
		return fuse.EXDEV
	}
	return fs.RawFileSystem.Link(cancel, input, name, out)
}
