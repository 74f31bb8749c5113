package mount

import (
	"iter"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// node is one inode of the kernel.
type node struct {
	id        uint64
	inode     core.InodeID                    // The st_ino, which all nodes of a file share.
	directory *directoryState                 // Nil unless the node is a directory.
	original  *node                           // Nil unless the node is a placeholder.
	openMutex sync.Mutex                      // Serializes opens. Taken before fileSystem.mutex.
	pages     atomic.Pointer[pagecache.Pages] // See getPages.

	mirrorState mirrorState
	seal        sealState

	pendingEvents   uint32 // See notifyFileWatches.
	isRaisingEvents bool

	lookupCount uint64
	lastUse     uint64 // A value of fileSystem.useCount.
	keys        []nodeKey
	// parent and name are the link by which the kernel last reached the node.
	// parent is nil for the root, and for a directory that has lost that link.
	parent *node
	name   string

	entry          *fsclient.Entry // The content that the kernel caches, unless open has a draft.
	attributes     *pb.Inode       // The latest known. Its version may be newer than that of entry.
	attributesTime time.Time
	// kernelModifyTime is the modification time that a regular file shows while it has no draft.
	kernelModifyTime int64

	open  *openFile     // Nil unless the node is an open regular file.
	fsync *runningFsync // Nil unless one is in progress.
	// diverged means that the kernel's size or pages are not those of entry, so
	// the node cannot be opened again once it is closed.
	diverged bool
	// awaitsTruncation means that the node was made for an open with O_TRUNC, and reports size zero.
	awaitsTruncation bool
}

// nodeKey is the identity under which lookups share a node.
type nodeKey struct {
	inode                  core.InodeID
	versionID              uint64
	modifyTime, changeTime int64
	draftID                uint64
	// forWriting marks the node on which concurrent write opens of a version
	// meet, before it has a draftID.
	forWriting bool
}

func newNodeKey(inode *pb.Inode) nodeKey {
	key := nodeKey{inode: core.InodeID(inode.GetId())}
	if inode.GetType() == pb.FileType_FILE_TYPE_REGULAR {
		key.versionID, key.modifyTime, key.changeTime = inode.GetVersion().GetId(), inode.GetModifyTime(), inode.GetChangeTime()
	}
	return key
}

func (fs *fileSystem) getNode(id uint64) *node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.nodes[id]
}

// addNodeLocked returns a new node that no key refers to.
func (fs *fileSystem) addNodeLocked(entry *fsclient.Entry) *node {
	n := &node{
		id:               fs.allocateIDLocked(),
		inode:            core.InodeID(entry.Inode.GetId()),
		entry:            entry,
		kernelModifyTime: entry.Inode.GetModifyTime(),
	}
	n.setAttributes(entry.Inode)
	fs.markUsedLocked(n)
	if core.IsDirectory(entry.Inode) {
		// A change reported before the node existed may be newer than entry.
		n.directory = &directoryState{children: map[string]*node{}, intents: intent.NewDirectory((*intentNode)(n)), changedEpoch: fs.directoryEpoch.Load()}
	}
	fs.nodes[n.id], fs.nodesByInode[n.inode] = n, append(fs.nodesByInode[n.inode], n)
	nodeCount.Inc()
	return n
}

// getOrAddNodeLocked returns the node with the given key, updated from entry.
func (fs *fileSystem) getOrAddNodeLocked(key nodeKey, entry *fsclient.Entry) *node {
	n := fs.nodesByKey[key]
	if n == nil {
		n = fs.addNodeLocked(entry)
		fs.addKeyLocked(n, key)
	}
	n.entry = entry
	fs.storeEntryIfNewerLocked(n, entry)
	return n
}

func (fs *fileSystem) addKeyLocked(n *node, key nodeKey) {
	n.keys = append(n.keys, key)
	fs.nodesByKey[key] = n
}

// removeKeysLocked hides n from later lookups.
func (fs *fileSystem) removeKeysLocked(n *node) {
	for _, key := range n.keys {
		if fs.nodesByKey[key] == n {
			delete(fs.nodesByKey, key)
		}
	}
	n.keys = nil
}

func (fs *fileSystem) Forget(id, lookupCount uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.forgetNodeLocked(id, lookupCount)
}

func (fs *fileSystem) forgetNodeLocked(id, lookupCount uint64) {
	n := fs.nodes[id]
	if n == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	n.lookupCount -= lookupCount
	if n.lookupCount > 0 {
		return
	}
	if n.parent != nil && n.parent.directory.children[n.name] == n {
		delete(n.parent.directory.children, n.name)
	}
	fs.removeKeysLocked(n)
	fs.removeGrantKeysLocked(n)
	delete(fs.nodes, id)
	fs.nodesByInode[n.inode] = slices.DeleteFunc(fs.nodesByInode[n.inode], func(other *node) bool { return other == n })
	if len(fs.nodesByInode[n.inode]) == 0 {
		delete(fs.nodesByInode, n.inode)
	}
	nodeCount.Dec()
}

func (n *node) setAttributes(inode *pb.Inode) {
	n.attributes, n.attributesTime = inode, time.Now()
	n.setAttributeGrants(attributeGrants{})
}

// setAttributeGrants follows setAttributes, with the grants from before those attributes were read.
func (n *node) setAttributeGrants(grants attributeGrants) {
	if n.directory != nil {
		n.directory.attributeGrants = grants
	}
}

func (n *node) expireAttributes() { n.attributesTime = time.Time{} }

// getDraft returns the node's open file if that was opened for writing, or else nil.
func (n *node) getDraft() *openFile {
	if n.open == nil || !n.open.isDraft {
		return nil
	}
	return n.open
}

func (n *node) getChildLink(name string) fsclient.Link {
	return fsclient.Link{Parent: n.inode, Name: name}
}

// walkToRoot yields n and its ancestors. The depth limit ends the cycle that
// outdated links can form after directories were moved at another mount.
func (n *node) walkToRoot() iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for ancestor, depth := n, 0; ancestor != nil && depth <= core.MaxDirectoryDepth && yield(ancestor); depth++ {
			ancestor = ancestor.parent
		}
	}
}

// getPath returns the namespace path by which the kernel last reached n.
// It needs no server, so it also works during an outage.
func (n *node) getPath() string {
	var result string
	for ancestor := range n.walkToRoot() {
		result = path.Join(ancestor.name, result)
	}
	return result
}

func (fs *fileSystem) getPath(n *node) string {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return n.getPath()
}

// getVerifiedPathLocked returns the path of name in directory as of the last barrier, or "" if a link may be outdated.
func (fs *fileSystem) getVerifiedPathLocked(directory *node, name string) string {
	for ancestor := range directory.walkToRoot() {
		if ancestor.id == fuse.FUSE_ROOT_ID && ancestor.name == "/" { // Nothing verifies the path of a subtree.
			return path.Join(directory.getPath(), name)
		}
		if fs.needsVerificationLocked(ancestor) {
			break
		}
	}
	return ""
}

// addPlaceholderLocked returns a node with the attributes of n that no other lookup finds.
// Whatever the kernel does to its inode, such as reducing its link count, leaves that of n as it is.
func (fs *fileSystem) addPlaceholderLocked(n *node) *node {
	placeholder := fs.addNodeLocked(&fsclient.Entry{Link: n.entry.Link, Inode: n.getAttributes()})
	placeholder.original = n
	return placeholder
}

func (fs *fileSystem) getTarget(n *node) proc.Target {
	return proc.Target{FileID: proc.FileID{Device: fs.device, Inode: uint64(n.inode)}, NodeID: n.id}
}
