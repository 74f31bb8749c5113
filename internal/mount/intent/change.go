package intent

import (
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

var nameChanges = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shotfs_mount_name_changes_total",
	Help: "Changes of names that waited for the WAN with the directory unlocked or locked, and the unlocked ones whose caller was gone before the reply.",
}, []string{"mode"})

const statusStale = fuse.Status(syscall.ESTALE)

// intentPollInterval is how soon the mount notices that a call has ended without its repeated request.
const intentPollInterval = 100 * time.Millisecond

// Name is a name that a request creates, removes or replaces.
type Name struct {
	Parent *Directory
	Name   string

	node          Node // For an intent, what the kernel found there. May be nil.
	hasOtherNames bool // Of node.
}

// LinkSource is the existing file of a link, with the name by which the kernel last reached it.
type LinkSource struct {
	Parent *Directory // May be nil.
	Name   string
	Node   Node
}

// Change is a request that holds the kernel's directory lock. Its functions
// may outlive the request, so they must not refer to its input or output.
type Change struct {
	Operation  proc.NameOperation
	Caller     fuse.Caller
	Names      []Name
	LinkSource LinkSource // Zero except for a link.
	// RemovedDirectory is the directory that the change removes or replaces, or nil.
	RemovedDirectory *Directory
	// CommitsUnlocked means that Commit probably waits for the WAN, and is correct without the lock.
	CommitsUnlocked bool

	// Validate may return ESTALE, so only the first request calls it.
	Validate func() fuse.Status
	Commit   func() (Result, fuse.Status)
}

// Result is a committed change. At most one of its functions is called. Each may be nil.
type Result struct {
	FillReply func(*fuse.EntryOut, *fuse.OpenOut)
	Discard   func()
}

type intentState int

const (
	intentWalking intentState = iota
	intentCanceled
	intentCommitting
	intentCommitted
)

// Intent is a Change between its first and its repeated request.
type Intent struct {
	change      Change
	call        proc.Call
	credentials core.Credentials
	walk        repeatedWalk
	timer       *time.Timer
	state       intentState
	result      Result
	commitTime  time.Time
	// hasPrivateSource means that the repeated walk of a link has found a placeholder that the kernel will accept.
	hasPrivateSource bool
}

// ChangeName answers the first or the repeated request of change.
func (t *Table) ChangeName(change Change, entry *fuse.EntryOut, open *fuse.OpenOut) fuse.Status {
	for _, changed := range change.Names {
		changed.Parent.lockedRequestCount.Add(1)
	}
	result, status := t.obtainResult(change)
	if change.Operation == proc.NameRename && status != statusStale {
		t.renameStarts.removeStart(change.Caller.Pid)
	}
	if result.FillReply != nil {
		result.FillReply(entry, open)
	}
	return status
}

func (t *Table) obtainResult(change Change) (result Result, status fuse.Status) {
	thread := change.Caller.Pid
	t.runLocked(func() {
		t.EndEarlyLookupLocked(thread)
		change.RemovedDirectory.countRemoval(1)
	})
	defer t.runLocked(func() { change.RemovedDirectory.countRemoval(-1) })
	previous := t.FindIntent(thread)
	if previous != nil {
		if result, isCommitted := t.endIntent(previous); isCommitted {
			return result, fuse.OK
		}
	} else if status := change.Validate(); !status.Ok() {
		return result, status
	}
	if !t.allowsChange(change) {
		return result, fuse.EACCES
	}
	if canRetry := !t.takeSpentRetry(thread) && previous == nil; canRetry && t.startIntent(change) {
		return result, statusStale
	}
	if t.IsFrozen(change.RemovedDirectory) {
		return result, fuse.EBUSY // The intents need the lock that this request holds.
	}
	if change.CommitsUnlocked {
		nameChanges.WithLabelValues("locked").Inc()
	}
	return change.Commit()
}

// MarkRetrySpentLocked follows an ESTALE that belongs to no intent.
func (t *Table) MarkRetrySpentLocked(thread uint32) {
	var timer *time.Timer
	timer = time.AfterFunc(intentPollInterval, func() {
		mayBeInCall := proc.MayBeChangingName(thread)
		t.options.Lock.Lock()
		defer t.options.Lock.Unlock()
		switch {
		case t.spentRetries[thread] != timer:
		case mayBeInCall:
			timer.Reset(t.options.CallTimeout)
		default:
			delete(t.spentRetries, thread)
		}
	})
	t.spentRetries[thread] = timer
}

