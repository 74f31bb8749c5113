package intent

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
	parents map[*Directory]*earlyParent
}

// Resolved has the entries of some names in one directory, from a barrier that began after StartTime.
type Resolved struct {
	StartTime  time.Time
	Resolution *fsclient.Resolution
	Steps      []fsclient.Step
}

// Resolver finds names in one directory. It is called without Options.Lock.
type Resolver interface {
	// IsDelegated reports whether call only reads a delegated file, and so needs no barrier.
	IsDelegated(thread uint32, call proc.Call) bool
	// ResolveNames completes resolved. If it uses an earlier barrier, it moves StartTime back.
	ResolveNames(thread uint32, names []string, resolved *Resolved) error
}

type earlyParent struct {
	Resolved
	permissions     *pb.Inode
	lookupCount     int
	releaseLockSlot func()
	// awaitsLockedCheck means that the call cannot end before the thread has sent another request.
	awaitsLockedCheck bool
}

// LookUpEarly takes each GETATTR of a directory, and reports whether the attributes are fit to answer it.
func (t *Table) LookUpEarly(caller fuse.Caller, parent *Directory, resolver Resolver) (isCurrent bool, err error) {
	thread := caller.Pid
	t.options.Lock.Lock()
	previous, inode, parentName := t.earlyLookups[thread], parent.node.GetAttributes(), parent.node.GetName()
	isKnownParent := previous != nil && previous.parents[parent] != nil
	isSameCall := isKnownParent && previous.parents[parent].awaitsLockedCheck
	t.options.Lock.Unlock()
	var call proc.Call
	switch {
	case isSameCall:
		call = previous.call
	case !isKnownParent && fsclient.IsIdle(inode):
		return false, nil
	default:
		call = proc.ReadCall(thread)
		t.RecordRenameStart(thread, call)
	}
	var names []string
	var credentials core.Credentials
	if isKnownParent && call.IsTruncating {
		credentials = permission.ReadCredentials(caller)
	}
	t.runLocked(func() {
		if previous != nil && (previous.call != call || call.Operation == proc.NameOther) {
			t.EndEarlyLookupLocked(thread)
		} else if isKnownParent {
			isCurrent = previous.parents[parent].repeatCheck(call, credentials, parent)
			return
		}
		names = listLastNames(call, parent)
	})
	// Without search permission no LOOKUP follows, and the answers would remain for the next call.
	if len(names) == 0 || fsclient.IsIdle(inode) || resolver.IsDelegated(thread, call) || !permission.ReadCredentials(caller).HasAccess(inode, unix.X_OK) {
		return isCurrent, nil
	}
	answers := &earlyParent{Resolved: Resolved{StartTime: time.Now()}, permissions: inode, awaitsLockedCheck: call.Operation == proc.NameOpen && endsOnlyIn(call.Paths[0], parentName)}
	err = resolver.ResolveNames(thread, names, &answers.Resolved)
	if previous != nil { // A rename between two directories must not wait for one slot while it has another.
		previous.releaseLockSlots()
	}
	if core.IsNotFound(err) {
		return false, nil
	} else if err == nil {
		answers.releaseLockSlot = t.takeLockSlot(thread, parent, call.Operation, names[0])
		t.runLocked(func() { t.storeEarlyAnswersLocked(thread, call, parent, answers) })
	}
	return err == nil, err
}

