package mount

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The kernel holds a directory's lock while it looks up a name that it has not cached or is going to
// change. With a barrier in each such LOOKUP, a mount serves one call per barrier in that directory.
// So in a directory that is changing, the barrier moves to the unlocked check of search permission.
//
// The kernel does not cache the attributes of such a directory, so each call that reaches it sends that
// GETATTR, which replaces the answers for the call before. A call that changes a name checks write
// permission too, under the lock. Only such a call keeps its answers, and only until it has used them.

// earlyLookup has the answers for the last names of one system call.
type earlyLookup struct {
	call    proc.Call
	timer   *time.Timer
	parents map[*node]*earlyParent
}

type earlyParent struct {
	startTime       time.Time
	permissions     *pb.Inode
	resolution      *fsclient.Resolution
	steps           []fsclient.Step
	lookupCount     int
	releaseLockSlot func()
	// awaitsLockedCheck means that the call cannot end before the thread has sent another request.
	awaitsLockedCheck bool
}

// lookUpEarly takes each GETATTR of a directory, and reports whether the attributes are fit to answer it.
func (fs *fileSystem) lookUpEarly(caller fuse.Caller, parent *node) (isCurrent bool, err error) {
	thread := caller.Pid
	fs.mutex.Lock()
	previous, inode, parentName := fs.earlyLookups[thread], parent.attributes, parent.name
	isKnownParent := previous != nil && previous.parents[parent] != nil
	isSameCall := isKnownParent && previous.parents[parent].awaitsLockedCheck
	fs.mutex.Unlock()
	var call proc.Call
	switch {
	case isSameCall:
		call = previous.call
	case !isKnownParent && fsclient.IsIdle(inode):
		return false, nil
	default:
		call = proc.ReadCall(thread)
		fs.recordRenameStart(thread, call)
	}
	var names []string
	var credentials core.Credentials
	if isKnownParent && call.IsTruncating {
		credentials = permission.ReadCredentials(caller)
	}
	fs.runLocked(func() {
		if previous != nil && (previous.call != call || call.Operation == proc.NameOther) {
			fs.endEarlyLookupLocked(thread)
		} else if isKnownParent {
			isCurrent = previous.parents[parent].repeatCheck(call, credentials, parent)
			return
		}
		names = listLastNames(call, parent)
	})
	// Without search permission no LOOKUP follows, and the answers would remain for the next call.
	if len(names) == 0 || fsclient.IsIdle(inode) || fs.readsDelegatedFile(thread, call, parent) || !permission.ReadCredentials(caller).HasAccess(inode, unix.X_OK) {
		return isCurrent, nil
	}
	answers := &earlyParent{startTime: time.Now(), permissions: inode, awaitsLockedCheck: call.Operation == proc.NameOpen && endsOnlyIn(call.Paths[0], parentName)}
	if !fs.copyWalkSteps(thread, parent, names, answers) {
		err = fs.resolveNames(thread, parent, names, answers)
	}
	if previous != nil { // A rename between two directories must not wait for one slot while it has another.
		previous.releaseLockSlots()
	}
	if core.IsNotFound(err) {
		return false, nil
	} else if err == nil {
		answers.releaseLockSlot = fs.takeLockSlot(thread, parent, call.Operation, names[0])
		fs.runLocked(func() { fs.storeEarlyAnswersLocked(thread, call, parent, answers) })
	}
	return err == nil, err
}

// repeatCheck takes a further GETATTR of parent, by the same call or by a repetition of it.
func (p *earlyParent) repeatCheck(call proc.Call, credentials core.Credentials, parent *node) (isCurrent bool) {
	// If the node of a file has changed, an open takes the lock and looks it up again.
	// But the kernel ends a call that lacks permission without a request, so its repetition would look the same.
	repeatsLookup := call.IsTruncating && p.lookupCount == 1 && len(p.steps) == 1 && p.steps[0].Committed != nil &&
		p.steps[0].Committed.Inode.GetType() == pb.FileType_FILE_TYPE_REGULAR && credentials.HasAccess(p.steps[0].Committed.Inode, unix.R_OK|unix.W_OK)
	mayHaveFailedInSecondPath := call.Operation == proc.NameRename && path.Dir(call.Paths[0]) != path.Dir(call.Paths[1])
	isCurrent, p.awaitsLockedCheck = core.HaveEqualPermissions(p.permissions, parent.attributes), false
	if !isCurrent || mayHaveFailedInSecondPath || p.lookupCount > 0 && !repeatsLookup {
		p.steps = nil
	}
	return isCurrent
}

