package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// errUnsuitableNode means that an open has to be repeated on another node.
var errUnsuitableNode = errors.New("the node does not allow this access")

// openFile is the client's file behind a node. All handles of the node share it,
// as they share the page cache: the kernel writes dirty pages through any of them.
type openFile struct {
	node      *node
	sizeMutex sync.RWMutex // Excludes writes while a request acts on the current size.
	lockMutex sync.Mutex   // Serializes lock requests with the moves that they cause.

	file            *fsclient.File   // Constant once isDraft is set.
	lockFile        *fsclient.File   // Holds the locks. Nil until one is requested.
	ownedFiles      []*fsclient.File // Every value of file and lockFile, to close.
	isDraft         bool
	hadCachedHandle bool // A handle without O_APPEND may have left pages in the kernel.
	handles         map[*fileHandle]struct{}
	referenceCount  int // Handles and retries.
	writers         writerSet
	// failure is why the draft was abandoned. Every later close fails with it.
	failure         error
	shrinkingThread uint32 // See shrinkKernelFile.
}

// fileHandle is one open file description.
type fileHandle struct {
	id         uint64
	open       *openFile
	isWriter   bool
	isAppender bool
	opener     uint32  // The process that opened it. Set only for writers.
	tasks      []*task // Those of opener.

	// failedAppendCount is that of the file at the open, or at the last commit through this handle.
	failedAppendCount atomic.Uint64
	// isClosed means that a FLUSH found no other descriptor. RELEASE normally follows.
	isClosed    bool
	lockHolders map[lockHolder]struct{} // Nil until the handle requests a lock.
}

// countHandles returns the number of handles that satisfy predicate.
func (o *openFile) countHandles(predicate func(*fileHandle) bool) int {
	count := 0
	for handle := range o.handles {
		if predicate(handle) {
			count++
		}
	}
	return count
}

func (h *fileHandle) isActiveWriter() bool { return h.isWriter && !h.isClosed }

func (h *fileHandle) isReader() bool { return !h.isWriter }

// allowsAccess reports whether a new handle may share o. A draft is live for its
// readers while a writer is active. After that they have seen a whole version,
// which no later writer may change.
func (o *openFile) allowsAccess(access accessMode) bool {
	switch {
	case o.failure != nil || access == accessTruncate:
		return false
	case access == accessWrite:
		return o.isDraft && (o.countHandles((*fileHandle).isActiveWriter) > 0 || o.countHandles((*fileHandle).isReader) == 0)
	default:
		return o.isDraft || o.lockFile == nil
	}
}

func (o *openFile) closeFiles(ctx context.Context) error {
	var err error
	for _, file := range o.ownedFiles {
		err = errors.Join(err, file.Close(ctx))
	}
	return err
}

func getAccessMode(flags uint32) accessMode {
	switch {
	case flags&syscall.O_TRUNC != 0:
		return accessTruncate
	case flags&syscall.O_ACCMODE != syscall.O_RDONLY:
		return accessWrite
	default:
		return accessRead
	}
}

func (fs *fileSystem) getFileHandle(id uint64) (*fileHandle, *fsclient.File) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	handle := fs.fileHandles[id]
	return handle, handle.open.file
}

// newFileHandle returns a handle that is not yet attached to a file.
func (fs *fileSystem) newFileHandle(thread uint32, isWriter bool) *fileHandle {
	if !isWriter {
		return &fileHandle{}
	}
	return &fileHandle{isWriter: true, opener: getProcessID(thread), tasks: fs.findTasks(thread)}
}

func (fs *fileSystem) attachHandleLocked(handle *fileHandle, open *openFile) {
	handle.id, handle.open = fs.allocateIDLocked(), open
	handle.failedAppendCount.Store(open.file.GetFailedAppendCount())
	open.handles[handle] = struct{}{}
	open.referenceCount++
	fs.fileHandles[handle.id] = handle
}

