package mount

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
)

const (
	// cacheTimeout is how long the kernel keeps attributes.
	cacheTimeout = time.Second
	// displacementDuration is how long a request may take from a cached entry to its handler.
	displacementDuration = 2 * time.Second
	// uncachedDuration is how long a directory's entries are not cached after one was
	// recalled or replaced. It keeps repeated swaps from blocking walks, or failing one twice.
	uncachedDuration = time.Minute
)

// directoryState tracks whether the kernel's entry of a directory is still true.
//
// The kernel counts an entry's timeout from when it gets the reply, so a pause can
// make the entry outlive its delegation. A request may then arrive for a directory
// that its path no longer names. So each request verifies those of its ancestors
// that a barrier reported as changed.
type directoryState struct {
	children      map[string]*node // Subdirectories only.
	handleCount   int
	intents       *intent.Directory
	probeCount    int // See restartProbe.
	changedEpoch  uint64
	verifiedEpoch uint64
	cachedUntil   time.Time // Zero if the current link was never cached.
	uncachedUntil time.Time // Applies to children.
	displacement  *displacement

	kernelParent      *node        // Of the latest link. Unlike node.parent, it outlasts a displacement.
	formerEntry       *kernelEntry // See dropFormerEntry.
	isMoveUnconfirmed bool         // The kernel may have failed to move its entry to kernelParent.

	attributeGrants       attributeGrants
	attributesIndex       uint64    // The Raft index of the newest attributes that a barrier gave.
	childrenCachedUntil   time.Time // The latest cachedUntil of any child.
	attributesCachedUntil time.Time // Zero if the kernel has never cached them.

	grant          *delegation.Grant // Of the current link, or nil.
	grantKey       delegation.Key
	blockedUntil   time.Time // Applies to children. See blockEntryLocked.
	isBeingRemoved bool
}

// displacement records that a cached entry turned out to be false. A request does
// not tell whether it came through that entry or from a descriptor or working
// directory below it. So each thread gets ESTALE once: if it comes back, it did not
// use the entry.
type displacement struct {
	endTime       time.Time
	exemptThreads map[uint32]bool
	entryDropped  <-chan struct{} // Closed once no new walk can use the entry. Nil if only its permissions were false.
}

func newDisplacement(entryDropped <-chan struct{}) *displacement {
	return &displacement{endTime: time.Now().Add(displacementDuration), exemptThreads: map[uint32]bool{}, entryDropped: entryDropped}
}

func (d *directoryState) getDisplacement() *displacement {
	if d.displacement != nil && time.Now().After(d.displacement.endTime) {
		d.displacement = nil
	}
	return d.displacement
}

// mayBeCached allows for a reply that reached the kernel up to displacementDuration late.
func (d *directoryState) mayBeCached() bool { return time.Since(d.cachedUntil) < displacementDuration }

