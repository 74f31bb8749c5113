package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/sealed"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file connects package sealed to the node table. A sealed tree has the same nodes as a live one,
// so working directories and descriptors outlast both commands. Only the timeouts and the barriers differ.

// sealState is the part of a node that a sealed tree uses.
type sealState struct {
	// tree had the node's inode, with its attributes and version. It may have ended.
	tree *sealed.Tree
	// listedTree is the tree under which the kernel may have cached the listing of a directory.
	listedTree *sealed.Tree
	// siteStateRevision and entryTime are from before an open read the chunks and the residency of a file.
	siteStateRevision uint64
	entryTime         time.Time
}

var errSealed = core.Errorf(core.KindReadOnly, "the path is in a sealed tree")

// getAttributeTree returns the tree that fixes the attributes of n, or nil.
func (n *node) getAttributeTree() *sealed.Tree {
	if tree := n.seal.tree; tree != nil && tree.GetTop() != n.inode && n.getDraft() == nil && !n.diverged {
		return tree
	}
	return nil
}

// startSealedCaching returns how long a seal lets the kernel cache the attributes of n.
func (n *node) startSealedCaching() time.Duration {
	if d := n.directory; d != nil && (d.probeCount > 0 || time.Now().Before(d.blockedUntil)) {
		return 0
	}
	duration := n.getAttributeTree().StartCaching(n.id, "")
	if n.directory != nil && duration > 0 {
		n.directory.attributesCachedUntil = time.Now().Add(duration)
	}
	return duration
}

// hasSealedAncestor reports whether the last known attributes of n or of an ancestor have a seal for which isSelected is true.
func (n *node) hasSealedAncestor(isSelected func(pb.SealState) bool) bool {
	for ancestor := range n.walkToRoot() {
		if isSelected(ancestor.attributes.GetSeal().GetState()) {
			return true
		}
	}
	return false
}

