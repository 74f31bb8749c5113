package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// renameContentionInterval is how soon after another a rename is deferred.
	renameContentionInterval = time.Second
	// maxRepeatedWalkDuration is how long after ESTALE from a path walk a thread may still be in that call.
	maxRepeatedWalkDuration = time.Minute
)

// renameRequest is a RENAME that has passed the kernel's permission checks.
type renameRequest struct {
	source            entryRequest
	destinationParent *node
	destinationName   string
	options           fsclient.RenameOptions
}

// deferredRename is the rename of a file, executed without the kernel's locks.
//
// During a RENAME the kernel locks the directory, and for two directories it excludes all other
// such renames on the mount. A durable one takes a WAN round trip.
// So the mount answers ESTALE, and the kernel releases its locks and repeats the call. It walks
// to the parent of each name, and each walk ends with a GETATTR, to check search permission
// (see restartProbe). The mount renames during the second. It then answers the LOOKUP of the
// source with a placeholder, and the repeated RENAME with success.
type deferredRename struct {
	renameRequest
	systemCall      []string // Tells the repeated call from a later one.
	unwalkedParents []*node  // Those whose GETATTR is still to come, in order.
	isCommitted     bool
}

func (fs *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, destinationName string) fuse.Status {
	if input.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	request := renameRequest{
		source:            fs.newEntryRequest(&input.InHeader, sourceName, nil),
		destinationParent: fs.getNode(input.Newdir),
		destinationName:   destinationName,
		options:           fsclient.RenameOptions{NoReplace: input.Flags&unix.RENAME_NOREPLACE != 0, Exchange: input.Flags&unix.RENAME_EXCHANGE != 0},
	}
	fs.mutex.Lock()
	isCommitted, isDeferrable := fs.findCommittedRenameLocked(request.source) != nil, fs.isDeferrableLocked(request)
	fs.endRetryLocked(input.Pid)
	fs.mutex.Unlock()
	switch {
	case isCommitted:
		return fuse.OK
	case isDeferrable && fs.tryDeferRename(request):
		return statusStale
	}
	return fs.executeRename(request)
}

// isDeferrableLocked excludes a thread that may have used the one repetition of its call,
// and an entry that the kernel must move rather than replace: a directory, or an open draft.
func (fs *fileSystem) isDeferrableLocked(request renameRequest) bool {
	source, directory := request.source, request.source.parent.directory
	return time.Since(fs.lastRenameTime) < renameContentionInterval && !request.options.Exchange &&
		fs.retriesByThread[source.thread] == nil && time.Since(*fs.getStaleWalkTimeLocked(source.thread)) > maxRepeatedWalkDuration &&
		directory.children[source.name] == nil &&
		!slices.ContainsFunc(fs.findDraftNodesLocked(source.parent, source.name), func(n *node) bool { return n.open.hasOtherWriter(nil) })
}

// tryDeferRename returns false unless the caller is rename(2). Others, such as nfsd, pass ESTALE on.
func (fs *fileSystem) tryDeferRename(request renameRequest) bool {
	thread := request.source.thread
	systemCall := readSyscall(thread)
	if !isRenameCall(systemCall) {
		return false
	}
	fs.runLocked(func() {
		fs.startRetryLocked(thread, accessRead)
		parents := []*node{request.source.parent, request.destinationParent}
		fs.retriesByThread[thread].rename = &deferredRename{renameRequest: request, systemCall: systemCall, unwalkedParents: parents}
		for _, parent := range parents {
			parent.directory.probeCount++
			fs.invalidateAttributes(parent)
		}
	})
	return true
}

func (d *deferredRename) endWalk() {
	d.unwalkedParents[0].directory.probeCount--
	d.unwalkedParents = d.unwalkedParents[1:]
}

// hasDeferredRenameLocked reports whether the kernel still needs directory to complete a rename out of it.
func (fs *fileSystem) hasDeferredRenameLocked(directory *node) bool {
	for _, r := range fs.retriesByThread {
		if r.rename != nil && r.rename.source.parent == directory {
			return true
		}
	}
	return false
}