// markDirectoriesChanged runs before the answers of a barrier are delivered.
func (fs *fileSystem) markDirectoriesChanged(inodes []uint64, all bool) {
	if len(inodes) == 0 && !all {
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	epoch := fs.directoryEpoch.Add(1)
	if all {
		fs.allDirectoriesEpoch = epoch
	}
	for _, inode := range inodes {
		n := fs.nodesByKey[nodeKey{inode: core.InodeID(inode)}]
		if n == nil || n.directory == nil {
			continue
		}
		n.directory.changedEpoch = epoch
		if n.directory.mayBeCached() {
			// stat and chdir of a cached directory send no request, so do not wait
			// for one. After a failure the next request verifies again.
			go func() { _ = fs.verifyDirectory(0, n) }()
		}
	}
}

// recordDirectoryLookupLocked notes that request verified the link of n, and returns its entry timeout.
// A mount that cannot read system calls caches no entry, because it could not hide ESTALE from mkdir.
func (fs *fileSystem) recordDirectoryLookupLocked(n *node, request entryRequest) time.Duration {
	fs.setGrantLocked(n, request.grant)
	n.directory.verifiedEpoch = request.epoch
	if displacement := n.directory.getDisplacement(); displacement != nil {
		displacement.exemptThreads[request.thread] = true
		return 0
	}
	duration := fs.getDelegatedDuration(n)
	if !proc.CanReadSyscalls() || duration <= kernelTimeoutMargin || time.Now().Before(request.parent.directory.uncachedUntil) {
		return 0
	}
	n.directory.cachedUntil = time.Now().Add(duration)
	request.parent.directory.childrenCachedUntil = n.directory.cachedUntil
	return duration - kernelTimeoutMargin
}

// setChildLocked records the reply that name in parent is child, or is missing if child is nil.
func (fs *fileSystem) setChildLocked(parent *node, name string, child *node) {
	previous := parent.directory.children[name]
	if previous != nil && previous != child {
		previous.displaceEntry()() // The reply itself makes the kernel drop the entry.
	}
	if child == nil {
		return
	}
	if child.directory != nil && child.parent != nil && previous != child {
		fs.dropEntryLocked(child)
	}
	if d := child.directory; d != nil && d.kernelParent != nil && d.kernelParent != parent {
		d.formerEntry, d.isMoveUnconfirmed = &kernelEntry{d.kernelParent.id, child.name}, true
	}
	child.setLink(parent, name)
}

func (n *node) setLink(parent *node, name string) {
	n.parent, n.name = parent, name
	if n.directory != nil {
		parent.directory.children[name], n.directory.grant, n.directory.kernelParent = n, nil, parent
	}
}

// removeChild unlinks and returns the subdirectory called name, if there is one.
func (n *node) removeChild(name string) *node {
	child := n.directory.children[name]
	if child != nil {
		delete(n.directory.children, name)
		child.parent = nil
	}
	return child
}

// displaceEntry unlinks a directory whose link is false. The caller calls the returned
// function once the kernel has dropped the entry.
func (n *node) displaceEntry() (confirmDropped func()) {
	n.parent.directory.uncachedUntil = time.Now().Add(uncachedDuration)
	n.parent.removeChild(n.name)
	ctx, cancel := context.WithDeadline(context.Background(), n.directory.cachedUntil)
	if !n.directory.cachedUntil.IsZero() {
		n.directory.cachedUntil = time.Time{}
		n.directory.displacement = newDisplacement(ctx.Done())
	}
	return cancel
}

// dropEntryLocked displaces n and removes its entry from the kernel. That blocks
// on the parent's lock, which a request may hold, so it runs in the background.
func (fs *fileSystem) dropEntryLocked(n *node) {
	parentID, name, isCached := n.parent.id, n.name, n.directory.mayBeCached()
	confirmDropped := n.displaceEntry()
	go func() {
		if isCached {
			fs.server.EntryNotify(parentID, name)
		}
		confirmDropped()
	}()
}

func (fs *fileSystem) needsVerificationLocked(n *node) bool {
	return max(n.directory.changedEpoch, fs.allDirectoriesEpoch) > n.directory.verifiedEpoch
}

// verifyDirectory compares the link and the permissions of n with the namespace,
// and invalidates what the kernel has wrong.
func (fs *fileSystem) verifyDirectory(thread uint32, n *node) (err error) {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	fs.mutex.Lock()
	epoch, parent, name := fs.directoryEpoch.Load(), n.parent, n.name
	fs.mutex.Unlock()
	var entry *fsclient.Entry
	if parent == nil {
		entry, err = fs.client.GetEntry(ctx, n.inode)
	} else {
		entry, err = fs.client.Lookup(ctx, parent.getChildLink(name))
	}
	if err != nil && !core.IsNotFound(err) {
		return err
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if n.parent != parent || n.name != name {
		return nil
	}
	n.directory.verifiedEpoch = epoch
	if err == nil && core.InodeID(entry.Inode.GetId()) == n.inode {
		fs.storeEntryIfNewerLocked(n, entry)
	} else if parent != nil && parent.directory.children[name] == n {
		fs.dropEntryLocked(n)
	}
	return nil
}

// storeEntryIfNewerLocked stores attributes that another mount may have changed, unless a directory has newer ones.
func (fs *fileSystem) storeEntryIfNewerLocked(n *node, entry *fsclient.Entry) {
	inode := entry.Inode
	if n.directory != nil && entry.Index() != 0 {
		if entry.Index() < n.directory.attributesIndex && time.Since(n.attributesTime) < cacheTimeout { // A restored site starts at a lower index.
			return
		}
		n.directory.attributesIndex = entry.Index()
	}
	if n.directory != nil && !core.HaveEqualPermissions(n.attributes, inode) {
		fs.invalidateAttributes(n)
		if n.directory.getDisplacement() == nil {
			n.directory.displacement = newDisplacement(nil)
		}
	}
	n.setAttributes(inode)
}

// validateAncestors returns ESTALE if thread may have reached directory through a
// false entry or under outdated permissions. The caller has passed a barrier.
func (fs *fileSystem) validateAncestors(thread uint32, directory *node) fuse.Status {
	return fs.validateWalk(thread, directory, "")
}

// validateWalk is validateAncestors for a LOOKUP of name, unless name is empty.
func (fs *fileSystem) validateWalk(thread uint32, directory *node, name string) fuse.Status {
	unverified, isRevalidated := fs.listUnverifiedAncestors(thread, directory)
	if isRevalidated {
		return fuse.OK
	}
	for _, ancestor := range unverified {
		if err := fs.verifyDirectory(thread, ancestor); err != nil {
			return fs.reportError(thread, "lookup", ancestor, err)
		}
	}
	displacements, isExempt := fs.listDisplacements(thread, append(unverified, directory), fs.listPermittedAncestors(thread, directory, name))
	switch {
	case isExempt:
		// The thread's next walk must not find the false entry.
		for _, displacement := range displacements {
			if displacement.entryDropped != nil {
				<-displacement.entryDropped
			}
		}
		return fuse.OK
	case name != "" && proc.IsCreatingName(thread, name):
		// These calls pass ESTALE from the LOOKUP of the new name to the application.
		// They restart if it comes from the request that follows.
		return fuse.ENOENT
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, displacement := range displacements {
		displacement.exemptThreads[thread] = true
	}
	return fs.startRetryLocked(thread, accessUnknown)
}

// listUnverifiedAncestors also reports whether thread is repeating the walk of an
// open or an intent, in which case the kernel has just looked up every component.
func (fs *fileSystem) listUnverifiedAncestors(thread uint32, directory *node) (unverified []*node, isRevalidated bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if r := fs.retriesByThread[thread]; r != nil && r.access != accessUnknown && r.missingNameCount == 0 && thread != 0 || fs.intents.HasIntentLocked(thread) {
		return nil, true
	}
	for ancestor := range directory.walkToRoot() {
		if fs.needsVerificationLocked(ancestor) && !slices.Contains(unverified, ancestor) {
			unverified = append(unverified, ancestor)
		}
	}
	return unverified, false
}

// listPermittedAncestors returns the directories whose permissions have just changed, but still allow the request of validateWalk.
// Failing it anyway would spend the call's one retry, and a failed LOOKUP makes the kernel detach every mount below that name.
func (fs *fileSystem) listPermittedAncestors(thread uint32, directory *node, name string) (permitted []*node) {
	fs.runLocked(func() {
		for ancestor := range directory.walkToRoot() {
			if found := ancestor.directory.getDisplacement(); found != nil && found.entryDropped == nil {
				permitted = append(permitted, ancestor)
			}
		}
	})
	if len(permitted) == 0 {
		return nil
	}
	uid, gid, isKnown := proc.ReadFileSystemIDs(thread)
	if !isKnown {
		return nil
	}
	credentials := permission.ReadCredentials(fuse.Caller{Owner: fuse.Owner{Uid: uid, Gid: gid}, Pid: thread})
	if uid == 0 && fs.endpoint.Identity().RootSquash {
		credentials = nobody
	}
	mayCreate := proc.MayBeCreatingFile(thread) // Other calls check write permission after their LOOKUP.
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return slices.DeleteFunc(permitted, func(ancestor *node) bool {
		access, needsOwnership := uint32(unix.X_OK), false
		switch {
		case name == "" && ancestor == directory:
			access, needsOwnership = unix.R_OK|unix.W_OK|unix.X_OK, true
		case name == "" && ancestor == directory.parent:
			access, needsOwnership = unix.W_OK|unix.X_OK, ancestor.attributes.GetMode()&unix.S_ISVTX != 0
		case ancestor == directory && mayCreate && directory.directory.children[name] == nil:
			access = unix.W_OK | unix.X_OK
		}
		return !credentials.HasAccess(ancestor.attributes, access) || needsOwnership && !credentials.IsOwner(ancestor.attributes)
	})
}

// listDisplacements examines the given directories and their ancestors. It ignores changed permissions of those in permitted.
func (fs *fileSystem) listDisplacements(thread uint32, directories, permitted []*node) (displacements []*displacement, isExempt bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	isExempt = true
	for _, directory := range directories {
		for ancestor := range directory.walkToRoot() {
			if found := ancestor.directory.getDisplacement(); found != nil && (found.entryDropped != nil || !slices.Contains(permitted, ancestor)) {
				displacements, isExempt = append(displacements, found), isExempt && found.exemptThreads[thread]
			}
		}
	}
	return displacements, isExempt
}

// validateDirectory is validateAncestors for a request that no LOOKUP precedes.
func (fs *fileSystem) validateDirectory(thread uint32, directory *node) fuse.Status {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	if err := fs.client.Barrier(ctx); err != nil {
		return fs.reportError(thread, "lookup", directory, err)
	}
	return fs.validateAncestors(thread, directory)
}

// refreshDirectories returns once the kernel caches nothing of a directory that
// was already outdated at the time of the call.
func (fs *fileSystem) refreshDirectories(ctx context.Context) error {
	if err := fs.client.Barrier(ctx); err != nil {
		return err
	}
	var expiryTime time.Time
	fs.runLocked(func() {
		for _, n := range fs.nodes {
			if n.directory == nil {
				continue
			}
			mayBeFalse := fs.needsVerificationLocked(n) && time.Now().Before(n.directory.cachedUntil)
			if mayBeFalse || n.directory.getDisplacement() != nil {
				expiryTime = time.Now().Add(cacheTimeout)
			}
		}
	})
	return core.Sleep(ctx, time.Until(expiryTime))
}