// confirmSeal reports whether tree, which may be nil, still has its seal. After a failure the caller's own barrier reports the error.
func (fs *fileSystem) confirmSeal(thread uint32, tree *sealed.Tree) bool {
	if tree == nil || tree.IsCurrent() {
		return tree != nil
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	isSealed, _ := tree.ConfirmSeal(ctx)
	return isSealed
}

// findSealedTree returns the tree with an active seal that has directory, or nil. A thread that repeats its walk gets nil, because it may need other nodes.
func (fs *fileSystem) findSealedTree(thread uint32, directory *node) *sealed.Tree {
	fs.mutex.Lock()
	tree, mayBeSealed := directory.seal.tree, directory.hasSealedAncestor(func(state pb.SealState) bool { return state == pb.SealState_SEAL_STATE_ACTIVE })
	isSkipped := tree == nil && !mayBeSealed || fs.retriesByThread[thread] != nil || fs.intents.HasIntentLocked(thread)
	fs.mutex.Unlock()
	switch {
	case isSkipped:
		return nil
	case fs.confirmSeal(thread, tree):
		return tree
	case !mayBeSealed:
		return nil
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	if tree, _ = fs.seals.FindTree(ctx, directory.inode); tree == nil {
		return nil
	}
	if _, err := fs.refreshAttributes(thread, directory, 0); err != nil {
		return nil
	}
	fs.runLocked(func() { directory.seal.tree = tree })
	return tree
}

// hasSealedAttributes reports whether the attributes that n has are final.
func (fs *fileSystem) hasSealedAttributes(thread uint32, n *node) bool {
	var tree *sealed.Tree
	fs.runLocked(func() { tree = n.getAttributeTree() })
	return fs.confirmSeal(thread, tree)
}

// lookUpSealedEntry answers request if its directory is in a sealed tree. ENOENT then has an entry timeout, for sealFilter.
func (fs *fileSystem) lookUpSealedEntry(request entryRequest) (status fuse.Status, isAnswered bool) {
	tree := fs.findSealedTree(request.thread, request.parent)
	if tree == nil {
		return fuse.OK, false
	}
	ctx, cancel := fs.withCaller(request.thread)
	defer cancel()
	inode, index, err := tree.LookUp(ctx, request.parent.inode, request.name)
	if err != nil {
		if errors.Is(err, sealed.ErrEnded) {
			return fuse.OK, false
		}
		return fs.reportEntryError(request, "lookup", err), true
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if inode == nil {
		fs.setChildLocked(request.parent, request.name, nil)
		if !core.IsSnapshotsName(request.name) && !fs.needsSquashedLookupLocked(request.parent, nil) {
			request.out.SetEntryTimeout(tree.StartCaching(request.parent.id, request.name))
		}
		return fuse.ENOENT, true
	}
	entry, n := &fsclient.Entry{Link: request.getLink(), Inode: inode}, fs.nodesByKey[newNodeKey(inode)]
	if core.IsDirectory(inode) { // Without an index, the open of a file reads it again.
		entry = entry.WithIndex(index)
	}
	if n == nil || n.directory != nil || n.seal.tree != tree {
		n = fs.getOrAddNodeLocked(newNodeKey(inode), entry)
	}
	n.seal.tree = tree
	fs.fillEntryLocked(request, n)
	if (n.directory == nil || n.directory.getDisplacement() == nil) && !fs.needsSquashedLookupLocked(request.parent, n) {
		request.out.SetEntryTimeout(tree.StartCaching(request.parent.id, request.name))
		request.parent.directory.childrenCachedUntil = time.Now().Add(request.out.EntryTimeout())
	}
	return fuse.OK, true
}

// sealFilter precedes the handlers of the live namespace.
type sealFilter struct {
	fuse.RawFileSystem
	fs *fileSystem
}

func (f sealFilter) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	prepareOpen := f.fs.prepareSealedRead
	if getAccessMode(input.Flags) != accessRead {
		prepareOpen = f.fs.refuseSealedWrite
	}
	if status := prepareOpen(input.Pid, f.fs.getNode(input.NodeId)); !status.Ok() {
		return status
	}
	return f.RawFileSystem.Open(cancel, input, out)
}

func (f sealFilter) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) == fuse.FATTR_SIZE {
		if status := f.fs.refuseSealedWrite(input.Pid, f.fs.getNode(input.NodeId)); !status.Ok() {
			return status
		}
	}
	return f.RawFileSystem.SetAttr(cancel, input, out)
}

// Lookup gives the kernel a negative entry for a missing name that has an entry timeout.
func (f sealFilter) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	status := f.RawFileSystem.Lookup(cancel, header, name, out)
	if status == fuse.ENOENT && out.NodeId == 0 && out.EntryTimeout() > 0 {
		return fuse.OK
	}
	return status
}

// validateSealedOpen does for an open in tree what its LOOKUP would have done for the directories above the tree.
// It returns a Raft index at which the tree was current. While the mount holds delegations, it needs no barrier.
func (fs *fileSystem) validateSealedOpen(thread uint32, n *node, tree *sealed.Tree) (index uint64, status fuse.Status) {
	remaining, index := fs.delegations.GetLease()
	if remaining <= 0 {
		ctx, cancel := fs.withCaller(thread)
		defer cancel()
		var err error
		if _, index, err = fs.client.Meta().Query(ctx); err != nil {
			return 0, fs.reportError(thread, "open", n, err)
		}
	}
	var top *node
	fs.runLocked(func() { top = fs.nodesByKey[nodeKey{inode: tree.GetTop()}] })
	return index, fs.validateAncestors(thread, top)
}

// validateDirectoryOpen is validateDirectory that also returns the sealed tree of n, or nil.
func (fs *fileSystem) validateDirectoryOpen(thread uint32, n *node) (*sealed.Tree, fuse.Status) {
	tree := fs.findSealedTree(thread, n)
	if tree == nil {
		if remaining, _ := fs.delegations.GetLease(); remaining > 0 { // As for a delegated file, the renewal has passed the barrier.
			return nil, fs.validateAncestors(thread, n)
		}
		return nil, fs.validateDirectory(thread, n)
	}
	_, status := fs.validateSealedOpen(thread, n, tree)
	return tree, status
}

