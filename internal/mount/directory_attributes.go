package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
)

// Programs such as Python list a directory again only if its modification time has changed. So the
// kernel caches a directory's attributes only under delegations. Without them it sends a GETATTR for
// each stat, and the same request for each permission check of a path walk. Only a stat needs a barrier:
// the request that follows a permission check passes one, and validates its ancestors.

// attributeGrants cover the attributes that a later read returns. Each may be nil.
type attributeGrants struct{ name, inode, entries *delegation.Grant }

// directoryLookup is a thread's latest LOOKUP that passed a barrier and found a directory.
type directoryLookup struct {
	thread uint32
	nodeID uint64
	kind   proc.CallKind
	time   time.Time
	// mayPrecedeOpen is set instead if it found a regular file for a call that may open it.
	mayPrecedeOpen bool
}

// directoryLookupTable is indexed by thread. A collision costs a barrier.
type directoryLookupTable [256]directoryLookup

func (t *directoryLookupTable) addLookup(lookup directoryLookup) {
	t[int(lookup.thread)%len(t)] = lookup
}

// takeLookup returns the kind of the call in which thread has just looked n up. If the kernel
// has cached the attributes since, that call may have ended without a GETATTR.
func (t *directoryLookupTable) takeLookup(thread uint32, n *node) proc.CallKind {
	lookup := &t[int(thread)%len(t)]
	if lookup.thread != thread || lookup.nodeID != n.id || time.Since(lookup.time) > cacheTimeout || n.directory.attributesCachedUntil.After(lookup.time) {
		return proc.CallUnknown
	}
	lookup.nodeID = 0
	return lookup.kind
}

// acquireAttributeGrantsLocked precedes a read of the attributes of n. Every new frame would recall the entries of a busy directory.
func (fs *fileSystem) acquireAttributeGrantsLocked(n *node) (grants attributeGrants) {
	if n.directory == nil {
		return grants
	}
	acquireGrant := func(key delegation.Key) *delegation.Grant {
		fs.directoriesByGrantKey[key] = n
		return fs.delegations.AcquireGrant(key)
	}
	grants.inode = acquireGrant(delegation.MakeInodeKey(n.inode))
	if n.parent != nil {
		grants.name = acquireGrant(fs.updateNameKeyLocked(n))
	}
	if fsclient.IsIdle(n.attributes) {
		grants.entries = acquireGrant(delegation.MakeEntriesKey(n.inode))
	}
	return grants
}

// getCurrentDurationLocked returns how long the known attributes of directory n cannot change without a recall.
// They also expire, because a leader of cluster version 2 does not recall a directory's entries.
func (fs *fileSystem) getCurrentDurationLocked(n *node) time.Duration {
	remaining, grants := fs.delegations.GetRemainingDuration(), n.directory.attributeGrants
	if !grants.inode.IsValid() || !grants.entries.IsValid() || n.id != fuse.FUSE_ROOT_ID && !grants.name.IsValid() || fs.needsVerificationLocked(n) {
		return 0
	}
	return min(remaining, cacheTimeout-min(cacheTimeout, time.Since(n.attributesTime)))
}

// startAttributeCachingLocked returns how long the kernel may cache the attributes of directory n.
func (fs *fileSystem) startAttributeCachingLocked(n *node) time.Duration {
	duration := fs.getCurrentDurationLocked(n)
	if duration <= kernelTimeoutMargin || n.directory.probeCount > 0 || time.Now().Before(n.directory.blockedUntil) {
		return 0
	}
	n.directory.attributesCachedUntil = time.Now().Add(duration)
	return duration - kernelTimeoutMargin
}

// refreshForGetAttr refreshes the attributes of n if the GETATTR of caller needs newer ones.
func (fs *fileSystem) refreshForGetAttr(caller fuse.Caller, n *node) error {
	if n.directory == nil {
		_, err := fs.refreshAttributes(caller.Pid, n, cacheTimeout)
		return err
	}
	request := walkRequest{directory: n}
	current := fs.findWalk(caller.Pid, request)
	if fs.hasSealedAttributes(caller.Pid, n) {
		return nil
	}
	if isCurrent, err := fs.intents.LookUpEarly(caller, n.directory.intents, earlyResolver{fs, n}); isCurrent || err != nil {
		return err
	}
	if !fs.needsBarrier(caller, n) || fs.takeStep(current, request) != nil {
		return nil
	}
	started, err := fs.startWalk(caller.Pid, request)
	if started == nil && err == nil {
		_, err = fs.refreshAttributes(caller.Pid, n, 0)
	}
	return err
}

func (fs *fileSystem) needsBarrier(caller fuse.Caller, directory *node) bool {
	fs.mutex.Lock()
	lookupKind, isCurrent := fs.directoryLookups.takeLookup(caller.Pid, directory), fs.getCurrentDurationLocked(directory) > 0
	inode, grant, mayHaveChanged := directory.attributes, directory.directory.attributeGrants.inode, fs.needsVerificationLocked(directory)
	isExpired := time.Since(directory.attributesTime) >= cacheTimeout
	fs.mutex.Unlock()
	switch {
	case isExpired:
		return true
	case isCurrent || lookupKind == proc.CallStat: // A stat that has looked a directory up always asks for its attributes next.
		return false
	case mayHaveChanged || fs.classifyCall(caller.Pid, directory) != proc.CallWalk:
		return true
	case lookupKind == proc.CallWalk:
		return false
	case hasDotDotPath(caller.Pid): // The next request names the parent, and does not validate directory.
		return true
	case fs.delegations.GetRemainingDuration() > 0: // The next request may pass no barrier.
		return !grant.IsValid()
	}
	// No request follows a refusal.
	credentials := core.Credentials{UID: caller.Uid, GIDs: []uint32{caller.Gid}}
	if !credentials.IsOwner(inode) {
		credentials.GIDs = append(credentials.GIDs, proc.ReadGroups(caller.Pid)...)
	}
	return !credentials.HasAccess(inode, unix.R_OK|unix.X_OK)
}