// repeatCheck takes a further GETATTR of parent, by the same call or by a repetition of it.
func (p *earlyParent) repeatCheck(call proc.Call, credentials core.Credentials, parent *Directory) (isCurrent bool) {
	// If the node of a file has changed, an open takes the lock and looks it up again.
	// But the kernel ends a call that lacks permission without a request, so its repetition would look the same.
	repeatsLookup := call.IsTruncating && p.lookupCount == 1 && len(p.Steps) == 1 && p.Steps[0].Committed != nil &&
		p.Steps[0].Committed.Inode.GetType() == pb.FileType_FILE_TYPE_REGULAR && credentials.HasAccess(p.Steps[0].Committed.Inode, unix.R_OK|unix.W_OK)
	mayHaveFailedInSecondPath := call.Operation == proc.NameRename && path.Dir(call.Paths[0]) != path.Dir(call.Paths[1])
	isCurrent, p.awaitsLockedCheck = core.HaveEqualPermissions(p.permissions, parent.node.GetAttributes()), false
	if !isCurrent || mayHaveFailedInSecondPath || p.lookupCount > 0 && !repeatsLookup {
		p.Steps = nil
	}
	return isCurrent
}

// endsOnlyIn reports whether directoryName is the last directory of filePath, and no other.
func endsOnlyIn(filePath, directoryName string) bool {
	names := strings.Split(filePath, "/")
	return len(names) > 1 && slices.Index(names, directoryName) == len(names)-2
}

// listLastNames returns the last names of the paths of call that seem to be in parent, and are not known directories.
func listLastNames(call proc.Call, parent *Directory) (names []string) {
	for index, argument := range call.Paths {
		directoryPath, name := path.Split(argument)
		isInParent := directoryPath == "" || path.Base(directoryPath) == parent.node.GetName() || parent.node.GetID() == fuse.FUSE_ROOT_ID
		isLinkSource := call.Operation == proc.NameLink && index == 0
		if isInParent && !isLinkSource && name != "" && core.ValidateName([]byte(name)) == nil && !parent.node.HasSubdirectory(name) {
			names = append(names, name)
		}
	}
	return names
}

func (t *Table) storeEarlyAnswersLocked(thread uint32, call proc.Call, parent *Directory, answers *earlyParent) {
	if t.earlyLookups[thread] == nil {
		early := &earlyLookup{call: call, parents: map[*Directory]*earlyParent{}}
		early.timer = time.AfterFunc(t.options.CallTimeout, func() { t.runLocked(func() { t.EndEarlyLookupLocked(thread) }) })
		t.earlyLookups[thread] = early
	}
	t.earlyLookups[thread].parents[parent] = answers
}

func (e *earlyLookup) releaseLockSlots() {
	for _, answers := range e.parents {
		answers.releaseLockSlot()
	}
}

// EndEarlyLookupLocked follows a request that ends the thread's walk.
func (t *Table) EndEarlyLookupLocked(thread uint32) {
	if early := t.earlyLookups[thread]; early != nil {
		early.timer.Stop()
		early.releaseLockSlots()
		delete(t.earlyLookups, thread)
	}
}

// dropEarlyAnswersLocked follows a LOOKUP that may have ended the thread's call.
func (t *Table) dropEarlyAnswersLocked(thread uint32) {
	if early := t.earlyLookups[thread]; early != nil {
		for _, answers := range early.parents {
			answers.lookupCount, answers.awaitsLockedCheck = answers.lookupCount+2, false
		}
	}
}

// TakeEarlyStepLocked must see every LOOKUP that needs an entry. It returns its one step, or else no steps.
// attributesCachedUntil is that of parent in the kernel, which sends no GETATTR until then.
func (t *Table) TakeEarlyStepLocked(thread uint32, parent *Directory, name string, attributesCachedUntil time.Time) Resolved {
	early := t.earlyLookups[thread]
	if early == nil || early.parents[parent] == nil {
		return Resolved{}
	}
	answers := early.parents[parent]
	answers.awaitsLockedCheck = false
	answers.releaseLockSlot()
	index := slices.IndexFunc(answers.Steps, func(step fsclient.Step) bool { return step.Link.Name == name })
	if index < 0 || attributesCachedUntil.After(answers.StartTime) {
		return Resolved{}
	}
	answers.lookupCount++
	return Resolved{StartTime: answers.StartTime, Resolution: answers.Resolution, Steps: answers.Steps[index : index+1]}
}
