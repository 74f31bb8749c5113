package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/mount/task"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/proto/pb"
)

// entryRequest is a request that answers with a directory entry.
type entryRequest struct {
	thread uint32
	uid    uint32
	parent *node
	name   string
	epoch  uint64            // The directory epoch before the client was called.
	grant  *delegation.Grant // Of the name, from before the client was called. May be nil.
	out    *fuse.EntryOut

	knownDirectory
	walk     *walk         // The result of findWalk.
	callKind proc.CallKind // Set if a walk gave the answer. CallStat stands for any call that goes on below the directory.
}

func (fs *fileSystem) newEntryRequest(header *fuse.InHeader, name string, out *fuse.EntryOut) entryRequest {
	return entryRequest{thread: header.Pid, uid: header.Uid, parent: fs.getNode(header.NodeId), name: name, epoch: fs.directoryEpoch.Load(), out: out}
}

func (r entryRequest) getLink() fsclient.Link { return r.parent.getChildLink(r.name) }

func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer func() { fs.dropRebasedPages(out.NodeId) }()
	if fs.lookUpHiddenName(name, out) {
		return fuse.OK
	}
	request := fs.newEntryRequest(header, name, out)
	fs.client.Meta().RecordLoad(load.Source{UID: header.Uid, Directory: uint64(request.parent.inode)}, load.Amount{Operations: 1})
	fs.moveEntryInUse(request)
	if status := fs.startLookup(request); !status.Ok() {
		return status
	}
	status := fs.answerLookup(request)
	if status == statusStale {
		fs.startProbe(request)
	} else if status.Ok() {
		fs.dropFormerEntry(request)
	}
	fs.finishLookup(header.Pid, status)
	fs.denials.CheckLookup(header.Caller, task.Lookup{ParentID: header.NodeId, Name: name, Reply: out}, status)
	return status
}

func (fs *fileSystem) answerLookup(request entryRequest) fuse.Status {
	request.walk = fs.findWalk(request.thread, walkRequest{request.parent, request.name})
	if status, isAnswered := fs.lookUpSealedEntry(request); isAnswered {
		return status
	}
	if status, isAnswered := fs.lookUpDelegatedDirectory(request); isAnswered {
		return status
	}
	status, isOutdated := fs.lookUpEntry(request, false)
	if isOutdated {
		request.walk = nil
		fs.runLocked(func() { fs.intents.EndEarlyLookupLocked(request.thread) })
		status, _ = fs.lookUpEntry(request, true)
	}
	return status
}

