// Package mount serves the namespace through FUSE. Package fsclient buffers,
// commits, caches and locks; this package makes the kernel's caches and request
// order keep the same promises.
//
// The kernel keeps one page cache and one size per node ID. So there is
// one node for each version of a file, and another for each draft, which is a file
// that is open for writing. The kernel never caches the entry of a file: every path
// walk ends in a LOOKUP, which passes the read barrier or holds a delegation, and
// selects the node.
//
// This package has the node table, the handles and the request handlers. These jobs have packages of their own, which
// do not import each other, and reach this one through the interfaces that a file JOB_adapter.go implements:
//
//   - control serves the commands that arrive by ioctl.
//   - task attributes failures to the runs of `shotfs exec`.
//   - intent waits for the WAN without the kernel's directory lock.
//   - lastclose decides whether a close saves.
//   - pagecache keeps the kernel's pages and size of a file correct.
//   - sealed lets the kernel cache sealed trees, the only place where it does cache the entries of files.
//   - snapshotfs serves the directories .snapshots.
//   - stage serves the private trees of `shotfs stage`, whose requests this package never sees.
//
// intent and lastclose share fileSystem.mutex. A control session's mutex comes before it, and the other mutexes
// of those packages are never held while it is taken.
package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/control"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/lastclose"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/mount/sealed"
	"github.com/tallowmere/shotfs/internal/mount/selfaccess"
	"github.com/tallowmere/shotfs/internal/mount/snapshotfs"
	"github.com/tallowmere/shotfs/internal/mount/stage"
	"github.com/tallowmere/shotfs/internal/mount/task"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const statusStale = fuse.Status(syscall.ESTALE)

// fileSystem implements fuse.RawFileSystem.
type fileSystem struct {
	fuse.RawFileSystem // Answers ENOSYS.

	// ctx never ends, so that a signal never aborts a commit. See withCaller.
	ctx         context.Context
	endpoint    *transport.Endpoint
	client      *fsclient.Client
	delegations *delegation.Holder
	entries     *fsclient.EntryCache
	server      *fuse.Server
	mountPoint  string
	device      uint64 // The st_dev of the mount.
	readOnly    bool
	capacity    capacityCache

	// The jobs that have packages of their own. serveRequests sets them before the first request.
	accessor  *selfaccess.Accessor
	control   *control.Server
	inspector *lastclose.Inspector
	intents   *intent.Table
	seals     *sealed.Table
	stages    *stage.Table
	tasks     *task.Table
	denials   *task.DenialDetector
	snapshots *snapshotfs.FileSystem

	allowsUninspectedWriters bool
	runCommand               func(context.Context, *control.Command) int
	disabledFeatures         kernelFeatures
	movedDirectoriesByThread sync.Map // Of *entryMove.
	scanner                  proc.Scanner

	// directoryEpoch counts the barriers that reported changed directories.
	directoryEpoch atomic.Uint64
	// crossDirectoryRenameCount counts the RENAME requests in progress that hold the kernel's rename mutex.
	crossDirectoryRenameCount atomic.Int32
	// handleChanged is broadcast when a handle is released, locks or unlocks.
	handleChanged core.Signal

	// mutex guards the fields below and the mutable fields of all that they
	// refer to. It is never held across I/O. Methods named ...Locked require it.
	mutex                 sync.Mutex
	lastID                uint64 // Of nodes and handles. IDs are never reused.
	useCount              uint64 // See markUsedLocked.
	nodes                 map[uint64]*node
	nodesByInode          map[core.InodeID][]*node
	nodesByKey            map[nodeKey]*node
	directoriesByGrantKey map[delegation.Key]*node
	directoryLookups      directoryLookupTable
	walks                 walkTable
	drafts                map[*openFile]struct{}
	writersByInode        map[core.InodeID]lastclose.InodeWriters
	fileHandles           map[uint64]*fileHandle
	directoryHandles      map[uint64]*directoryHandle
	retriesByThread       map[uint32]*retry
	unlockCounts          map[core.InodeID]int // RELEASE requests that are giving up locks.
	allDirectoriesEpoch   uint64               // The last epoch at which any directory may have changed.
	stallCheckTime        time.Time
}

func newFileSystem(ctx context.Context, endpoint *transport.Endpoint) *fileSystem {
	return &fileSystem{
		RawFileSystem:         fuse.NewDefaultRawFileSystem(),
		ctx:                   ctx,
		endpoint:              endpoint,
		readOnly:              endpoint.Identity().ReadOnly,
		nodes:                 map[uint64]*node{},
		nodesByInode:          map[core.InodeID][]*node{},
		nodesByKey:            map[nodeKey]*node{},
		delegations:           delegation.NewHolder(),
		directoriesByGrantKey: map[delegation.Key]*node{},
		drafts:                map[*openFile]struct{}{},
		writersByInode:        map[core.InodeID]lastclose.InodeWriters{},
		fileHandles:           map[uint64]*fileHandle{},
		directoryHandles:      map[uint64]*directoryHandle{},
		retriesByThread:       map[uint32]*retry{},
		unlockCounts:          map[core.InodeID]int{},
	}
}

func (fs *fileSystem) Init(server *fuse.Server) { fs.server = server }

func (fs *fileSystem) allocateIDLocked() uint64 {
	fs.lastID++
	return fs.lastID
}

// runLocked calls action with the mutex held.
func (fs *fileSystem) runLocked(action func()) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	action()
}

// waitForHandles evaluates condition with the mutex held, after each change of a
// handle, until it is true or ctx ends.
func (fs *fileSystem) waitForHandles(ctx context.Context, condition func() bool) error {
	return fs.handleChanged.WaitUntil(ctx, func() bool {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		return condition()
	})
}

// invalidateAttributes makes the kernel forget the attributes and ACLs of n. It
// takes no kernel lock, so any handler may call it.
func (fs *fileSystem) invalidateAttributes(n *node) { fs.server.InodeNotify(n.id, -1, 0) }
