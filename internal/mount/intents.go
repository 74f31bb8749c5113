package mount

import (
	"path"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// This file has steps 1 and 3 of the protocol that package intent describes.

// intentPollInterval is how soon the mount notices that a call has ended without its repeated request.
const intentPollInterval = 100 * time.Millisecond

// changedName is a name that a request creates, removes or replaces.
type changedName struct {
	parent *node
	name   string
	node   *node // For an intent, what the kernel found there. May be nil.

	hasOtherNames bool // Of node.
}

// nameChange is a request that holds the kernel's directory lock. Its functions
// may outlive the request, so they must not refer to its input or output.
type nameChange struct {
	operation  proc.NameOperation
	caller     fuse.Caller
	names      []changedName
	linkSource changedName // Zero except for a link.
	// removedDirectory is the directory that the change removes or replaces, or nil.
	removedDirectory *node
	// commitsUnlocked means that commit probably waits for the WAN, and is correct without the lock.
	commitsUnlocked bool

	validate func() fuse.Status
	commit   func() (nameResult, fuse.Status)
}

// nameResult is a committed change. At most one of its functions is called. Each may be nil.
type nameResult struct {
	fillReply func(*fuse.EntryOut, *fuse.OpenOut)
	discard   func()
}

type intentState int

const (
	intentWalking intentState = iota
	intentCanceled
	intentCommitting
	intentCommitted
)

// nameIntent is a nameChange between its first and its repeated request.
type nameIntent struct {
	nameChange
	call        proc.Call
	credentials core.Credentials
	walk        intent.Walk
	timer       *time.Timer
	state       intentState
	result      nameResult
	commitTime  time.Time
	// hasPrivateSource means that the repeated walk of a link has found a placeholder that the kernel will accept.
	hasPrivateSource bool
}

type intentTable struct {
	byThread map[uint32]*nameIntent
	// spentRetries has the threads whose current call may have had its one ESTALE for another reason.
	spentRetries map[uint32]*time.Timer
	answers      intent.AnswerTable
	renameStarts renameStartTable
}

func newIntentTable() *intentTable {
	return &intentTable{byThread: map[uint32]*nameIntent{}, spentRetries: map[uint32]*time.Timer{}}
}

// changeName answers the first or the repeated request of change.
func (fs *fileSystem) changeName(change nameChange, entry *fuse.EntryOut, open *fuse.OpenOut) fuse.Status {
	for _, changed := range change.names {
		changed.parent.directory.lockedRequestCount.Add(1)
	}
	result, status := fs.obtainResult(change)
	if change.operation == proc.NameRename && status != statusStale {
		fs.intents.renameStarts.removeStart(change.caller.Pid)
	}
	if result.fillReply != nil {
		result.fillReply(entry, open)
	}
	return status
}

func (fs *fileSystem) obtainResult(change nameChange) (result nameResult, status fuse.Status) {
	thread := change.caller.Pid
	fs.runLocked(func() {
		fs.endEarlyLookupLocked(thread)
		change.removedDirectory.countRemoval(1)
	})
	defer fs.runLocked(func() { change.removedDirectory.countRemoval(-1) })
	previous := fs.findIntent(thread)
	if previous != nil {
		if result, isCommitted := fs.endIntent(previous); isCommitted {
			return result, fuse.OK
		}
	} else if status := change.validate(); !status.Ok() { // It may return ESTALE, so only the first request runs it.
		return result, status
	}
	if !fs.allowsChange(change) {
		return result, fuse.EACCES
	}
	if canRetry := !fs.takeSpentRetry(thread) && previous == nil; canRetry && fs.startIntent(change) {
		return result, statusStale
	}
	if fs.isPinned(change.removedDirectory) {
		return result, fuse.EBUSY // The intents need the lock that this request holds.
	}
	if change.commitsUnlocked {
		nameChanges.WithLabelValues("locked").Inc()
	}
	return change.commit()
}

// markRetrySpentLocked follows an ESTALE that belongs to no intent.
func (fs *fileSystem) markRetrySpentLocked(thread uint32) {
	var timer *time.Timer
	timer = time.AfterFunc(intentPollInterval, func() {
		mayBeInCall := proc.MayBeChangingName(thread)
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		switch {
		case fs.intents.spentRetries[thread] != timer:
		case mayBeInCall:
			timer.Reset(retryTimeout)
		default:
			delete(fs.intents.spentRetries, thread)
		}
	})
	fs.intents.spentRetries[thread] = timer
}

func (fs *fileSystem) takeSpentRetry(thread uint32) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	defer delete(fs.intents.spentRetries, thread)
	return fs.intents.spentRetries[thread] != nil
}