// endsOnlyIn reports whether directoryName is the last directory of filePath, and no other.
func endsOnlyIn(filePath, directoryName string) bool {
	names := strings.Split(filePath, "/")
	return len(names) > 1 && slices.Index(names, directoryName) == len(names)-2
}

// listLastNames returns the last names of the paths of call that seem to be in parent, and are not known directories.
func listLastNames(call proc.Call, parent *node) (names []string) {
	for index, argument := range call.Paths {
		directoryPath, name := path.Split(argument)
		isInParent := directoryPath == "" || path.Base(directoryPath) == parent.name || parent.id == fuse.FUSE_ROOT_ID
		isLinkSource := call.Operation == proc.NameLink && index == 0
		if isInParent && !isLinkSource && name != "" && core.ValidateName([]byte(name)) == nil && parent.directory.children[name] == nil {
			names = append(names, name)
		}
	}
	return names
}

// copyWalkSteps reports whether an earlier request of the call has resolved names.
func (fs *fileSystem) copyWalkSteps(thread uint32, parent *node, names []string, answers *earlyParent) bool {
	for _, name := range names {
		w := fs.findWalk(thread, walkRequest{parent, name})
		step := fs.takeStep(w, walkRequest{parent, name})
		if step == nil {
			return false
		}
		answers.startTime, answers.resolution, answers.steps = w.startTime, w.resolution, append(answers.steps, step.Step)
	}
	return true
}

func (fs *fileSystem) resolveNames(thread uint32, parent *node, names []string, answers *earlyParent) error {
	var grants attributeGrants
	fs.runLocked(func() { grants = fs.acquireAttributeGrantsLocked(parent) })
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	resolution, err := fs.client.ResolvePaths(ctx, parent.inode, slices.Collect(slices.Chunk(names, 1)))
	if err != nil {
		return err
	}
	answers.resolution, answers.steps = resolution, resolution.Steps
	fs.runLocked(func() {
		fs.storeEntryIfNewerLocked(parent, resolution.Directory)
		parent.setAttributeGrants(grants)
	})
	return nil
}

func (fs *fileSystem) storeEarlyAnswersLocked(thread uint32, call proc.Call, parent *node, answers *earlyParent) {
	fs.directoryLookups.takeLookup(thread, parent)
	if fs.earlyLookups[thread] == nil {
		early := &earlyLookup{call: call, parents: map[*node]*earlyParent{}}
		early.timer = time.AfterFunc(retryTimeout, func() { fs.runLocked(func() { fs.endEarlyLookupLocked(thread) }) })
		fs.earlyLookups[thread] = early
	}
	fs.earlyLookups[thread].parents[parent] = answers
}

func (e *earlyLookup) releaseLockSlots() {
	for _, answers := range e.parents {
		answers.releaseLockSlot()
	}
}

// endEarlyLookupLocked follows a request that ends the thread's walk.
func (fs *fileSystem) endEarlyLookupLocked(thread uint32) {
	if early := fs.earlyLookups[thread]; early != nil {
		early.timer.Stop()
		early.releaseLockSlots()
		delete(fs.earlyLookups, thread)
	}
}

// dropEarlyAnswersLocked follows a LOOKUP that may have ended the thread's call.
func (fs *fileSystem) dropEarlyAnswersLocked(thread uint32) {
	if early := fs.earlyLookups[thread]; early != nil {
		for _, answers := range early.parents {
			answers.lookupCount, answers.awaitsLockedCheck = answers.lookupCount+2, false
		}
	}
}

// findEarlyStep must see every LOOKUP that needs an entry. resolution is nil if there is no answer.
func (fs *fileSystem) findEarlyStep(request *entryRequest) (resolution *fsclient.Resolution, step fsclient.Step) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	early := fs.earlyLookups[request.thread]
	if early == nil || early.parents[request.parent] == nil {
		return nil, step
	}
	answers := early.parents[request.parent]
	answers.awaitsLockedCheck = false
	answers.releaseLockSlot()
	index := slices.IndexFunc(answers.steps, func(step fsclient.Step) bool { return step.Link.Name == request.name })
	if index < 0 || request.parent.directory.attributesCachedUntil.After(answers.startTime) {
		return nil, step
	}
	answers.lookupCount++
	step = answers.steps[index]
	// A repeated open has no retry left for a version that is too old to pin, and a directory's node records the order of its moves.
	isTooOld := time.Since(answers.startTime) > cacheTimeout && fs.retriesByThread[request.thread] != nil
	if step.Committed != nil && (isTooOld || core.IsDirectory(step.Committed.Inode)) || request.parent.directory.children[request.name] != nil {
		return nil, step
	}
	resolvedRequests.Inc()
	return answers.resolution, step
}
