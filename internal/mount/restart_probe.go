package mount

import "github.com/tallowmere/shotfs/internal/mount/proc"

// restartProbe finds out whether ESTALE from a LOOKUP restarted the path walk.
//
// It did not if that LOOKUP revalidated an expired entry: the kernel then drops the
// entry, ignores the error and sends an identical LOOKUP, still in the same walk.
// Only a restarted walk checks search permission on the parent again. So during a
// probe the parent's attributes are not cached, and each check is a GETATTR.
type restartProbe struct {
	parent               *node
	name                 string
	permissionCheckCount int
	isRepeated           bool
	mayCreate            bool // The system call may be an open with O_CREAT.
}

// startProbe follows ESTALE from a LOOKUP.
func (fs *fileSystem) startProbe(request entryRequest) {
	mayCreate := proc.MayBeCreatingFile(request.thread)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if r := fs.retriesByThread[request.thread]; r != nil && r.probe == nil {
		r.probe = &restartProbe{parent: request.parent, name: request.name, mayCreate: mayCreate}
		request.parent.directory.probeCount++
		fs.invalidateAttributes(request.parent)
	}
}

func (r *retry) endProbe() {
	if r.probe != nil {
		r.probe.parent.directory.probeCount--
		r.probe = nil
	}
}

func (fs *fileSystem) countPermissionCheckLocked(thread uint32, n *node) {
	if r := fs.retriesByThread[thread]; r != nil && r.probe != nil && r.probe.parent == n {
		r.probe.permissionCheckCount++
	}
}

// evaluateProbe takes the thread's next LOOKUP, and reports whether it is still
// part of the walk that must restart.
func (r *retry) evaluateProbe(request entryRequest) (isSameWalk bool) {
	probe := r.probe
	isSameLink := probe != nil && probe.parent == request.parent && probe.name == request.name
	if isSameLink && probe.permissionCheckCount == 0 {
		probe.isRepeated = true
		return true
	}
	// O_CREAT adds one check, of write permission, before each plain LOOKUP.
	r.isRestartUncertain = isSameLink && probe.mayCreate && probe.permissionCheckCount == 1 && !probe.isRepeated
	r.endProbe()
	return false
}
