package mount

import (
	"cmp"
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/intent"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// intentFilter answers the requests of repeated walks, which package intent describes, and passes
// the others on. Such a walk needs no barrier, because the first walk of the same call passed one.
type intentFilter struct{ *fileSystem }

func (fs intentFilter) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	pending := fs.intents.FindIntent(header.Pid)
	if pending != nil {
		defer fs.runLocked(func() {
			if n := fs.nodes[out.NodeId]; n != nil {
				pending.RecordLookupLocked(name, cmp.Or(n.original, n).id, string(n.attributes.GetSymlinkTarget()))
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
		repeatsNode = fs.intents.RecordAnswerLocked(header.Pid, pending, intent.Answer{Parent: header.NodeId, Name: name, Node: out.NodeId}, status)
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
	fs.intents.RecordAnswerLocked(thread, nil, answer, fuse.OK)
}

func (fs *fileSystem) answerRepeatedLookup(pending *intent.Intent, request entryRequest) (status fuse.Status, isAnswered bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	reply, answer := pending.AnswerLookupLocked(request.parent.getIntentDirectory(), request.name)
	found, _ := answer.(*intentNode)
	switch n, directory := (*node)(found), request.parent.directory.children[request.name]; {
	case reply == intent.ReplyMissing:
		return fuse.ENOENT, true
	case reply == intent.ReplySameNode:
		fs.fillUncachedEntryLocked(n, request.out)
	case reply == intent.ReplyLinkedNode:
		n.expireAttributes()
		fs.invalidateAttributes(n)
		fs.fillUncachedEntryLocked(fs.addPlaceholderLocked(n), request.out)
	case reply == intent.ReplyLinkSource:
		fs.fillUncachedEntryLocked(fs.addPlaceholderLocked(n), request.out)
	case reply == intent.ReplyOnPath && directory != nil && !fs.needsVerificationLocked(directory):
		request.epoch, request.grant = directory.directory.verifiedEpoch, directory.directory.grant
		fs.fillEntryLocked(request, directory)
	default:
		return fuse.OK, false
	}
	return fuse.OK, true
}

func (fs intentFilter) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := fs.getNode(input.NodeId)
	fillReplyLocked := func() { out.SetTimeout(fs.fillAttributesLocked(n, &out.Attr)) }
	if pending := fs.intents.FindIntent(input.Pid); pending != nil {
		if status, isAnswered := fs.intents.AnswerCheck(pending, n.id, fillReplyLocked); isAnswered {
			return status
		}
	}
	wasFrozen := fs.intents.IsFrozen(n.getIntentDirectory())
	status := fs.fileSystem.GetAttr(cancel, input, out)
	if status.Ok() && wasFrozen {
		return fs.intents.AnswerFrozenCheck(input.Caller, n.getIntentDirectory(), fillReplyLocked)
	}
	return status
}

// getFixedPermissions returns nil unless n is a frozen directory or a placeholder.
func (n *node) getFixedPermissions() *pb.Inode {
	permissions := n.getIntentDirectory().GetFrozenPermissionsLocked()
	if permissions == nil && n.original != nil {
		return n.attributes
	}
	return permissions
}

// GetXAttr gives the kernel the ACL that belongs to the mode of a frozen directory or of a placeholder.
func (fs intentFilter) GetXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	var inode *pb.Inode
	if name == core.AccessACLName {
		fs.runLocked(func() { inode = fs.nodes[header.NodeId].getFixedPermissions() })
	}
	if inode == nil {
		return fs.fileSystem.GetXAttr(cancel, header, name, destination)
	}
	return permission.ReplyWithXattr(inode, name, destination)
}