// refuseSealedWrite precedes every write open, whose save the owner would refuse only at the close.
func (fs *fileSystem) refuseSealedWrite(thread uint32, n *node) fuse.Status {
	if fs.accessor.IsMarked(thread) {
		return fuse.OK
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	err := fs.checkUnsealed(ctx, n)
	if err != nil {
		fs.runLocked(func() { fs.endRetryLocked(thread) })
	}
	return fs.reportError(thread, "open", n, err)
}

// prepareSealedRead precedes every read open. If n is sealed and has its chunks, that open then needs no barrier.
func (fs *fileSystem) prepareSealedRead(thread uint32, n *node) fuse.Status {
	var tree *sealed.Tree
	fs.runLocked(func() {
		if fs.retriesByThread[thread] == nil {
			tree = n.getAttributeTree()
		}
	})
	if tree == nil || fs.accessor.IsMarked(thread) || !fs.confirmSeal(thread, tree) {
		return fuse.OK
	}
	index, status := fs.validateSealedOpen(thread, n, tree)
	if !status.Ok() {
		return status
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if directory := n.parent; directory != nil && directory.seal.tree == tree { // A hard link may have led here from outside.
		var parent core.InodeID
		if directory.inode != tree.GetTop() {
			parent = core.InodeID(directory.attributes.GetParent())
		}
		tree.RecordOpen(directory.inode, parent, n.name, n.attributes)
	}
	revision := fs.client.Meta().GetSiteStateRevision()
	if n.entry.Index() == 0 || n.seal.siteStateRevision != revision || time.Since(n.seal.entryTime) > tree.GetCacheTimeout() || tree.GetRemainingDuration() <= 0 {
		n.entry, n.seal.siteStateRevision, n.seal.entryTime = n.entry.WithIndex(0), revision, time.Now()
		return fuse.OK
	}
	n.entry = n.entry.WithIndex(max(index, n.entry.Index()))
	fs.directoryLookups.addLookup(directoryLookup{thread: thread, nodeID: n.id, mayPrecedeOpen: true, time: time.Now()})
	return fuse.OK
}

// startListingCacheLocked returns the flags with which the kernel caches the listing of a directory of tree, and counts the handle.
// It returns zero if tree is nil, and while a handle from an earlier seal is open, which could mix the two listings.
func (fs *fileSystem) startListingCacheLocked(n *node, tree *sealed.Tree) uint32 {
	if tree == nil {
		return 0
	}
	if previous := n.seal.listedTree; previous != nil && previous != tree {
		if previous.HasHandles(n.id) {
			return 0
		}
		fs.seals.DropListing(n.id)
	}
	n.seal.listedTree = tree
	tree.CountHandle(n.id, 1)
	return fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
}

// takeHandlePage is takeNextPage that uses the listing of a sealed tree while its seal lasts.
func (fs *fileSystem) takeHandlePage(ctx context.Context, handle *directoryHandle) (page listingPage) {
	isSealed, err := handle.tree.ConfirmSeal(ctx)
	if page.err = err; isSealed {
		page.entries, page.hasMore, page.err = handle.tree.ListPage(ctx, handle.node.inode, handle.loader.afterName)
	}
	if !isSealed && err == nil || errors.Is(page.err, sealed.ErrEnded) {
		return fs.takeNextPage(ctx, handle.node.inode, &handle.loader)
	}
	handle.loader.afterName = page.getLastName(handle.loader.afterName)
	return page
}

// checkUnsealed refuses a change to n, or to its entries, that the owner would refuse later.
func (fs *fileSystem) checkUnsealed(ctx context.Context, n *node) error {
	var mayBeSealed bool
	fs.runLocked(func() {
		isHardLinked := n.directory == nil && n.attributes.GetLinkCount() > 1
		mayBeSealed = isHardLinked || n.hasSealedAncestor(func(state pb.SealState) bool { return state != pb.SealState_SEAL_STATE_NONE })
	})
	if !mayBeSealed {
		return nil
	}
	top, err := fs.client.Meta().FindSealedTree(ctx, n.inode)
	if top != nil {
		return errSealed
	} else if core.IsNotFound(err) {
		return nil
	}
	return err
}
