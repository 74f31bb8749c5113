package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/lastclose"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/mount/task"
	"github.com/tallowmere/shotfs/proto/pb"
)

// errUnsuitableNode means that an open has to be repeated on another node.
var errUnsuitableNode = errors.New("the node does not allow this access")

// selfAccessHandleID is the handle of every file that a marked thread of package selfaccess opens. No fileHandle has it.
const selfAccessHandleID = 0

// releaseTimeout is how long RELEASE may take to follow the last close.
const releaseTimeout = time.Second

// openFile is the client's file behind a node. All handles of the node share it,
// as they share the page cache: the kernel writes dirty pages through any of them.
type openFile struct {
	node               *node
	sizeMutex          pagecache.SizeMutex
	isWritten          atomic.Bool   // A request other than the open has changed the content.
	droppedRebaseCount atomic.Uint64 // The GetRebaseCount of file whose earlier pages the kernel has dropped.
	liveCheck          sync.Once     // See prepareLiveWrite.
	lockMutex          sync.Mutex    // Serializes lock requests with the rebases that they cause.

	file           *fsclient.File   // Constant while isDraft is set.
	lockFile       *fsclient.File   // Holds the locks. Nil until one is requested.
	finishedFile   *fsclient.File   // The draft, once only readers have it.
	ownedFiles     []*fsclient.File // Every value of file and lockFile, to close.
	isDraft        bool
	isExclusive    bool // It was created with O_EXCL.
	handles        map[*fileHandle]struct{}
	referenceCount int      // Handles and retries.
	otherPaths     []string // The path of the first write open, until refreshOtherPaths reads all.
	writers        lastclose.Writers
	// failure is why the draft was abandoned. Every later close fails with it.
	failure         error
	shrinkingThread uint32 // See shrinkKernelFile.
}

