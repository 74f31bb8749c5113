package mount

import (
	"cmp"
	"path"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// intentFilter answers the requests of repeated walks, which package intent describes, and passes
// the others on. Such a walk needs no barrier, because the first walk of the same call passed one.
type intentFilter struct{ *fileSystem }

func (fs intentFilter) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	pending := fs.findIntent(header.Pid)
	if pending != nil {
		defer fs.runLocked(func() {
			if n := fs.nodes[out.NodeId]; n != nil {
				pending.walk.RecordLookup(name, cmp.Or(n.original, n).id, string(n.attributes.GetSymlinkTarget()))
			}
		})
		if status, isAnswered := fs.answerRepeatedLookup(pending, fs.newEntryRequest(header, name, out)); isAnswered {
			return status
		}
	}
	status := fs.fileSystem.Lookup(cancel, header, name, out)
	if status == fuse.ENOENT {
		status = fs.checkUnsavedName(header.Caller, fs.newEntryRequest(header, name, out))
	}
	var repeatsNode bool
	fs.runLocked(func() {
		if pending != nil && pending.state == intentWalking && !status.Ok() {
			pending.cancel()
		}
		if !status.Ok() {
			fs.dropEarlyAnswersLocked(header.Pid)
		}
		repeatsNode = fs.intents.answers.AddAnswer(header.Pid, intent.Answer{Parent: header.NodeId, Name: name, Node: out.NodeId})
	})
	if repeatsNode && !out.IsDir() {
		fs.separateRenameDestination(header.Pid, intent.Answer{Parent: header.NodeId, Name: name}, out)
	}
	return status
}

// separateRenameDestination keeps the two names of a rename from having one node, for which the kernel
// would report success without a request. Another call may have moved the file between the two lookups.
func (fs *fileSystem) separateRenameDestination(thread uint32, answer intent.Answer, out *fuse.EntryOut) {
	if call := proc.WaitForCall(thread); call.Operation != proc.NameRename || path.Base(call.Paths[1]) != answer.Name {
		return
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	shared := fs.nodes[out.NodeId]
	fs.fillUncachedEntryLocked(fs.addPlaceholderLocked(shared), out)
	fs.forgetNodeLocked(shared.id, 1)
	answer.Node = out.NodeId
	fs.intents.answers.AddAnswer(thread, answer)
}

func (fs *fileSystem) answerRepeatedLookup(pending *nameIntent, request entryRequest) (status fuse.Status, isAnswered bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	index := slices.IndexFunc(pending.names, func(changed changedName) bool {
		return changed.parent == request.parent && changed.name == request.name
	})
	switch directory := request.parent.directory.children[request.name]; {
	case pending.state == intentCanceled:
		return fuse.OK, false
	case index >= 0 && pending.state == intentCommitted:
		return fs.repeatAnswerLocked(pending, index, request.out), true
	case index >= 0: // The thread has the lock again.
		pending.cancel()
		return fuse.OK, false
	case request.parent == pending.linkSource.parent && request.name == pending.linkSource.name:
		pending.hasPrivateSource = pending.credentials.CanLink(pending.linkSource.node.getAttributes())
		fs.fillUncachedEntryLocked(fs.addPlaceholderLocked(pending.linkSource.node), request.out)
	case directory != nil && !fs.needsVerificationLocked(directory):
		request.epoch, request.grant = directory.directory.verifiedEpoch, directory.directory.grant
		fs.fillEntryLocked(request, directory)
	default:
		return fuse.OK, false
	}
	return fuse.OK, true
}

// repeatAnswerLocked answers the lookup of pending.names[index] as before the commit.
func (fs *fileSystem) repeatAnswerLocked(pending *nameIntent, index int, out *fuse.EntryOut) fuse.Status {
	n := pending.names[index].node
	if n == nil {
		return fuse.ENOENT
	}
	// The kernel will reduce the link count of the last name, which a lookup may have reduced already.
	if index == len(pending.names)-1 && pending.names[index].hasOtherNames {
		n.expireAttributes()
		fs.invalidateAttributes(n)
		n = fs.addPlaceholderLocked(n)
	}
	fs.fillUncachedEntryLocked(n, out)
	return fuse.OK
}

func (fs intentFilter) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	if pending := fs.findIntent(input.Pid); pending != nil {
		if status, isAnswered := fs.answerRepeatedCheck(pending, n, out); isAnswered {
			return status
		}
	}
	wasPinned := fs.isPinned(n)
	status := fs.fileSystem.GetAttr(cancel, input, out)
	if status.Ok() && wasPinned {
		return fs.answerPinnedCheck(input.Caller, n, out)
	}
	return status
}

func (fs *fileSystem) answerRepeatedCheck(pending *nameIntent, n *node, out *fuse.AttrOut) (status fuse.Status, isAnswered bool) {
	var isLast bool
	fs.runLocked(func() { isLast = pending.walk.RecordCheck(n.id) })
	if isLast {
		status = fs.commitIntent(pending)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if pending.state == intentCanceled {
		return status, !status.Ok()
	}
	out.SetTimeout(fs.fillAttributesLocked(n, &out.Attr))
	return fuse.OK, true
}

// commitIntent runs at the end of the repeated walk. It leaves pending committed, canceled or, after an error, ended.
func (fs *fileSystem) commitIntent(pending *nameIntent) fuse.Status {
	canCommit := pending.commitsUnlocked && proc.WaitForCall(pending.caller.Pid) == pending.call
	fs.runLocked(func() {
		canCommit = canCommit && pending.state == intentWalking && (pending.linkSource.node == nil || pending.hasPrivateSource)
		if canCommit {
			pending.state = intentCommitting
		} else {
			pending.cancel()
		}
	})
	if !canCommit {
		return fs.waitUntilUnpinned(pending.caller.Pid, pending.removedDirectory, unlockedStallTimeout)
	}
	nameChanges.WithLabelValues("unlocked").Inc()
	result, status := pending.commit()
	if !status.Ok() {
		fs.endIntent(pending)
		return status
	}
	fs.runLocked(func() { pending.state, pending.result, pending.commitTime = intentCommitted, result, time.Now() })
	return fuse.OK
}

// GetXAttr gives the kernel the ACL that belongs to the mode of a pinned directory or of a placeholder.
func (fs intentFilter) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	var inode *pb.Inode
	if name == core.AccessACLName {
		fs.runLocked(func() { inode = fs.nodes[header.NodeId].getFixedPermissions() })
	}
	if inode == nil {
		return fs.fileSystem.GetXAttr(cancel, header, name, destination)
	}
	return replyWithXattr(inode, name, destination)
}
