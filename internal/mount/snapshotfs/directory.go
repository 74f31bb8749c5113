package snapshotfs

import (
	"context"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

const listPageSize = 1024

// Directory is a container, or a directory in a snapshot.
type Directory struct {
	fs   *FileSystem
	node *node
}

// GetInode returns the inode in the snapshot. For a container it returns the directory that has the snapshots.
func (d Directory) GetInode() core.InodeID { return d.node.getInodeID() }

// GetSnapshotID returns zero for a container.
func (d Directory) GetSnapshotID() uint64 { return d.node.snapshot }

// GetInodeNumber returns the st_ino.
func (d Directory) GetInodeNumber() uint64 {
	return getInodeNumber(d.node.snapshot, d.node.inode.GetId())
}

// GetPresentAncestor returns the directory that has the snapshots, and the path from it to d.
func (d Directory) GetPresentAncestor() (nodeID uint64, inode core.InodeID, relativePath string) {
	container := d.node.getContainer()
	return container.parentID, container.getInodeID(), d.node.getRelativePath()
}

// FindChild returns the subdirectory called name of a directory in a snapshot, if the kernel has looked it up.
func (d Directory) FindChild(name string) (child Directory, exists bool) {
	n := getEntry(d.fs, d.fs.nodesByKey, nodeKey{parentID: d.node.id, name: name, snapshot: d.node.snapshot})
	return Directory{d.fs, n}, n != nil && core.IsDirectory(n.inode)
}

// directoryHandle holds one page of a listing. A directory of a snapshot never changes, so it can read an earlier page again.
type directoryHandle struct {
	session Session

	mutex      sync.Mutex
	page       []fuse.DirEntry
	pageOffset uint64
	hasMore    bool
}

// OpenDir implements fuse.RawFileSystem.
func (fs *FileSystem) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := fs.findNode(input.NodeId)
	if n == nil {
		return fs.RawFileSystem.OpenDir(cancel, input, out)
	}
	if fs.isDenied(&input.InHeader, n, unix.R_OK) {
		return fuse.EACCES
	}
	out.Fh = addHandle(fs, fs.directoryHandles, &directoryHandle{session: fs.mount.NewSession(Directory{fs, n})})
	return fuse.OK
}

// ReadDir implements fuse.RawFileSystem.
func (fs *FileSystem) ReadDir(cancel <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	n := fs.findNode(input.NodeId)
	if n == nil {
		return fs.RawFileSystem.ReadDir(cancel, input, out)
	}
	handle := getEntry(fs, fs.directoryHandles, input.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	status := fs.runRequest(input.Pid, "list", n, func(ctx context.Context) error { return fs.seekDirectory(ctx, n, handle, input.Offset) })
	if status == fuse.ENOENT { // The C library takes it for the end of the listing.
		return fuse.Status(unix.ESTALE)
	} else if !status.Ok() {
		return status
	}
	for _, entry := range handle.page[min(input.Offset-handle.pageOffset, uint64(len(handle.page))):] {
		if !out.AddDirEntry(entry) {
			break
		}
	}
	return fuse.OK
}

// seekDirectory loads pages until that of handle contains offset or is the last.
func (fs *FileSystem) seekDirectory(ctx context.Context, n *node, handle *directoryHandle, offset uint64) error {
	if offset == 0 || offset < handle.pageOffset || handle.page == nil {
		entries, hasMore, err := fs.listPage(ctx, n, "")
		if err != nil {
			return err
		}
		parentNumber := n.inode.GetId()
		if n.parent != nil {
			parentNumber = getInodeNumber(n.parent.snapshot, n.parent.inode.GetId())
		}
		dots := []fuse.DirEntry{{Name: ".", Mode: unix.S_IFDIR, Ino: getInodeNumber(n.snapshot, n.inode.GetId())}, {Name: "..", Mode: unix.S_IFDIR, Ino: parentNumber}}
		handle.page, handle.pageOffset, handle.hasMore = slices.Concat(dots, entries), 0, hasMore
	}
	for handle.hasMore && offset >= handle.pageOffset+uint64(len(handle.page)) {
		entries, hasMore, err := fs.listPage(ctx, n, handle.page[len(handle.page)-1].Name)
		if err != nil {
			return err
		}
		handle.page, handle.pageOffset, handle.hasMore = entries, handle.pageOffset+uint64(len(handle.page)), hasMore
	}
	return nil
}

func (fs *FileSystem) listPage(ctx context.Context, n *node, afterName string) (entries []fuse.DirEntry, hasMore bool, err error) {
	if n.snapshot == 0 {
		snapshots, err := fs.client.Meta().ListSnapshots(ctx, n.getInodeID())
		for _, snapshot := range snapshots {
			entries = append(entries, fuse.DirEntry{Name: string(snapshot.GetName()), Mode: unix.S_IFDIR, Ino: getInodeNumber(snapshot.GetId(), n.inode.GetId())})
		}
		return entries, false, err
	}
	query := &pb.ListQuery{Directory: n.inode.GetId(), AfterName: []byte(afterName), Limit: listPageSize}
	answer, err := fs.client.Meta().QueryOne(ctx, &pb.Query{Query: &pb.Query_List{List: query}})
	for _, entry := range answer.GetEntries() {
		inode := entry.GetInode()
		entries = append(entries, fuse.DirEntry{Name: string(entry.GetName()), Mode: permission.ModeByFileType[inode.GetType()], Ino: getInodeNumber(n.snapshot, inode.GetId())})
	}
	return entries, answer.GetMoreEntries(), err
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *FileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	if isSnapshotNode(input.NodeId) {
		removeHandle(fs, fs.directoryHandles, input.Fh).session.Close()
	} else {
		fs.RawFileSystem.ReleaseDir(input)
	}
}

// Ioctl implements fuse.RawFileSystem.
func (fs *FileSystem) Ioctl(cancel <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status {
	if !isSnapshotNode(input.NodeId) {
		return fs.RawFileSystem.Ioctl(cancel, input, inputBuffer, out, outputBuffer)
	}
	handle := getEntry(fs, fs.directoryHandles, input.Fh)
	if handle == nil {
		return fuse.Status(unix.ENOTTY)
	}
	if user := fs.mount.FindSquashedUser(&input.InHeader); user != nil {
		input.Owner = fuse.Owner{Uid: user.UID, Gid: user.GIDs[0]}
	}
	return handle.session.Ioctl(cancel, input, inputBuffer, out, outputBuffer)
}