// advanceDeferredRename takes a GETATTR of n. If that belongs to a deferred rename,
// it may execute the rename, whose failure then fails the walk.
func (fs *fileSystem) advanceDeferredRename(thread uint32, n *node) (isRenaming bool, status fuse.Status) {
	var due *deferredRename
	fs.runLocked(func() {
		r := fs.retriesByThread[thread]
		if isRenaming = r != nil && r.rename != nil && slices.Index(r.rename.unwalkedParents, n) == 0; !isRenaming {
			return
		}
		if r.rename.endWalk(); len(r.rename.unwalkedParents) == 0 {
			due = r.rename
		}
	})
	if due == nil || !fs.confirmSystemCall(due) {
		return isRenaming, fuse.OK
	}
	status = fs.executeRename(due.renameRequest)
	fs.runLocked(func() {
		if due.isCommitted = status.Ok(); !due.isCommitted {
			fs.endRetryLocked(thread)
		}
	})
	return true, status
}

// confirmSystemCall ends rename if its call has returned, as when the kernel refused the repeated walk.
func (fs *fileSystem) confirmSystemCall(rename *deferredRename) bool {
	isSameCall := slices.Equal(readSyscall(rename.source.thread), rename.systemCall)
	if !isSameCall {
		fs.runLocked(func() { fs.endRetryLocked(rename.source.thread) })
	}
	return isSameCall
}

// findCommittedRenameLocked returns the thread's committed rename of or to the requested name, or nil.
func (fs *fileSystem) findCommittedRenameLocked(request entryRequest) *deferredRename {
	r := fs.retriesByThread[request.thread]
	if r == nil || r.rename == nil || !r.rename.isCommitted ||
		request.getLink() != r.rename.source.getLink() && request.getLink() != r.rename.destinationParent.getChildLink(r.rename.destinationName) {
		return nil
	}
	return r.rename
}

// lookUpRenamedEntry lets the kernel complete a rename that is already committed.
// Entries of files are never cached, so no other thread uses these answers.
func (fs *fileSystem) lookUpRenamedEntry(request entryRequest, caller fuse.Owner) (status fuse.Status, isAnswered bool) {
	var rename *deferredRename
	if fs.runLocked(func() { rename = fs.findCommittedRenameLocked(request) }); rename == nil || !fs.confirmSystemCall(rename) {
		return fuse.OK, false
	}
	if request.getLink() != rename.source.getLink() {
		return fuse.ENOENT, true
	}
	placeholder := &pb.Inode{Type: pb.FileType_FILE_TYPE_REGULAR, Uid: caller.Uid, Gid: caller.Gid, LinkCount: 1}
	fs.runLocked(func() { fs.fillEntryLocked(request, fs.addNodeLocked(&fsclient.Entry{Inode: placeholder})) })
	return fuse.OK, true
}

func (fs *fileSystem) executeRename(request renameRequest) fuse.Status {
	source, destinationParent, destinationName := request.source, request.destinationParent, request.destinationName
	if status := fs.validateRemoval(source); !status.Ok() {
		return status
	}
	var movedNodes []*node
	fs.runLocked(func() { movedNodes = fs.findDraftNodesLocked(source.parent, source.name) })
	for _, n := range movedNodes {
		fs.writeDirtyPages(n) // The client commits before it renames.
	}
	if err := fs.client.Rename(fs.ctx, source.getLink(), destinationParent.getChildLink(destinationName), request.options); err != nil {
		return fs.reportEntryError(source, "rename", err)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if moved := source.parent.removeChild(source.name); moved != nil {
		movedNodes = append(movedNodes, moved)
	}
	if replaced := destinationParent.removeChild(destinationName); replaced != nil && request.options.Exchange {
		replaced.setLink(source.parent, source.name)
		fs.blockEntryLocked(replaced)
	}
	for _, n := range movedNodes {
		n.setLink(destinationParent, destinationName)
		fs.blockEntryLocked(n) // The entry keeps its timeout, and its new name is not delegated.
	}
	source.parent.expireAttributes()
	destinationParent.expireAttributes()
	fs.lastRenameTime = time.Now()
	return fuse.OK
}

func (fs *fileSystem) findDraftNodesLocked(parent *node, name string) []*node {
	var nodes []*node
	for draft := range fs.drafts {
		if draft.node.parent == parent && draft.node.name == name {
			nodes = append(nodes, draft.node)
		}
	}
	return nodes
}