// startIntent reports whether change has become its thread's intent.
func (fs *fileSystem) startIntent(change nameChange) bool {
	if !change.commitsUnlocked && !fs.isPinned(change.removedDirectory) {
		return false
	}
	thread := change.caller.Pid
	pending := &nameIntent{nameChange: change, call: proc.WaitForCall(thread)}
	if !pending.planWalk(path.Base(fs.mountPoint)) {
		return false
	}
	pending.credentials = permission.ReadCredentials(change.caller)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for index, changed := range pending.names {
		nodeID, found := fs.intents.answers.FindNode(thread, changed.parent.id, changed.name)
		if change.commitsUnlocked && (!found || !changed.parent.canPin(pending.credentials, fs.nodes[nodeID])) {
			return false
		}
		if n := fs.nodes[nodeID]; n != nil {
			pending.names[index].node, pending.names[index].hasOtherNames = n, n.getAttributes().GetLinkCount() > 1
		}
	}
	for _, changed := range pending.names {
		fs.pinDirectoryLocked(changed.parent, pending)
		if changed.node != nil {
			changed.node.lookupCount++
		}
	}
	change.removedDirectory.countRemoval(1)
	fs.endRetryLocked(thread)
	fs.intents.byThread[thread] = pending
	pending.timer = time.AfterFunc(intentPollInterval, func() {
		if fs.findIntent(thread) == pending {
			pending.timer.Reset(intentPollInterval)
		}
	})
	return true
}

// planWalk reports whether the request is that of the thread's system call, and the end of its walk can be recognized.
func (i *nameIntent) planWalk(mountName string) bool {
	if i.call.Operation != i.operation {
		return false
	}
	paths := i.call.Paths[:len(i.names)]
	if i.linkSource.node != nil {
		paths = i.call.Paths[1:]
		i.walk.AddLookup(i.linkSource.name, i.linkSource.node.id)
	}
	for index, argument := range paths {
		changed, rootName := i.names[index], ""
		if changed.parent.id == fuse.FUSE_ROOT_ID {
			rootName = mountName
		}
		directoryPath, name := path.Split(strings.TrimRight(argument, "/"))
		if !i.commitsUnlocked { // It only waits, which any check can do.
			directoryPath = ""
		}
		if name != changed.name || !i.walk.AddParent(directoryPath, changed.parent.id, rootName) {
			return false
		}
	}
	return true
}

// findIntent returns the intent of the thread's current call, or nil. It discards that of an earlier call.
func (fs *fileSystem) findIntent(thread uint32) *nameIntent {
	var pending *nameIntent
	fs.runLocked(func() { pending = fs.intents.byThread[thread] })
	if pending == nil || !pending.call.HasEnded(thread) {
		return pending
	}
	result, isCommitted := fs.endIntent(pending)
	if isCommitted {
		nameChanges.WithLabelValues("unreported").Inc()
	}
	if result.discard != nil {
		go result.discard()
	}
	return nil
}

// endIntent hands the result of pending, if it has one, to its first caller.
func (fs *fileSystem) endIntent(pending *nameIntent) (result nameResult, isCommitted bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.intents.byThread[pending.caller.Pid] != pending {
		return result, false
	}
	isCommitted = pending.state == intentCommitted
	delete(fs.intents.byThread, pending.caller.Pid)
	pending.timer.Stop()
	pending.cancel()
	pending.removedDirectory.countRemoval(-1)
	for _, changed := range pending.names {
		if changed.node != nil {
			fs.forgetNodeLocked(changed.node.id, 1)
		}
	}
	return pending.result, isCommitted
}

// cancel unpins the parents of i.
func (i *nameIntent) cancel() {
	i.state = intentCanceled
	for _, changed := range i.names {
		delete(changed.parent.directory.pin.intents, i)
	}
}

// isRemote reports whether another site orders the changes of n, which may be nil.
func (fs *fileSystem) isRemote(n *node) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return n != nil && n.attributes.GetOwnerSite() != 0 && core.SiteID(n.attributes.GetOwnerSite()) != fs.endpoint.Identity().Site
}

// findAnsweredNode returns what the thread of request has just found under its name, or nil.
func (fs *fileSystem) findAnsweredNode(request entryRequest) *node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	nodeID, _ := fs.intents.answers.FindNode(request.thread, request.parent.id, request.name)
	return fs.nodes[nodeID]
}

// addPlaceholderLocked returns a node with the attributes of n that no other lookup finds.
// Whatever the kernel does to its inode, such as reducing its link count, leaves that of n as it is.
func (fs *fileSystem) addPlaceholderLocked(n *node) *node {
	placeholder := fs.addNodeLocked(&fsclient.Entry{Link: n.entry.Link, Inode: n.getAttributes()})
	placeholder.original = n
	return placeholder
}

// fillUncachedEntryLocked answers a lookup with n, and records nothing about the name.
func (fs *fileSystem) fillUncachedEntryLocked(n *node, out *fuse.EntryOut) {
	n.lookupCount++
	*out = fuse.EntryOut{NodeId: n.id}
	fs.fillAttributesLocked(n, &out.Attr)
}