// fileHandle is one open file description.
type fileHandle struct {
	writer       *pb.Writer  // Nil for a reader.
	caller       fuse.Caller // Of the open. Set only for readers.
	checkedInode uint64      // See checkOpener.

	id           uint64
	open         *openFile
	isWriter     bool
	isAppender   bool
	isTruncating bool
	isReadable   bool   // It has O_RDWR, and so can be mapped for writing.
	opener       uint32 // The process that opened it. Set only for writers, like the next four.
	uid          uint32
	openTime     time.Time
	forkMark     proc.ForkMark
	tasks        []*task.Task // Those of opener.
	openerThread uint32       // Set only for readers.

	// failedAppendCount is that of the file at the open, or at the last commit through this handle.
	failedAppendCount atomic.Uint64
	// isClosed means that a FLUSH found no other descriptor. RELEASE normally follows.
	isClosed bool
	// outlivesClose means that RELEASE did not follow: a mapping or an idle child can still write.
	outlivesClose bool
	isReleased    bool
	// isCloserKilled and flushID describe the last FLUSH. flushID is fileSystem.lastID at that time.
	isCloserKilled bool
	flushID        uint64
	author         authorship
	closing        lastclose.Handle
	// failure is why unsaved changes of this handle were dropped from a draft that remains in use. See getFailure.
	failure     error
	lockHolders map[lockHolder]lockRequest // Nil until the handle requests a lock.
	// lockInheritors are the latest processes that have exited with a descriptor of the handle since it requested a flock.
	lockInheritors []uint32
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

func (h *fileHandle) mayStillWrite() bool {
	return h.isActiveWriter() || h.outlivesClose && h.mayStillSave()
}

// mayStillSave also covers a RELEASE that is saving stores.
func (h *fileHandle) mayStillSave() bool {
	return h.isWriter && (!h.isReleased || h.isUnsaved(h.author.storeCount))
}

func (h *fileHandle) canOverwrite() bool { return h.isWriter && !h.isAppender }

func (h *fileHandle) isReader() bool { return !h.isWriter }

// allowsAccess reports whether a new handle may share o. A draft is live for its
// readers while a writer is active. After that they have seen a whole version,
// which no later writer may change.
func (o *openFile) allowsAccess(access accessMode) bool {
	switch {
	case o.failure != nil || access == accessTruncate:
		return false
	case access == accessWrite:
		return o.isDraft && (o.countHandles((*fileHandle).mayStillWrite) > 0 || o.countHandles((*fileHandle).isReader) == 0)
	default:
		return o.isDraft || o.lockFile == nil || o.lockFile == o.finishedFile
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

// newWriteHandle returns a handle that is not yet attached to a file.
func (fs *fileSystem) newWriteHandle(caller fuse.Caller, flags uint32) *fileHandle {
	isReadable := flags&syscall.O_ACCMODE == syscall.O_RDWR
	handle := &fileHandle{
		isWriter: true, isAppender: flags&syscall.O_APPEND != 0, isReadable: isReadable,
		isTruncating: flags&syscall.O_TRUNC != 0, opener: proc.GetProcessID(caller.Pid), uid: caller.Uid, openTime: time.Now(), forkMark: proc.ReadForkMark(), tasks: fs.tasks.FindTasks(caller.Pid),
	}
	handle.closing.InspectOpener(handle.opener, caller.Pid)
	return handle
}

func (fs *fileSystem) attachHandleLocked(handle *fileHandle, open *openFile) {
	handle.id, handle.open = fs.allocateIDLocked(), open
	handle.failedAppendCount.Store(open.file.GetFailedAppendCount())
	open.handles[handle] = struct{}{}
	open.referenceCount++
	fs.fileHandles[handle.id] = handle
	handle.closing.AttachLocked(lastclose.Open{
		Target: fs.getTarget(open.node), Opener: handle.opener, Time: handle.openTime, ForkMark: handle.forkMark, IsReadable: handle.isReadable,
	}, &open.writers, closeState{fs, handle})
	if handle.isWriter {
		handle.author.isCreator = len(open.handles) == 1 && open.file.GetEntry().Committed == nil
		open.writers.RecordOpenLocked(handle.opener)
		if handle.isTruncating {
			handle.recordOpenerChange(open.file.GetChangeCount())
		}
		fs.countWriteHandleLocked(handle, 1)
	}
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
	n.diverged, n.open.otherPaths = true, []string{n.getPath()}
	fs.addKeyLocked(n, nodeKey{draftID: file.GetEntry().DraftID})
	fs.drafts[n.open] = struct{}{}
	fs.checkAuthorLocks(n.open)
	if n.keys[0].forWriting {
		fs.shareDraftWithRetriesLocked(n)
	}
}

// dropReferenceLocked reports whether the reference was the last, in which case
// the caller must call closeFiles.
func (fs *fileSystem) dropReferenceLocked(open *openFile) bool {
	open.referenceCount--
	if open.isDraft && open.referenceCount == open.countHandles((*fileHandle).isReader) {
		// Its readers keep their content, as does an O_PATH descriptor, but it must not hide later versions.
		file := open.file
		open.node.adoptEntry(file.GetEntry())
		open.isDraft, open.failure, open.finishedFile = false, nil, file
		fs.removeKeysLocked(open.node)
		delete(fs.drafts, open)
		if open.referenceCount > 0 {
			go file.FinishWriting(fs.ctx)
		}
	}
	if open.referenceCount > 0 {
		return false
	}
	open.node.open = nil
	return true
}

// listDraftsLocked returns the drafts of the file of n, oldest first.
func (fs *fileSystem) listDraftsLocked(n *node) (drafts []*openFile) {
	for _, draftID := range fs.client.ListDraftIDs(core.InodeID(n.getAttributes().GetId())) {
		if other := fs.nodesByKey[nodeKey{draftID: draftID}]; other != nil && other.getDraft() != nil {
			drafts = append(drafts, other.open)
		}
	}
	if own := n.getDraft(); own != nil && !slices.Contains(drafts, own) { // Lookups do not find an abandoned draft.
		drafts = append(drafts, own)
	}
	return drafts
}

// fillOpenReply gives no writer FOPEN_DIRECT_IO: with a direct appender, readers of the node's page cache can get zeros.
// The kernel also sends no FSYNC after a direct write with RWF_DSYNC. See journal/write-calls.md.
func fillOpenReply(out *fuse.OpenOut, handle *fileHandle) {
	out.Fh, out.OpenFlags = handle.id, fuse.FOPEN_KEEP_CACHE
}

// checkWriter refuses a write open whose closes the mount could not interpret.
func (fs *fileSystem) checkWriter(thread, flags uint32) error {
	if fs.allowsUninspectedWriters || fs.readOnly || getAccessMode(flags) == accessRead {
		return nil
	}
	if err := proc.CheckInspectable(thread); err != nil {
		return core.Errorf(core.KindPermission, "%s, so the writer's partial files would be saved: "+
			"run the mount in the host's PID namespace with CAP_SYS_PTRACE, or with --allow-uninspected-writers", err.Error())
	}
	return nil
}

// Open passes no barrier if the LOOKUP that selected the node just did.
func (fs *fileSystem) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.accessor.IsMarked(input.Pid) {
		fillOpenReply(out, &fileHandle{id: selfAccessHandleID})
		return fuse.OK
	}
	n := fs.getNode(input.NodeId)
	if err := fs.checkWriter(input.Pid, input.Flags); err != nil {
		return fs.reportError(input.Pid, "open", n, err)
	}
	handle, status := fs.openNode(input.Caller, n, input.Flags)
	if !status.Ok() {
		return status
	}
	hasKillFlag := fs.hasCapability(fuse.CAP_HANDLE_KILLPRIV_V2)
	isUnprivilegedTruncation := input.Flags&syscall.O_TRUNC != 0 && input.Uid != 0
	if input.Mode&fuse.OPEN_KILL_SUIDGID != 0 || !hasKillFlag && isUnprivilegedTruncation { // go-fuse calls the field open_flags Mode.
		fs.abandonDraft(handle, fs.removePrivileges(input.Caller, n))
	}
	fs.abandonDraft(handle, fs.mirrorOpen(handle))
	fs.denials.RecordOpen(input.Pid, input.Flags, n.id, "")
	fillOpenReply(out, handle)
	fs.selectDirectReads(out, handle)
	fs.startTrackingReads(n)
	return fuse.OK
}

// openNode returns a new handle of n, or ESTALE if the access needs another node.
func (fs *fileSystem) openNode(caller fuse.Caller, n *node, flags uint32) (*fileHandle, fuse.Status) {
	thread, access := caller.Pid, getAccessMode(flags)
	if fs.readOnly && access != accessRead {
		return nil, fuse.EROFS
	}
	if draft := fs.prepareHolderDraft(thread, n, access); draft != nil {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		status := fs.startRetryLocked(thread, access)
		fs.retriesByThread[thread].holderDraft = draft
		return nil, status
	}
	handle := &fileHandle{openerThread: thread, caller: caller}
	if access != accessRead {
		handle = fs.newWriteHandle(caller, flags)
		handle.writer = fs.describeWriter(caller, flags)
	}
	var attributes *pb.Inode
	fs.runLocked(func() {
		attributes = n.getAttributes()
		handle.setCheckedInodeLocked(uint64(n.inode))
	})
	err := fs.checkOpener(handle, attributes)
	if err == nil {
		err = fs.attachToNode(handle, thread, n, access)
	}
	if err != nil {
		handle.closing.Close()
	}
	fs.mutex.Lock()
	if errors.Is(err, errUnsuitableNode) {
		defer fs.mutex.Unlock()
		return nil, fs.startRetryLocked(thread, access)
	}
	fs.endRetryLocked(thread)
	fs.intents.EndEarlyLookupLocked(thread)
	fs.mutex.Unlock()
	return handle, fs.reportError(thread, "open", n, err)
}

func (fs *fileSystem) attachToNode(handle *fileHandle, thread uint32, n *node, access accessMode) error {
	if access == accessWrite {
		fs.waitForClosedWriters(n)
	}
	n.openMutex.Lock()
	defer n.openMutex.Unlock()
	if err := fs.refreshNodeForOpen(thread, n, access); err != nil {
		return err
	}
	entry, err := fs.joinOpenFile(handle, thread, n, access)
	if err != nil {
		return err
	}
	if handle.open != nil {
		if access == accessTruncate {
			defer fs.getPages(n).StartTruncation(thread, 0).Finish(fuse.OK)
			fs.abandonDraft(handle, fs.countChange(handle.open, handle.recordOpenerChange, func() error { return handle.open.file.Truncate(fs.ctx, 0) }))
			fs.runLocked(handle.open.writers.RecordTruncationLocked)
			handle.open.isWritten.Store(false)
		}
		return nil
	}
	if access == accessTruncate {
		fs.flushOtherDrafts(n)
	}
	options := fsclient.OpenOptions{Write: handle.isWriter, Truncate: access == accessTruncate, UID: handle.uid, Writer: handle.writer, CheckRebase: fs.checkReaders}
	options.NeedsExistingFile = func() bool { return !proc.MayBeCreatingFile(thread) }
	fs.runLocked(func() {
		if n.awaitsTruncation && entry.Inode.GetLinkCount() == 1 { // This open has just looked it up.
			options.Path = fs.getVerifiedPathLocked(n.parent, n.name)
		}
	})
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	file, err := fs.client.Open(ctx, entry, options)
	if core.IsNotFound(err) {
		return errUnsuitableNode
	}
	if err != nil {
		return err
	}
	if access != accessTruncate && !fs.adoptOpenedVersion(n, entry, file) {
		return errors.Join(errUnsuitableNode, file.Close(fs.ctx))
	}
	fs.runLocked(func() {
		if access == accessTruncate && !n.awaitsTruncation {
			fs.getPages(n).StartTruncation(thread, 0).Finish(fuse.OK)
		}
		fs.attachFileLocked(n, file, handle.isWriter)
		fs.attachHandleLocked(handle, n.open)
	})
	return nil
}

// waitForClosedWriters precedes a write open of a draft that has readers. If its closed writers are released, those
// readers have a finished version. Otherwise the open must share the draft, or its saves and theirs would undo each other.
func (fs *fileSystem) waitForClosedWriters(n *node) {
	ctx, cancel := context.WithTimeout(fs.ctx, releaseTimeout)
	defer cancel()
	var draft *openFile
	if fs.waitForHandles(ctx, func() bool {
		draft = n.getDraft()
		return draft == nil || draft.failure != nil || draft.allowsAccess(accessWrite) || draft.countHandles((*fileHandle).mayStillSave) == 0
	}) == nil {
		return
	}
	fs.runLocked(func() {
		for handle := range draft.handles {
			handle.outlivesClose = handle.mayStillSave()
		}
	})
}

// joinOpenFile attaches handle to the open file of n if it can. Otherwise it
// returns the entry to open, or errUnsuitableNode.
func (fs *fileSystem) joinOpenFile(handle *fileHandle, thread uint32, n *node, access accessMode) (*fsclient.Entry, error) {
	isInherited := access == accessTruncate && fs.hasInheritedDraft(thread, n)
	ownsOnlyReader := access != accessRead && fs.ownsOnlyReader(thread, n)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	r := fs.retriesByThread[thread]
	// The walk either selected n for this access, or went through /proc/PID/fd and
	// cannot reach another node.
	isRepeated := r != nil && r.access == access
	isPrivate := r != nil && len(n.keys) == 0 && r.node == n && !r.isRestartUncertain
	if draft := n.getDraft(); n.open != nil && n.open.allowsAccess(access) || (isRepeated || isInherited) && draft != nil && draft.failure == nil {
		fs.attachHandleLocked(handle, n.open)
		return nil, nil
	}
	switch {
	case n.diverged || n.awaitsTruncation && access != accessTruncate:
	case n.open == nil && (access == accessRead || isRepeated || isPrivate):
		return n.entry, nil
	case n.open != nil && isRepeated && len(n.open.handles) == 1 && ownsOnlyReader && n.open.lockFile == nil:
		return n.entry, nil // The only reader reopens its descriptor for writing.
	}
	return nil, errUnsuitableNode
}

// getOpenAccess returns the access, a mask as in access(2), that an open with flags requires.
func getOpenAccess(flags uint32) (access uint32) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		access = unix.R_OK
	}
	if getAccessMode(flags) != accessRead {
		access |= unix.W_OK
	}
	return access
}