// attachFileLocked makes file the content of n.
func (fs *fileSystem) attachFileLocked(n *node, file *fsclient.File, isDraft bool) {
	if n.open == nil {
		n.open = &openFile{node: n, handles: map[*fileHandle]struct{}{}}
	}
	n.open.file, n.open.isDraft = file, isDraft
	n.open.ownedFiles = append(n.open.ownedFiles, file)
	if !isDraft {
		return
	}
	if len(n.keys) > 0 && !n.keys[0].forWriting {
		fs.removeKeysLocked(n)
	}
	n.diverged = true
	fs.addKeyLocked(n, nodeKey{draftID: file.GetEntry().DraftID})
	fs.drafts[n.open] = struct{}{}
}

// dropReferenceLocked reports whether the reference was the last, in which case
// the caller must call closeFiles.
func (fs *fileSystem) dropReferenceLocked(open *openFile) bool {
	if open.referenceCount--; open.referenceCount > 0 {
		return false
	}
	if open.isDraft {
		open.node.setAttributes(open.node.getAttributes())
		fs.removeKeysLocked(open.node)
		delete(fs.drafts, open)
	}
	open.node.open = nil
	return true
}

// fillOpenReply selects how the kernel caches handle.
func (fs *fileSystem) fillOpenReply(out *fuse.OpenOut, handle *fileHandle, flags uint32) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	out.Fh, out.OpenFlags = handle.id, fuse.FOPEN_KEEP_CACHE
	if handle.isAppender = flags&syscall.O_APPEND != 0; handle.isAppender {
		// The page cache would turn an append into a rewrite of the last page.
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	} else {
		handle.open.hadCachedHandle = true
	}
}

// checkWriter refuses a write open whose closes the mount could not interpret.
func (fs *fileSystem) checkWriter(thread, flags uint32) error {
	if fs.allowsUninspectedWriters || fs.readOnly || getAccessMode(flags) == accessRead {
		return nil
	}
	return checkInspectable(thread)
}

// Open passes no barrier: the LOOKUP that selected the node just did.
func (fs *fileSystem) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	if err := fs.checkWriter(input.Pid, input.Flags); err != nil {
		return fs.reportError(input.Pid, "open", n, err)
	}
	handle, status := fs.openNode(input.Pid, n, getAccessMode(input.Flags))
	if !status.Ok() {
		return status
	}
	if input.Mode&fuse.OPEN_KILL_SUIDGID != 0 { // go-fuse calls the field open_flags Mode.
		fs.abandonDraft(handle, fs.removePrivileges(n))
	}
	fs.fillOpenReply(out, handle, input.Flags)
	return fuse.OK
}

// openNode returns a new handle of n, or ESTALE if the access needs another node.
func (fs *fileSystem) openNode(thread uint32, n *node, access accessMode) (*fileHandle, fuse.Status) {
	if fs.readOnly && access != accessRead {
		return nil, fuse.EROFS
	}
	handle := fs.newFileHandle(thread, access != accessRead)
	err := fs.attachToNode(handle, thread, n, access)
	fs.mutex.Lock()
	if errors.Is(err, errUnsuitableNode) {
		defer fs.mutex.Unlock()
		return nil, fs.startRetryLocked(thread, access)
	}
	fs.endRetryLocked(thread)
	fs.mutex.Unlock()
	return handle, fs.reportError(thread, "open", n, err)
}

