package mount

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/proto/pb"
)

// directoryHandle is an open directory. It holds one page of the listing, and
// the offset of an entry is its index in the whole listing.
type directoryHandle struct {
	node *node

	mutex      sync.Mutex
	page       []*pb.DirectoryEntry // Nil before the first READDIR.
	pageOffset uint64
	loader     pageLoader
	hasMore    bool

	controlResponse []byte // The part that the caller has yet to read.
	task            *task
	job             *treeJob
	command         *runningCommand
}

func (fs *fileSystem) getDirectoryHandle(id uint64) *directoryHandle {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.directoryHandles[id]
}

func (fs *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	if status := fs.validateDirectory(input.Pid, n); !status.Ok() {
		return status
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.endRetryLocked(input.Pid)
	n.directory.handleCount++
	out.Fh = fs.allocateIDLocked()
	fs.directoryHandles[out.Fh] = &directoryHandle{node: n}
	return fuse.OK
}

// ReadDir replies from one page only. The kernel asks again for the entries that
// did not fit the application's buffer, and listing their page a second time
// would shift the offsets if names had been added or removed.
func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	handle := fs.getDirectoryHandle(input.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if err := fs.seekDirectory(input.Pid, handle, input.Offset); err != nil {
		return fs.reportError(input.Pid, "list", handle.node, err)
	}
	for _, entry := range handle.page[min(input.Offset-handle.pageOffset, uint64(len(handle.page))):] {
		inode := entry.GetInode()
		if !out.AddDirEntry(fuse.DirEntry{Name: string(entry.GetName()), Ino: inode.GetId(), Mode: modeByFileType[inode.GetType()]}) {
			break
		}
	}
	return fuse.OK
}

// seekDirectory loads the page that contains offset, or the last page.
func (fs *fileSystem) seekDirectory(thread uint32, handle *directoryHandle, offset uint64) error {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	var prefix []*pb.DirectoryEntry
	if handle.page == nil || offset == 0 || offset < handle.pageOffset {
		handle.loader.stopLoading()
		handle.page, handle.pageOffset, handle.loader, handle.hasMore = nil, 0, pageLoader{}, true
		prefix = fs.listDotEntries(handle.node)
	}
	for handle.hasMore && offset >= handle.pageOffset+uint64(len(handle.page)) {
		next := fs.takeNextPage(ctx, handle.node.inode, &handle.loader)
		if next.err != nil {
			return next.err
		}
		fs.entries.StartScan(handle.node.inode)
		if page := slices.Concat(prefix, next.entries); len(page) > 0 {
			handle.pageOffset += uint64(len(handle.page))
			handle.page = page
		}
		handle.hasMore, prefix = next.hasMore, nil
	}
	return nil
}

func (fs *fileSystem) listDotEntries(n *node) []*pb.DirectoryEntry {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	parent := &pb.Inode{Id: cmp.Or(n.attributes.GetParent(), uint64(n.inode)), Type: pb.FileType_FILE_TYPE_DIRECTORY}
	return []*pb.DirectoryEntry{{Name: []byte("."), Inode: n.attributes}, {Name: []byte(".."), Inode: parent}}
}

func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	handle := fs.getDirectoryHandle(input.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	handle.loader.stopLoading()
	handle.job.stop()
	handle.command.stop()
	fs.runLocked(func() {
		if handle.task != nil && fs.tasksByProcess[handle.task.process] == handle.task {
			delete(fs.tasksByProcess, handle.task.process)
		}
		handle.node.directory.handleCount--
		delete(fs.directoryHandles, input.Fh)
	})
}

func (fs *fileSystem) FsyncDir(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if fs.readOnly {
		return fuse.OK
	}
	n := fs.getNode(input.NodeId)
	ctx, cancel := fs.withCaller(input.Pid)
	defer cancel()
	return fs.reportError(input.Pid, "fsync", n, fs.client.SyncDirectory(ctx, n.inode))
}
