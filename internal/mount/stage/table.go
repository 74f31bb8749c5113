// Package stage serves the trees of `shotfs stage`, which are private to one mount until their commit.
//
// A tree has its names and attributes in memory, and each file's bytes in a backing file on the local disk. Only this kernel
// changes it, so the kernel may cache everything and, with passthrough, read and write the backing files itself.
// Closed files upload in the background. The commit freezes the tree, fills an fsclient.StagedTree and publishes that.
//
// A router takes the requests for these nodes before the rest of the mount sees them. Once a tree has ended they fail
// with ESTALE, on which the kernel walks the path again.
//
// Lock order: node.contentMutex, then Tree.mutex, which guards all other mutable fields of a tree and its nodes.
// That is held across calls on a backing file, but not across reads, writes or the network.
package stage

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// stagedIDBit is set in the IDs of this package's nodes.
	stagedIDBit = 1 << 62
	// maxEntryCount limits the names in all trees of a mount, which take about 1 KB of memory each.
	maxEntryCount = 2_000_000
)

// Mount is what staged trees need of the rest of the file system. Its node IDs are not those of this package.
type Mount interface {
	GetInode(nodeID uint64) core.InodeID
	// PrepareLinkSource saves the open writes of a file that caller links into a tree, and describes it.
	PrepareLinkSource(caller fuse.Caller, nodeID uint64) (inode *pb.Inode, path string, err error)
	// SquashCaller makes a request of root that of an unprivileged user, if the certificate requires that, and reports whether it did.
	SquashCaller(header *fuse.InHeader) bool
	GetCredentials(caller fuse.Caller) core.Credentials
	// WithCaller returns a context that ends if thread is killed.
	WithCaller(thread uint32) (context.Context, context.CancelFunc)
}

// Table has the staged trees of a mount. It is safe for concurrent use.
type Table struct {
	client    *fsclient.Client
	mount     Mount
	server    *fuse.Server // Set by router.Init.
	directory string       // Has a directory of backing files for each tree.

	rootsMutex sync.Mutex // Serializes the replacements of roots.
	// roots is never modified, because every lookup of the mount reads it.
	roots      atomic.Pointer[map[string][]*Tree]
	nodes      sync.Map // Of the *node that the kernel knows, by ID.
	handles    sync.Map // Of *handle, by ID.
	lastID     atomic.Uint64
	entryCount atomic.Int64
}

// NewTable removes the backing files that an earlier process has left in cacheDirectory, which client has locked.
func NewTable(client *fsclient.Client, mount Mount, cacheDirectory string) (*Table, error) {
	t := &Table{client: client, mount: mount, directory: os.TempDir()}
	t.roots.Store(&map[string][]*Tree{})
	if cacheDirectory == "" {
		return t, nil
	}
	t.directory = filepath.Join(cacheDirectory, "staged-trees")
	return t, os.RemoveAll(t.directory)
}

func (t *Table) allocateID() uint64 { return t.lastID.Add(1) | stagedIDBit }

// findTree returns the tree called name in the mount's directory parentID, or nil.
func (t *Table) findTree(parentID uint64, name string) *Tree {
	for _, tree := range (*t.roots.Load())[name] {
		if tree.link.Parent == t.mount.GetInode(parentID) {
			return tree
		}
	}
	return nil
}

// ListRoots returns an entry for each tree in directory.
func (t *Table) ListRoots(directory core.InodeID) (entries []*pb.DirectoryEntry) {
	for name, trees := range *t.roots.Load() {
		for _, tree := range trees {
			if tree.link.Parent == directory {
				entries = append(entries, &pb.DirectoryEntry{Name: []byte(name), Inode: &pb.Inode{Id: uint64(tree.root.inode), Type: pb.FileType_FILE_TYPE_DIRECTORY}})
			}
		}
	}
	return entries
}

// setVisible adds or removes the name of tree. It reports false if another tree has that name.
func (t *Table) setVisible(tree *Tree, isVisible bool) bool {
	t.rootsMutex.Lock()
	defer t.rootsMutex.Unlock()
	roots, name := maps.Clone(*t.roots.Load()), tree.link.Name
	roots[name] = slices.DeleteFunc(slices.Clone(roots[name]), func(other *Tree) bool { return other == tree })
	if slices.ContainsFunc(roots[name], func(other *Tree) bool { return other.link == tree.link }) {
		return false
	}
	if isVisible {
		roots[name] = append(roots[name], tree)
	} else if len(roots[name]) == 0 {
		delete(roots, name)
	}
	t.roots.Store(&roots)
	return true
}

// getNode returns nil for a node of the rest of the mount.
func (t *Table) getNode(id uint64) *node {
	if id&stagedIDBit == 0 {
		return nil
	}
	found, _ := t.nodes.Load(id)
	n, _ := found.(*node)
	return n
}

func (t *Table) getHandle(id uint64) *handle {
	found, _ := t.handles.Load(id)
	return found.(*handle)
}
