package mount

import (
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
	pinPollInterval = 2 * time.Millisecond
	// A wait for a pin ends if its intents have had their results for this long,
	// because the waiting thread may hold the lock that they need.
	lockedStallTimeout   = 250 * time.Millisecond
	unlockedStallTimeout = 10 * time.Second
)

// directoryPin keeps the kernel from failing a call whose intent has committed. While a directory
// is the parent of an intent, this mount does not remove it, and the kernel keeps its permissions.
// If they change meanwhile, no intent starts, and other calls wait or are checked by the mount.
type directoryPin struct {
	intents      map[*nameIntent]struct{}
	permissions  *pb.Inode // From when the first of intents started.
	removalCount int       // Calls in progress that remove or replace the directory.
	outdatedTime time.Time // When the kernel last got permissions that had changed.
}

func (n *node) isPinned() bool {
	return n != nil && n.directory != nil && len(n.directory.pin.intents) > 0
}

func (fs *fileSystem) isPinned(n *node) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return n.isPinned()
}

func (n *node) hasOutdatedPin() bool {
	return n.isPinned() && !core.HaveEqualPermissions(n.directory.pin.permissions, n.attributes)
}

// getFixedPermissions returns nil unless n is a pinned directory or a placeholder.
func (n *node) getFixedPermissions() *pb.Inode {
	switch {
	case n.isPinned():
		return n.directory.pin.permissions
	case n.original != nil:
		return n.attributes
	}
	return nil
}

// canPin reports whether the kernel will again let credentials change a name in n. child, which may be nil, has that name.
func (n *node) canPin(credentials core.Credentials, child *node) bool {
	dependsOnChild := child != nil && n.attributes.GetMode()&syscall.S_ISVTX != 0 && !credentials.IsOwner(n.attributes)
	return n.directory.pin.removalCount == 0 && !n.hasOutdatedPin() && !dependsOnChild && credentials.HasAccess(n.attributes, unix.W_OK|unix.X_OK)
}

func (fs *fileSystem) pinDirectoryLocked(n *node, pending *nameIntent) {
	pin := &n.directory.pin
	if !n.isPinned() {
		pin.intents, pin.permissions = map[*nameIntent]struct{}{}, n.attributes
		fs.invalidateAttributes(n)
	}
	pin.intents[pending] = struct{}{}
}

// fillPinnedPermissions overwrites the permissions in out, which describes the pinned directory n.
func (n *node) fillPinnedPermissions(out *fuse.Attr) {
	pin := &n.directory.pin
	out.Mode, out.Uid, out.Gid = syscall.S_IFDIR|pin.permissions.GetMode(), pin.permissions.GetUid(), pin.permissions.GetGid()
	if n.hasOutdatedPin() {
		pin.outdatedTime = time.Now()
		pin.cancelWalkingIntents()
	}
}

func (p *directoryPin) cancelWalkingIntents() {
	for pending := range p.intents {
		if pending.state == intentWalking {
			pending.cancel()
		}
	}
}

// isStalled reports whether every intent has had its result for timeout.
func (p *directoryPin) isStalled(timeout time.Duration) bool {
	for pending := range p.intents {
		if pending.state != intentCommitted || time.Since(pending.commitTime) < timeout {
			return false
		}
	}
	return true
}

// countRemoval records the start or the end of a call that removes n, which may be nil.
func (n *node) countRemoval(difference int) {
	if n != nil {
		n.directory.pin.removalCount += difference
		n.directory.pin.cancelWalkingIntents()
	}
}

// waitUntilUnpinned waits while n, which may be nil, has intents and admits no new ones.
func (fs *fileSystem) waitUntilUnpinned(thread uint32, n *node, stallTimeout time.Duration) fuse.Status {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	for {
		var mustWait bool
		fs.runLocked(func() {
			if n.hasOutdatedPin() || n.isPinned() && n.directory.pin.removalCount > 0 {
				n.directory.pin.cancelWalkingIntents()
				mustWait = !n.directory.pin.isStalled(stallTimeout)
			}
		})
		if !mustWait {
			return fuse.OK
		}
		if core.Sleep(ctx, pinPollInterval) != nil {
			return fuse.EINTR
		}
	}
}

// answerPinnedCheck completes a GETATTR of n that belongs to no intent. A walk
// need not wait for new permissions if at most it loses write permission: see allowsChange.
func (fs *fileSystem) answerPinnedCheck(caller fuse.Caller, n *node, out *fuse.AttrOut) (status fuse.Status) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if n.hasOutdatedPin() {
		pinned, current := n.directory.pin.permissions, n.attributes
		fs.mutex.Unlock()
		credentials := permission.ReadCredentials(caller)
		switch kind := proc.ReadCallKind(caller.Pid); {
		case kind == proc.CallStat:
			status = fs.waitUntilUnpinned(caller.Pid, n, unlockedStallTimeout)
		case kind != proc.CallWalk || !credentials.HasAccess(pinned, unix.R_OK|unix.W_OK|unix.X_OK) || !credentials.HasAccess(current, unix.R_OK|unix.X_OK):
			status = fs.waitUntilUnpinned(caller.Pid, n, lockedStallTimeout)
			if fs.isPinned(n) && kind == proc.CallWalk && !credentials.HasAccess(current, unix.X_OK) {
				status = fuse.EACCES
			}
		}
		fs.mutex.Lock()
	}
	out.SetTimeout(fs.fillAttributesLocked(n, &out.Attr))
	return status
}

// allowsChange checks write permission on each parent that the kernel may have checked against outdated permissions.
func (fs *fileSystem) allowsChange(change nameChange) bool {
	for _, changed := range change.names {
		fs.mutex.Lock()
		current, mayBeOutdated := changed.parent.attributes, time.Since(changed.parent.directory.pin.outdatedTime) < displacementDuration
		fs.mutex.Unlock()
		if mayBeOutdated && !permission.ReadCredentials(change.caller).HasAccess(current, unix.W_OK|unix.X_OK) {
			return false
		}
	}
	return true
}
