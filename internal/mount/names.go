package mount

import (
	"cmp"
	"path"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The kernel looks up a name before it creates or replaces it, and before it
// removes a file. That LOOKUP has validated the ancestors.

var errReadOnly = core.Errorf(core.KindReadOnly, "the certificate of this mount is read-only")

func (fs *fileSystem) getInitialAttributes(parent *node, creator fuse.Owner, mode, umask uint32) (*pb.AttributeChange, error) {
	if fs.readOnly {
		return nil, errReadOnly
	}
	if err := fs.checkUnsealed(fs.ctx, parent); err != nil {
		return nil, err
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return permission.NewInitialAttributes(parent.attributes, creator, mode, umask)
}

func (r entryRequest) listNames() []intent.Name {
	return []intent.Name{{Parent: r.parent.getIntentDirectory(), Name: r.name}}
}

// createInode creates anything but a regular file. mode includes the file type.
func (fs *fileSystem) createInode(header *fuse.InHeader, name string, mode, umask uint32, symlinkTarget string, out *fuse.EntryOut) fuse.Status {
	request, creator := fs.newEntryRequest(header, name, nil), header.Owner
	commit := func() (intent.Result, fuse.Status) {
		attributes, err := fs.getInitialAttributes(request.parent, creator, mode, umask)
		if err != nil {
			return fs.newEntryResult(request, "create", nil, err)
		}
		ctx, cancel := fs.withCaller(request.thread)
		defer cancel()
		fileType := permission.FindFileType(mode)
		if fileType == pb.FileType_FILE_TYPE_UNSPECIFIED {
			return intent.Result{}, fuse.EPERM // A device node.
		}
		entry, err := fs.client.CreateInode(ctx, request.getLink(), fileType, attributes, symlinkTarget)
		return fs.newEntryResult(request, "create", entry, err)
	}
	return fs.intents.ChangeName(intent.Change{
		Operation: proc.NameCreate, Caller: header.Caller, Names: request.listNames(), CommitsUnlocked: fs.isRemote(request.parent),
		Validate: func() fuse.Status { return fs.validateCreation(request) }, Commit: commit,
	}, out, nil)
}

func (fs *fileSystem) validateCreation(request entryRequest) fuse.Status {
	if fs.readOnly {
		return fs.reportEntryError(request, "create", errReadOnly)
	}
	return fs.validateAncestors(request.thread, request.parent)
}

// newEntryResult converts the outcome of a request that created the name of entry.
func (fs *fileSystem) newEntryResult(request entryRequest, operation string, entry *fsclient.Entry, err error) (intent.Result, fuse.Status) {
	if err != nil {
		return intent.Result{}, fs.reportEntryError(request, operation, err)
	}
	entry = cmp.Or(entry.Committed, entry)
	fs.runLocked(request.parent.expireAttributes)
	return intent.Result{FillReply: func(out *fuse.EntryOut, _ *fuse.OpenOut) {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		request.out = out
		key := newNodeKey(entry.Inode)
		// Since the commit, other threads may have found a new directory, and changed or moved it.
		switch n := fs.nodesByKey[key]; {
		case n == nil || n.directory == nil:
			fs.fillEntryLocked(request, fs.getOrAddNodeLocked(key, entry))
		case request.parent.directory.children[request.name] == n:
			fs.fillUncachedEntryLocked(n, out)
		default:
			fs.fillUncachedEntryLocked(fs.addPlaceholderLocked(n), out)
		}
	}}, fuse.OK
}

func (fs *fileSystem) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createInode(&input.InHeader, name, syscall.S_IFDIR|input.Mode, input.Umask, "", out)
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createInode(header, name, syscall.S_IFLNK|permission.Bits, 0, target, out)
}

func (fs *fileSystem) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if input.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fs.createInode(&input.InHeader, name, input.Mode, input.Umask, "", out)
	}
	request := fs.newEntryRequest(&input.InHeader, name, nil)
	result, status := fs.createFile(request, &fuse.CreateIn{InHeader: input.InHeader, Flags: syscall.O_EXCL, Mode: input.Mode, Umask: input.Umask})
	if !status.Ok() {
		return status
	}
	var opened fuse.OpenOut
	result.FillReply(out, &opened)
	handle, _ := fs.getFileHandle(opened.Fh)
	defer fs.releaseHandle(handle)
	status = fs.commitDraft(input.Pid, handle, (*fsclient.File).SyncUnlessCutOff)
	if !status.Ok() {
		fs.Forget(out.NodeId, 1)
	}
	return status
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.nodes[header.NodeId].attributes.GetSymlinkTarget(), fuse.OK
}