func (t *Table) takeSpentRetry(thread uint32) bool {
	t.options.Lock.Lock()
	defer t.options.Lock.Unlock()
	defer delete(t.spentRetries, thread)
	return t.spentRetries[thread] != nil
}

// startIntent reports whether change has become its thread's intent.
func (t *Table) startIntent(change Change) bool {
	if !change.CommitsUnlocked && !t.IsFrozen(change.RemovedDirectory) {
		return false
	}
	thread := change.Caller.Pid
	pending := &Intent{change: change, call: t.calls.WaitForCall(thread)}
	if !pending.planWalk(t.options.MountName) {
		return false
	}
	pending.credentials = permission.ReadCredentials(change.Caller)
	t.options.Lock.Lock()
	defer t.options.Lock.Unlock()
	for index, changed := range pending.change.Names {
		nodeID, found := t.answers.findNode(thread, changed.Parent.node.GetID(), changed.Name)
		n := t.options.Nodes.FindLocked(nodeID)
		if change.CommitsUnlocked && (!found || !changed.Parent.canFreeze(pending.credentials, n)) {
			return false
		}
		if n != nil {
			pending.change.Names[index].node, pending.change.Names[index].hasOtherNames = n, n.GetAttributes().GetLinkCount() > 1
		}
	}
	for _, changed := range pending.change.Names {
		t.freezeDirectoryLocked(changed.Parent, pending)
		if changed.node != nil {
			t.options.Nodes.RetainLocked(changed.node.GetID())
		}
	}
	change.RemovedDirectory.countRemoval(1)
	t.options.Callers.EndRetryLocked(thread)
	t.intentsByThread[thread] = pending
	pending.timer = time.AfterFunc(intentPollInterval, func() {
		if t.FindIntent(thread) == pending {
			pending.timer.Reset(intentPollInterval)
		}
	})
	return true
}

// planWalk reports whether the request is that of the thread's system call, and the end of its walk can be recognized.
func (i *Intent) planWalk(mountName string) bool {
	if i.call.Operation != i.change.Operation {
		return false
	}
	paths := i.call.Paths[:len(i.change.Names)]
	if i.change.LinkSource.Node != nil {
		paths = i.call.Paths[1:]
		i.walk.addLookup(i.change.LinkSource.Name, i.change.LinkSource.Node.GetID())
	}
	for index, argument := range paths {
		changed, rootName := i.change.Names[index], ""
		if changed.Parent.node.GetID() == fuse.FUSE_ROOT_ID {
			rootName = mountName
		}
		directoryPath, name := path.Split(strings.TrimRight(argument, "/"))
		if !i.change.CommitsUnlocked { // It only waits, which any check can do.
			directoryPath = ""
		}
		if name != changed.Name || !i.walk.addParent(directoryPath, changed.Parent.node.GetID(), rootName) {
			return false
		}
	}
	return true
}

// FindIntent returns the intent of the thread's current call, or nil. It discards that of an earlier call.
func (t *Table) FindIntent(thread uint32) *Intent {
	var pending *Intent
	t.runLocked(func() { pending = t.intentsByThread[thread] })
	if pending == nil || !t.calls.HasEnded(thread, pending.call) {
		return pending
	}
	result, isCommitted := t.endIntent(pending)
	if isCommitted {
		nameChanges.WithLabelValues("unreported").Inc()
	}
	if result.Discard != nil {
		go result.Discard()
	}
	return nil
}

// endIntent hands the result of pending, if it has one, to its first caller.
func (t *Table) endIntent(pending *Intent) (result Result, isCommitted bool) {
	t.options.Lock.Lock()
	defer t.options.Lock.Unlock()
	if t.intentsByThread[pending.change.Caller.Pid] != pending {
		return result, false
	}
	isCommitted = pending.state == intentCommitted
	delete(t.intentsByThread, pending.change.Caller.Pid)
	pending.timer.Stop()
	pending.cancel()
	pending.change.RemovedDirectory.countRemoval(-1)
	for _, changed := range pending.change.Names {
		if changed.node != nil {
			t.options.Nodes.ForgetLocked(changed.node.GetID())
		}
	}
	return pending.result, isCommitted
}

// cancel unfreezes the parents of i.
func (i *Intent) cancel() {
	i.state = intentCanceled
	for _, changed := range i.change.Names {
		delete(changed.Parent.intents, i)
	}
}