func (fs *fileSystem) attachToNode(handle *fileHandle, thread uint32, n *node, access accessMode) error {
	n.openMutex.Lock()
	defer n.openMutex.Unlock()
	entry, err := fs.joinOpenFile(handle, thread, n, access)
	if err != nil {
		return err
	}
	if handle.open != nil {
		if access == accessTruncate {
			defer n.startTruncation(thread, 0).finish(fuse.OK)
			fs.abandonDraft(handle, handle.open.file.Truncate(fs.ctx, 0))
		}
		return nil
	}
	options := fsclient.OpenOptions{Write: handle.isWriter, Truncate: access == accessTruncate}
	fs.runLocked(func() {
		if n.awaitsTruncation && entry.Inode.GetLinkCount() == 1 { // This open has just looked it up.
			options.Path = fs.getVerifiedPathLocked(n.parent, n.name)
		}
	})
	file, err := fs.client.Open(fs.ctx, entry, options)
	if core.IsNotFound(err) {
		return errUnsuitableNode
	}
	if err != nil {
		return err
	}
	if access != accessTruncate && file.GetEntry().Inode.GetVersion().GetId() != entry.Inode.GetVersion().GetId() {
		return errors.Join(errUnsuitableNode, file.Close(fs.ctx))
	}
	fs.runLocked(func() {
		if access == accessTruncate && !n.awaitsTruncation {
			n.startTruncation(thread, 0).finish(fuse.OK)
		}
		fs.attachFileLocked(n, file, handle.isWriter)
		fs.attachHandleLocked(handle, n.open)
		n.open.writers.expectsTruncation = access == accessTruncate
	})
	return nil
}

// joinOpenFile attaches handle to the open file of n if it can. Otherwise it
// returns the entry to open, or errUnsuitableNode.
func (fs *fileSystem) joinOpenFile(handle *fileHandle, thread uint32, n *node, access accessMode) (*fsclient.Entry, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	r := fs.retriesByThread[thread]
	// The walk either selected n for this access, or went through /proc/PID/fd and
	// cannot reach another node.
	isRepeated := r != nil && r.access == access
	isPrivate := r != nil && len(n.keys) == 0 && r.node == n && !r.isRestartUncertain
	if draft := n.getDraft(); n.open != nil && n.open.allowsAccess(access) || isRepeated && draft != nil && draft.failure == nil {
		fs.attachHandleLocked(handle, n.open)
		return nil, nil
	}
	switch {
	case n.diverged || n.awaitsTruncation && access != accessTruncate:
	case n.open == nil && (access == accessRead || isRepeated || isPrivate):
		return n.entry, nil
	case n.open != nil && isRepeated && len(n.open.handles) == 1 && n.open.lockFile == nil:
		return n.entry, nil // The only reader reopens its descriptor for writing.
	}
	return nil, errUnsuitableNode
}

func (fs *fileSystem) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if status := fs.checkCreateWalk(input.Pid, getAccessMode(input.Flags)); !status.Ok() {
		return status
	}
	if err := fs.checkWriter(input.Pid, input.Flags); err != nil {
		return fs.reportEntryError(fs.newEntryRequest(&input.InHeader, name, nil), "create", err)
	}
	return fs.createFile(input, name, out)
}

func (fs *fileSystem) createFile(input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	request := fs.newEntryRequest(&input.InHeader, name, &out.EntryOut)
	attributes, err := fs.getInitialAttributes(request.parent, input.Owner, input.Mode, input.Umask)
	if err != nil {
		return fs.reportEntryError(request, "create", err)
	}
	var path string
	fs.runLocked(func() { path = fs.getVerifiedPathLocked(request.parent, name) })
	file, err := fs.client.Create(fs.ctx, request.getLink(), attributes, fsclient.OpenOptions{
		Write:     true,
		Truncate:  input.Flags&syscall.O_TRUNC != 0,
		Exclusive: input.Flags&syscall.O_EXCL != 0,
		Path:      path,
	})
	if err != nil {
		return fs.reportEntryError(request, "create", err)
	}
	handle := fs.newFileHandle(input.Pid, true)
	fs.runLocked(func() {
		n := fs.addNodeLocked(file.GetEntry())
		fs.attachFileLocked(n, file, true)
		fs.attachHandleLocked(handle, n.open)
		fs.fillEntryLocked(request, n)
		request.parent.directory.lastCreatedHandleID = handle.id
	})
	fs.fillOpenReply(&out.OpenOut, handle, input.Flags)
	return fuse.OK
}