func (fs *fileSystem) Link(_ <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	request, target := fs.newEntryRequest(&input.InHeader, name, nil), fs.getNode(input.Oldnodeid)
	target = cmp.Or(target.original, target)
	fs.mutex.Lock()
	source := intent.LinkSource{Parent: target.parent.getIntentDirectory(), Name: target.name, Node: (*intentNode)(target)}
	fs.mutex.Unlock()
	return fs.intents.ChangeName(intent.Change{
		Operation: proc.NameLink, Caller: input.Caller, Names: request.listNames(), LinkSource: source,
		CommitsUnlocked: true,
		Validate:        func() fuse.Status { return fs.validateCreation(request) },
		Commit:          func() (intent.Result, fuse.Status) { return fs.createLink(request, target) },
	}, out, nil)
}

func (fs *fileSystem) createLink(request entryRequest, target *node) (intent.Result, fuse.Status) {
	fs.writeInodePages(target)
	var inode core.InodeID
	var isDraft bool
	fs.runLocked(func() { inode, isDraft = core.InodeID(target.getAttributes().GetId()), target.getDraft() != nil })
	ctx, cancel := fs.withCallerUnlessSaving(request.thread, isDraft)
	defer cancel()
	entry, err := fs.client.CreateLink(metaclient.WithAuthor(ctx, request.uid), inode, request.getLink())
	fs.runLocked(target.expireAttributes)
	fs.invalidateAttributes(target)
	return fs.newEntryResult(request, "link", entry, err)
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.answerRemoval(header, name, false)
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.answerRemoval(header, name, true)
}

func (fs *fileSystem) answerRemoval(header *fuse.InHeader, name string, isDirectory bool) fuse.Status {
	request, caller := fs.newEntryRequest(header, name, nil), fs.getMutationCaller(header.Caller)
	child, removal := fs.findSubdirectory(request), directoryRemoval{}
	if isDirectory {
		removal = fs.planDirectoryRemoval(request)
	}
	return fs.intents.ChangeName(intent.Change{
		Operation: proc.NameRemove, Caller: header.Caller, Names: request.listNames(), RemovedDirectory: child.getIntentDirectory(),
		CommitsUnlocked: !isDirectory && child == nil && (fs.isRemote(request.parent) || fs.isRemote(fs.findAnsweredNode(request))),
		Validate:        func() fuse.Status { return fs.validateRemoval(request) },
		Commit: func() (intent.Result, fuse.Status) {
			return intent.Result{}, fs.removeEntry(caller, request, child, isDirectory, removal)
		},
	}, nil, nil)
}

