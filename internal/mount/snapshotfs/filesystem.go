// Package snapshotfs serves DIRECTORY/.snapshots and everything below it, and passes all other FUSE requests on.
//
// Nothing in a snapshot changes, so the kernel may cache its entries, attributes and pages. Only the names
// .snapshots and NAME are looked up on every path walk, which shows a creation or deletion at once.
// The kernel checks the permissions that the snapshot shows.
package snapshotfs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// The node IDs of this package have exactly this bit among their highest three.
	nodeIDBit    = 61
	cacheTimeout = time.Hour
)

// Mount is what the snapshots need of the rest of the mount.
type Mount interface {
	// FindDirectory returns the attributes of a directory of the present namespace, or nil.
	FindDirectory(nodeID uint64) *pb.Inode
	// CheckLookup makes the checks of any LOOKUP in such a directory. The caller has passed a barrier.
	CheckLookup(header *fuse.InHeader, name string) fuse.Status
	// FindSquashedUser returns the user as whom the mount treats a caller that the kernel treats as root, or nil.
	FindSquashedUser(header *fuse.InHeader) *core.Credentials
	// WithCaller returns a context that ends if thread is killed.
	WithCaller(thread uint32) (context.Context, context.CancelFunc)
	// ReportError returns the status for err, and records a failure of operation on a path below the present directory nodeID.
	ReportError(thread uint32, operation string, nodeID uint64, relativePath string, err error) fuse.Status
	// NewSession returns what serves the ioctl requests of an open directory.
	NewSession(directory Directory) Session
}

// Session serves the commands of one open directory.
type Session interface {
	Ioctl(interrupted <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status
	Close()
}

// FileSystem implements fuse.RawFileSystem.
type FileSystem struct {
	fuse.RawFileSystem // Serves the present namespace.

	client *fsclient.Client
	mount  Mount

	mutex            sync.Mutex // Guards the fields below and node.lookupCount. It is never held across I/O.
	lastID           uint64     // Of nodes and handles.
	nodes            map[uint64]*node
	nodesByKey       map[nodeKey]*node
	files            map[uint64]*fsclient.File
	directoryHandles map[uint64]*directoryHandle
}

// New returns present with snapshots.
func New(present fuse.RawFileSystem, client *fsclient.Client, mount Mount) *FileSystem {
	return &FileSystem{
		RawFileSystem: present, client: client, mount: mount, lastID: 1 << nodeIDBit,
		nodes: map[uint64]*node{}, nodesByKey: map[nodeKey]*node{}, files: map[uint64]*fsclient.File{}, directoryHandles: map[uint64]*directoryHandle{},
	}
}

func isSnapshotNode(nodeID uint64) bool { return nodeID>>nodeIDBit == 1 }

// findNode returns nil for a node of the present namespace.
func (fs *FileSystem) findNode(id uint64) *node {
	if !isSnapshotNode(id) {
		return nil
	}
	return getEntry(fs, fs.nodes, id)
}

func getEntry[Key comparable, Value any](fs *FileSystem, table map[Key]Value, key Key) Value {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return table[key]
}

// addHandle returns the new ID of handle in table.
func addHandle[Handle any](fs *FileSystem, table map[uint64]Handle, handle Handle) uint64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.lastID++
	table[fs.lastID] = handle
	return fs.lastID
}

func removeHandle[Handle any](fs *FileSystem, table map[uint64]Handle, id uint64) Handle {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	handle := table[id]
	delete(table, id)
	return handle
}

// runRequest calls serve with a context under which queries go to the snapshot of n.
func (fs *FileSystem) runRequest(thread uint32, operation string, n *node, serve func(context.Context) error) fuse.Status {
	ctx, cancel := fs.mount.WithCaller(thread)
	defer cancel()
	if err := serve(metaclient.WithSnapshot(ctx, n.snapshot)); err != nil {
		container := n.getContainer()
		return fs.mount.ReportError(thread, operation, container.parentID, n.getRelativePath(), err)
	}
	return fuse.OK
}

// isDenied repeats the kernel's permission checks for a squashed root, which passes them all. It
// also checks the ancestors in the snapshot, whose entries the kernel may have cached for another user.
func (fs *FileSystem) isDenied(header *fuse.InHeader, n *node, access uint32) bool {
	user := fs.mount.FindSquashedUser(header)
	for ; user != nil && n != nil; n, access = n.parent, searchAccess {
		if !user.HasAccess(n.inode, access) {
			return true
		}
	}
	return false
}
