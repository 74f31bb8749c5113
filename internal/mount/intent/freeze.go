package intent

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	freezePollInterval = 2 * time.Millisecond
	// A wait for a freeze ends if its intents have had their results for this long,
	// because the waiting thread may hold the lock that they need.
	lockedStallTimeout   = 250 * time.Millisecond
	unlockedStallTimeout = 10 * time.Second
)

// DirectoryNode is the node of a directory. Its methods require Options.Lock.
type DirectoryNode interface {
	Node
	// GetName returns the name by which the kernel last reached the directory.
	GetName() string
	// HasSubdirectory reports whether name is known to be a directory.
	HasSubdirectory(name string) bool
}

// Directory is this package's state of one DirectoryNode.
//
// Its freeze keeps the kernel from failing a call whose intent has committed. While a directory
// is the parent of an intent, this mount does not remove it, and the kernel keeps its permissions.
// If they change meanwhile, no intent starts, and other calls wait or are checked by the mount.
type Directory struct {
	node               DirectoryNode
	lockedRequestCount atomic.Uint64 // Of changes of its names.

	intents      map[*Intent]struct{}
	permissions  *pb.Inode // From when the first of intents started.
	removalCount int       // Calls in progress that remove or replace the directory.
	outdatedTime time.Time // When the kernel last got permissions that had changed.
}

// NewDirectory returns the state of a new node.
func NewDirectory(n DirectoryNode) *Directory { return &Directory{node: n} }

func (d *Directory) isFrozen() bool { return d != nil && len(d.intents) > 0 }

// IsFrozen reports whether d, which may be nil, is the parent of an intent.
func (t *Table) IsFrozen(d *Directory) (isFrozen bool) {
	if d != nil {
		t.runLocked(func() { isFrozen = d.isFrozen() })
	}
	return isFrozen
}

// GetFrozenPermissionsLocked returns the permissions that the kernel must keep, or nil. d may be nil.
func (d *Directory) GetFrozenPermissionsLocked() *pb.Inode {
	if !d.isFrozen() {
		return nil
	}
	return d.permissions
}

// FillFrozenPermissionsLocked overwrites the permissions in out, and reports true, if d is frozen. The kernel must then not cache out. d may be nil.
func (d *Directory) FillFrozenPermissionsLocked(out *fuse.Attr) bool {
	if !d.isFrozen() {
		return false
	}
	out.Mode, out.Uid, out.Gid = syscall.S_IFDIR|d.permissions.GetMode(), d.permissions.GetUid(), d.permissions.GetGid()
	if d.hasOutdatedFreeze() {
		d.outdatedTime = time.Now()
		d.cancelWalkingIntents()
	}
	return true
}

func (t *Table) freezeDirectoryLocked(d *Directory, pending *Intent) {
	if !d.isFrozen() {
		d.intents, d.permissions = map[*Intent]struct{}{}, d.node.GetAttributes()
		t.options.Nodes.InvalidateAttributes(d.node.GetID())
	}
	d.intents[pending] = struct{}{}
}

func (d *Directory) hasOutdatedFreeze() bool {
	return d.isFrozen() && !core.HaveEqualPermissions(d.permissions, d.node.GetAttributes())
}

// canFreeze reports whether the kernel will again let credentials change a name in d. child, which may be nil, has that name.
func (d *Directory) canFreeze(credentials core.Credentials, child Node) bool {
	attributes := d.node.GetAttributes()
	dependsOnChild := child != nil && attributes.GetMode()&syscall.S_ISVTX != 0 && !credentials.IsOwner(attributes)
	return d.removalCount == 0 && !d.hasOutdatedFreeze() && !dependsOnChild && credentials.HasAccess(attributes, unix.W_OK|unix.X_OK)
}

func (d *Directory) cancelWalkingIntents() {
	for pending := range d.intents {
		if pending.state == intentWalking {
			pending.cancel()
		}
	}
}

// isStalled reports whether every intent has had its result for timeout.
func (d *Directory) isStalled(timeout time.Duration) bool {
	for pending := range d.intents {
		if pending.state != intentCommitted || time.Since(pending.commitTime) < timeout {
			return false
		}
	}
	return true
}

// countRemoval records the start or the end of a call that removes d, which may be nil.
func (d *Directory) countRemoval(difference int) {
	if d != nil {
		d.removalCount += difference
		d.cancelWalkingIntents()
	}
}

// waitUntilUnfrozen waits while d, which may be nil, has intents and admits no new ones.
func (t *Table) waitUntilUnfrozen(thread uint32, d *Directory, stallTimeout time.Duration) fuse.Status {
	ctx, cancel := t.options.Callers.WithCaller(thread)
	defer cancel()
	for {
		var mustWait bool
		t.runLocked(func() {
			if d.hasOutdatedFreeze() || d.isFrozen() && d.removalCount > 0 {
				d.cancelWalkingIntents()
				mustWait = !d.isStalled(stallTimeout)
			}
		})
		if !mustWait {
			return fuse.OK
		}
		if core.Sleep(ctx, freezePollInterval) != nil {
			return fuse.EINTR
		}
	}
}

// AnswerFrozenCheck completes a GETATTR of d that belongs to no intent. A walk
// need not wait for new permissions if at most it loses write permission: see allowsChange.
func (t *Table) AnswerFrozenCheck(caller fuse.Caller, d *Directory, fillReplyLocked func()) (status fuse.Status) {
	t.options.Lock.Lock()
	defer t.options.Lock.Unlock()
	if d.hasOutdatedFreeze() {
		frozen, current := d.permissions, d.node.GetAttributes()
		t.options.Lock.Unlock()
		credentials := permission.ReadCredentials(caller)
		switch kind := proc.ReadCallKind(caller.Pid); {
		case kind == proc.CallStat:
			status = t.waitUntilUnfrozen(caller.Pid, d, unlockedStallTimeout)
		case kind != proc.CallWalk || !credentials.HasAccess(frozen, unix.R_OK|unix.W_OK|unix.X_OK) || !credentials.HasAccess(current, unix.R_OK|unix.X_OK):
			status = t.waitUntilUnfrozen(caller.Pid, d, lockedStallTimeout)
			if t.IsFrozen(d) && kind == proc.CallWalk && !credentials.HasAccess(current, unix.X_OK) {
				status = fuse.EACCES
			}
		}
		t.options.Lock.Lock()
	}
	fillReplyLocked()
	return status
}

// allowsChange checks write permission on each parent that the kernel may have checked against outdated permissions.
func (t *Table) allowsChange(change Change) bool {
	for _, changed := range change.Names {
		t.options.Lock.Lock()
		current, mayBeOutdated := changed.Parent.node.GetAttributes(), time.Since(changed.Parent.outdatedTime) < t.options.MaxRequestDelay
		t.options.Lock.Unlock()
		if mayBeOutdated && !permission.ReadCredentials(change.Caller).HasAccess(current, unix.W_OK|unix.X_OK) {
			return false
		}
	}
	return true
}