// checkUnsavedName follows a LOOKUP that found nothing. A new file whose save failed has no name, so the
// kernel sends no UNLINK or RENAME for it. But its unlink must end its retries, and its rename must report the failure.
func (fs *fileSystem) checkUnsavedName(caller fuse.Caller, request entryRequest) fuse.Status {
	if !fs.client.HasFailedSave(request.getLink()) {
		return fuse.ENOENT
	}
	call, credentials := proc.WaitForCall(request.thread), permission.ReadCredentials(caller)
	fs.mutex.Lock()
	mayRemove := credentials.HasAccess(request.parent.attributes, unix.W_OK|unix.X_OK) // The kernel has not checked it.
	isRestricted := request.parent.attributes.GetMode()&unix.S_ISVTX != 0 && !credentials.IsOwner(request.parent.attributes)
	hasSourceElsewhere := fs.intents.HasFoundElsewhereLocked(request.thread, request.parent.id, request.name)
	fs.mutex.Unlock()
	switch {
	case path.Base(call.Paths[0]) != request.name:
	case call.Operation == proc.NameRemove && mayRemove && (!isRestricted || !fs.client.HasFailedSaveOfOtherUser(request.getLink(), caller.Uid)):
		fs.client.RecordUnlink(request.getLink())
	case call.Operation == proc.NameRename && (path.Base(call.Paths[1]) != request.name || !hasSourceElsewhere):
		if err := fs.client.CheckRename(request.getLink()); err != nil {
			return fs.reportEntryError(request, "rename", err)
		}
	}
	return fuse.ENOENT
}

// findSubdirectory returns the directory that has the name of request, or nil.
func (fs *fileSystem) findSubdirectory(request entryRequest) *node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return request.parent.directory.children[request.name]
}

// removeEntry takes the result of findSubdirectory as child.
func (fs *fileSystem) removeEntry(caller *pb.Credentials, request entryRequest, child *node, isDirectory bool, removal directoryRemoval) fuse.Status {
	if child != nil {
		fs.runLocked(func() { child.directory.isBeingRemoved = true })
	}
	ctx, cancel := fs.withCaller(request.thread)
	defer cancel()
	removed := fs.findAnsweredNode(request)
	err := fs.client.RemoveExpectedInode(fsclient.WithCredentials(metaclient.WithAuthor(ctx, request.uid), caller), request.getLink(), isDirectory, removal.expectedInode)
	fs.expireFileAttributes(request, removed)
	fs.runLocked(func() {
		if err == nil && isDirectory {
			request.parent.removeChild(request.name)
		}
		if err == nil {
			request.parent.expireAttributes()
		}
		if child != nil {
			child.directory.isBeingRemoved = false
			fs.blockEntryLocked(child) // It still has a parent if the removal failed.
		}
	})
	if status := fs.finishDirectoryRemoval(request.thread, removal, err); !status.Ok() {
		return status
	}
	return fs.reportEntryError(request, "remove", err)
}

// expireFileAttributes follows the removal or replacement of the name of request, which changes the link count
// of its file. answered is the node that the kernel looked up for it, or nil. Open descriptors may have others.
func (fs *fileSystem) expireFileAttributes(request entryRequest, answered *node) {
	nodes := map[*node]struct{}{}
	fs.runLocked(func() {
		if answered != nil {
			answered.expireAttributes()
		}
		for _, handle := range fs.fileHandles {
			if n := handle.open.node; answered != nil && n.inode == answered.inode || n.parent == request.parent && n.name == request.name {
				n.expireAttributes()
				nodes[n] = struct{}{}
			}
		}
	})
	for n := range nodes {
		fs.invalidateAttributes(n)
	}
	fs.notifyFileWatches(answered, unix.IN_ATTRIB)
}

// validateRemoval checks a name that is about to be removed or renamed. The kernel
// has not looked it up if it is a cached directory.
func (fs *fileSystem) validateRemoval(request entryRequest) fuse.Status {
	if fs.readOnly {
		return fuse.EROFS
	}
	child := fs.findSubdirectory(request)
	if child == nil {
		return fuse.OK
	}
	return fs.validateDirectory(request.thread, child)
}

// isRemote reports whether another site orders the changes of n, which may be nil.
func (fs *fileSystem) isRemote(n *node) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return n != nil && n.attributes.GetOwnerSite() != 0 && core.SiteID(n.attributes.GetOwnerSite()) != fs.endpoint.Identity().Site
}

// findAnsweredNode returns what the thread of request has just found under its name, or nil.
func (fs *fileSystem) findAnsweredNode(request entryRequest) *node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.nodes[fs.intents.FindAnswerLocked(request.thread, request.parent.id, request.name)]
}
