package mount

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/control"
	"github.com/tallowmere/shotfs/internal/mount/sealed"
	"github.com/tallowmere/shotfs/proto/pb"
)

// directoryHandle is an open directory. The offset of an entry is its index in listing, which
// keeps every entry since the last rewind: listing again would shift the offsets that seekdir returns to.
type directoryHandle struct {
	node     *node
	session  *control.Session
	tree     *sealed.Tree // Nil unless the directory was sealed at the open.
	isCached bool         // The kernel caches the listing.

	mutex   sync.Mutex
	listing listing
	loader  pageLoader
	hasMore bool
}

func (fs *fileSystem) getDirectoryHandle(id uint64) *directoryHandle {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.directoryHandles[id]
}

func (fs *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	tree, status := fs.validateDirectoryOpen(input.Pid, n)
	if !status.Ok() {
		return status
	}
	fs.denials.RecordDirectoryOpen(input.Caller, input.Flags, n.id)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.endRetryLocked(input.Pid)
	n.directory.handleCount++
	out.Fh, out.OpenFlags = fs.allocateIDLocked(), fs.startListingCacheLocked(n, tree)
	fs.directoryHandles[out.Fh] = &directoryHandle{node: n, tree: tree, isCached: out.OpenFlags != 0, session: fs.control.NewSession(controlDirectory{fs, n})}
	return fuse.OK
}

func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	handle := fs.getDirectoryHandle(input.Fh)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if err := fs.seekDirectory(input.Pid, handle, input.Offset); err != nil {
		return fs.reportError(input.Pid, "list", handle.node, err)
	}
	if handle.isCached && handle.tree.GetRemainingDuration() <= 0 { // The kernel reads a cached listing only if it has every page.
		fs.seals.DropListing(handle.node.id)
	}
	for offset := input.Offset; offset < handle.listing.countEntries(); offset++ {
		if !out.AddDirEntry(handle.listing.getEntry(offset)) {
			break
		}
	}
	return fuse.OK
}

// seekDirectory loads pages until the listing contains offset or is complete.
func (fs *fileSystem) seekDirectory(thread uint32, handle *directoryHandle, offset uint64) error {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	var prefix []*pb.DirectoryEntry
	if offset == 0 || handle.listing.countEntries() == 0 {
		handle.loader.stopLoading()
		handle.listing, handle.loader, handle.hasMore = listing{}, pageLoader{}, true
		prefix = append(fs.listDotEntries(handle.node), fs.stages.ListRoots(handle.node.inode)...)
	}
	for handle.hasMore && offset >= handle.listing.countEntries() {
		next := fs.takeHandlePage(ctx, handle)
		if next.err != nil {
			return next.err
		}
		if handle.tree == nil {
			fs.entries.StartScan(handle.node.inode, fs.getLink(handle.node), next.entries)
		}
		handle.listing.addEntries(slices.Concat(prefix, fs.omitStagedNames(handle.node.inode, next.entries)))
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
	handle.session.Close()
	if handle.isCached {
		handle.tree.CountHandle(handle.node.id, -1)
	}
	fs.runLocked(func() {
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

// getLink returns the name by which the kernel last reached n, or the zero value.
func (fs *fileSystem) getLink(n *node) (link fsclient.Link) {
	fs.runLocked(func() {
		if n.parent != nil {
			link = n.parent.getChildLink(n.name)
		}
	})
	return link
}
