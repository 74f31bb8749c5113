package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The kernel looks up a name before it creates or replaces it, and before it
// removes a file. That LOOKUP has validated the ancestors.

func (fs *fileSystem) getInitialAttributes(parent *node, creator fuse.Owner, mode, umask uint32) (*pb.AttributeChange, error) {
	if fs.readOnly {
		return nil, core.Errorf(core.KindReadOnly, "the certificate of this mount is read-only")
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return newInitialAttributes(parent.attributes, creator, mode, umask)
}

// createInode creates anything but a regular file. mode includes the file type.
func (fs *fileSystem) createInode(request entryRequest, creator fuse.Owner, mode, umask uint32, symlinkTarget string) fuse.Status {
	if status := fs.validateAncestors(request.thread, request.parent); !status.Ok() {
		return status
	}
	attributes, err := fs.getInitialAttributes(request.parent, creator, mode, umask)
	if err != nil {
		return fs.reportEntryError(request, "create", err)
	}
	ctx, cancel := fs.withCaller(request.thread)
	defer cancel()
	for fileType, typeMode := range modeByFileType {
		if typeMode == mode&syscall.S_IFMT {
			entry, err := fs.client.CreateInode(ctx, request.getLink(), fileType, attributes, symlinkTarget)
			return fs.replyWithEntry(request, "create", entry, err)
		}
	}
	return fuse.EPERM // A device node.
}

func (fs *fileSystem) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createInode(fs.newEntryRequest(&input.InHeader, name, out), input.Owner, syscall.S_IFDIR|input.Mode, input.Umask, "")
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createInode(fs.newEntryRequest(header, name, out), header.Owner, syscall.S_IFLNK|permissionBits, 0, target)
}

func (fs *fileSystem) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if input.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fs.createInode(fs.newEntryRequest(&input.InHeader, name, out), input.Owner, input.Mode, input.Umask, "")
	}
	var created fuse.CreateOut
	status := fs.createFile(&fuse.CreateIn{InHeader: input.InHeader, Flags: syscall.O_EXCL, Mode: input.Mode, Umask: input.Umask}, name, &created)
	if !status.Ok() {
		return status
	}
	handle, _ := fs.getFileHandle(created.Fh)
	defer fs.releaseHandle(handle)
	if status = fs.commitDraft(input.Pid, handle, (*fsclient.File).SyncUnlessCutOff); !status.Ok() {
		fs.Forget(created.NodeId, 1)
	}
	*out = created.EntryOut
	return status
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.nodes[header.NodeId].attributes.GetSymlinkTarget(), fuse.OK
}

func (fs *fileSystem) Link(_ <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if fs.readOnly {
		return fuse.EROFS
	}
	request := fs.newEntryRequest(&input.InHeader, name, out)
	if status := fs.validateAncestors(request.thread, request.parent); !status.Ok() {
		return status
	}
	target := fs.getNode(input.Oldnodeid)
	fs.writeDirtyPages(target)
	var inode core.InodeID
	var isDraft bool
	fs.runLocked(func() { inode, isDraft = core.InodeID(target.getAttributes().GetId()), target.getDraft() != nil })
	ctx, cancel := fs.withCallerUnlessSaving(input.Pid, isDraft)
	defer cancel()
	entry, err := fs.client.CreateLink(ctx, inode, request.getLink())
	fs.runLocked(target.expireAttributes)
	fs.invalidateAttributes(target)
	return fs.replyWithEntry(request, "link", entry, err)
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeEntry(fs.newEntryRequest(header, name, nil), false)
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeEntry(fs.newEntryRequest(header, name, nil), true)
}

func (fs *fileSystem) removeEntry(request entryRequest, isDirectory bool) fuse.Status {
	if status := fs.validateRemoval(request); !status.Ok() {
		return status
	}
	var child *node
	fs.runLocked(func() {
		if child = request.parent.directory.children[request.name]; child != nil {
			child.directory.isBeingRemoved = true
		}
	})
	ctx, cancel := fs.withCaller(request.thread)
	defer cancel()
	err := fs.client.Remove(ctx, request.getLink(), isDirectory)
	fs.runLocked(func() {
		if err == nil {
			request.parent.removeChild(request.name)
			request.parent.expireAttributes()
		}
		if child != nil {
			child.directory.isBeingRemoved = false
			fs.blockEntryLocked(child) // It still has a parent if the removal failed.
		}
	})
	return fs.reportEntryError(request, "remove", err)
}

// validateRemoval checks a name that is about to be removed or renamed. The kernel
// has not looked it up if it is a cached directory.
func (fs *fileSystem) validateRemoval(request entryRequest) fuse.Status {
	if fs.readOnly {
		return fuse.EROFS
	}
	var child *node
	fs.runLocked(func() { child = request.parent.directory.children[request.name] })
	if child == nil {
		return fuse.OK
	}
	return fs.validateDirectory(request.thread, child)
}

func (fs *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, destinationName string) fuse.Status {
	if input.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	source, destinationParent := fs.newEntryRequest(&input.InHeader, sourceName, nil), fs.getNode(input.Newdir)
	if status := fs.validateRemoval(source); !status.Ok() {
		return status
	}
	movedNodes := fs.findDraftNodes(source.parent, sourceName)
	for _, n := range movedNodes {
		fs.writeDirtyPages(n) // The client commits before it renames.
	}
	options := fsclient.RenameOptions{NoReplace: input.Flags&unix.RENAME_NOREPLACE != 0, Exchange: input.Flags&unix.RENAME_EXCHANGE != 0}
	ctx, cancel := fs.withCallerUnlessSaving(input.Pid, len(movedNodes) > 0 || options.Exchange)
	defer cancel()
	if err := fs.client.Rename(ctx, source.getLink(), destinationParent.getChildLink(destinationName), options); err != nil {
		return fs.reportEntryError(source, "rename", err)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if moved := source.parent.removeChild(sourceName); moved != nil {
		movedNodes = append(movedNodes, moved)
	}
	if replaced := destinationParent.removeChild(destinationName); replaced != nil && options.Exchange {
		replaced.setLink(source.parent, sourceName)
		fs.blockEntryLocked(replaced)
	}
	for _, n := range movedNodes {
		n.setLink(destinationParent, destinationName)
		fs.blockEntryLocked(n) // The entry keeps its timeout, and its new name is not delegated.
	}
	source.parent.expireAttributes()
	destinationParent.expireAttributes()
	return fuse.OK
}

func (fs *fileSystem) findDraftNodes(parent *node, name string) []*node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var nodes []*node
	for draft := range fs.drafts {
		if draft.node.parent == parent && draft.node.name == name {
			nodes = append(nodes, draft.node)
		}
	}
	return nodes
}