// hasInheritedDraft reports whether thread has the draft of n as its output or, if it is dirty, from its parent.
// Its open with O_TRUNC then joins that draft, which would otherwise replace the result when it is closed.
func (fs *fileSystem) hasInheritedDraft(thread uint32, n *node) bool {
	var handles []*fileHandle
	var isDirty bool
	fs.runLocked(func() {
		if draft := n.getDraft(); draft != nil {
			isDirty = draft.file.IsDirty()
			handles = slices.DeleteFunc(slices.Collect(maps.Keys(draft.handles)), (*fileHandle).isReader)
		}
	})
	return len(handles) > 0 && proc.RunProbe(func() bool {
		caller := proc.ReadStatus(thread)
		isOpener := slices.ContainsFunc(handles, func(handle *fileHandle) bool { return handle.opener == caller.Process })
		return slices.ContainsFunc(fs.scanner.FindWriteDescriptors(caller, fs.getTarget(n), handles[0].openTime),
			func(descriptor proc.Descriptor) bool { return isDirty && !isOpener || descriptor.IsOutput() })
	})
}

// flushOtherDrafts precedes an open of n with O_TRUNC, which also truncates what other drafts have written so far.
// Appends are saved now, because a later save would add them behind the truncation.
func (fs *fileSystem) flushOtherDrafts(n *node) {
	for _, draft := range fs.writeInodePages(n) {
		var hasOnlyAppenders bool
		fs.runLocked(func() { hasOnlyAppenders = draft.countHandles((*fileHandle).canOverwrite) == 0 })
		if draft.node != n && (hasOnlyAppenders || !draft.file.IsRewritten()) && draft.isWritten.Load() {
			_ = draft.file.SyncUnlessCutOff(fs.ctx) // The appenders learn of a failure at their next save.
		}
	}
}