func (fs *fileSystem) lookUpDelegatedDirectory(request entryRequest) (status fuse.Status, isAnswered bool) {
	var n *node
	fs.runLocked(func() { n = fs.findDelegatedDirectoryLocked(request) })
	if n == nil {
		return fuse.OK, false
	}
	if status := fs.validateWalk(request.thread, request.parent, request.name); !status.Ok() {
		return status, true
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	n = fs.findDelegatedDirectoryLocked(request)
	if n != nil {
		request.grant = n.directory.grant
		fs.fillEntryLocked(request, n)
	}
	return fuse.OK, n != nil
}

// lookUpEntry answers request. Unless isLastAttempt is set, it gives up if it has waited for an fsync,
// or finds a draft that was closed meanwhile, whose commit the client's answer may lack.
func (fs *fileSystem) lookUpEntry(request entryRequest, isLastAttempt bool) (status fuse.Status, isOutdated bool) {
	entry, err := fs.findEntry(&request)
	if err == nil && !isLastAttempt {
		if isOutdated, err = fs.waitForFsync(request.thread, entry); isOutdated && err == nil {
			return fuse.OK, true
		}
	}
	if err != nil && !core.IsNotFound(err) {
		return fs.reportEntryError(request, "lookup", err), false
	}
	if status := fs.validateWalk(request.thread, request.parent, request.name); !status.Ok() {
		return status, false
	}
	callKind := request.callKind
	if err == nil && core.IsDirectory(entry.Inode) && callKind == proc.CallUnknown {
		callKind = proc.ReadCallKind(request.thread)
	}
	mayPrecedeOpen := err == nil && entry.Inode.GetType() == pb.FileType_FILE_TYPE_REGULAR &&
		(callKind == proc.CallWalk || callKind == proc.CallUnknown && !fs.isFileDelegated(request.getLink()) && proc.MayBeOpening(request.thread))
	isPrivate := err == nil && fs.needsPrivateNode(request.thread, entry)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	var n *node
	switch {
	case err != nil:
	case entry.Inode.GetType() != pb.FileType_FILE_TYPE_REGULAR:
		n = fs.getOrAddNodeLocked(newNodeKey(entry.Inode), entry)
	case entry.DraftID != 0 && fs.nodesByKey[nodeKey{draftID: entry.DraftID}] == nil && !isLastAttempt:
		return fuse.OK, true
	case isPrivate:
		n = fs.addNodeLocked(entry)
	default:
		n = fs.reserveFileNodeLocked(request, entry)
	}
	if n == nil {
		fs.setChildLocked(request.parent, request.name, nil)
		return fuse.ENOENT, false
	}
	if n == request.expected {
		n.setAttributeGrants(request.attributeGrants)
	}
	fs.directoryLookups.addLookup(directoryLookup{thread: request.thread, nodeID: n.id, kind: callKind, mayPrecedeOpen: mayPrecedeOpen, time: time.Now()})
	fs.fillEntryLocked(request, n)
	return fuse.OK, false
}

// selectFileNodeLocked returns the node through which a thread may use entry in
// the given way, or nil if the file does not exist. If isRepeated, the thread has no retry left, so
// it does not share the readers' node, which another reader's lock can make unsuitable before the OPEN.
func (fs *fileSystem) selectFileNodeLocked(entry *fsclient.Entry, access accessMode, isRepeated bool) *node {
	if entry.DraftID != 0 {
		draft := fs.nodesByKey[nodeKey{draftID: entry.DraftID}]
		// As for an existing file, a truncation starts its own draft. But only the first draft can use a reservation.
		if entry.Committed == nil && access == accessTruncate && draft != nil && !draft.open.isExclusive {
			return fs.addNodeLocked(entry)
		}
		if entry.Committed == nil || draft != nil && draft.open.allowsAccess(access) {
			return draft
		}
		entry = entry.Committed
	}
	key := newNodeKey(entry.Inode)
	switch {
	case access == accessRead && !isRepeated:
		return fs.getOrAddNodeLocked(key, entry)
	case access == accessWrite:
		key.forWriting = true
		if n := fs.nodesByKey[key]; n != nil && n.open != nil && !n.open.allowsAccess(access) {
			delete(fs.nodesByKey, key)
		}
		return fs.getOrAddNodeLocked(key, entry)
	default:
		return fs.addNodeLocked(entry)
	}
}

// fillEntryLocked answers request with n, which gives the kernel a reference.
func (fs *fileSystem) fillEntryLocked(request entryRequest, n *node) {
	fs.setChildLocked(request.parent, request.name, n)
	n.lookupCount++
	fs.markUsedLocked(n)
	request.out.NodeId = n.id
	request.out.SetAttrTimeout(fs.fillAttributesLocked(n, &request.out.Attr))
	if n.directory != nil {
		request.out.SetEntryTimeout(fs.recordDirectoryLookupLocked(n, request))
	}
}

// fillUncachedEntryLocked answers a lookup with n, and records nothing about the name.
func (fs *fileSystem) fillUncachedEntryLocked(n *node, out *fuse.EntryOut) {
	n.lookupCount++
	*out = fuse.EntryOut{NodeId: n.id}
	fs.fillAttributesLocked(n, &out.Attr)
}

// lookUpHiddenName answers the LOOKUP of an access by package selfaccess, and reports whether name is that.
func (fs *fileSystem) lookUpHiddenName(name string, out *fuse.EntryOut) bool {
	nodeID := fs.accessor.FindHiddenNode(name)
	if nodeID == 0 {
		return false
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	n := fs.nodes[nodeID]
	if n == nil {
		return false
	}
	n.lookupCount++
	out.NodeId = n.id
	fs.fillAttributesLocked(n, &out.Attr)
	return true
}
