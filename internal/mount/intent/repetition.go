package intent

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Reply says how to answer a LOOKUP of a repeated walk.
type Reply int

// Values of Reply.
const (
	ReplyAsUsual    Reply = iota // The intent is canceled.
	ReplyOnPath                  // The name leads to a parent. A verified directory needs no barrier, because the first walk passed one.
	ReplyMissing                 // ENOENT.
	ReplySameNode                // The node, uncached.
	ReplyLinkedNode              // A placeholder of the node, whose link count has changed.
	ReplyLinkSource              // A placeholder of the node.
)

// AnswerLookupLocked takes a LOOKUP of the thread of i. After the commit it answers the changed names as before it.
func (i *Intent) AnswerLookupLocked(parent *Directory, name string) (Reply, Node) {
	names, source := i.change.Names, i.change.LinkSource
	switch index := slices.IndexFunc(names, func(changed Name) bool { return changed.Parent == parent && changed.Name == name }); {
	case i.state == intentCanceled:
		return ReplyAsUsual, nil
	case index < 0 && parent == source.Parent && name == source.Name:
		i.hasPrivateSource = i.credentials.CanLink(source.Node.GetAttributes())
		return ReplyLinkSource, source.Node
	case index < 0:
		return ReplyOnPath, nil
	case i.state != intentCommitted: // The thread has the lock again.
		i.cancel()
		return ReplyAsUsual, nil
	case names[index].node == nil:
		return ReplyMissing, nil
	case index == len(names)-1 && names[index].hasOtherNames:
		// The kernel will reduce the link count of the last name, which a lookup may have reduced already.
		return ReplyLinkedNode, names[index].node
	default:
		return ReplySameNode, names[index].node
	}
}

// RecordLookupLocked follows each LOOKUP of the thread of i that found a node. For a placeholder, nodeID is that of its original.
func (i *Intent) RecordLookupLocked(name string, nodeID uint64, symlinkTarget string) {
	i.walk.recordLookup(name, nodeID, symlinkTarget)
}

// AnswerCheck takes a GETATTR of the thread of pending, and commits if that ends its walk. It calls fillReplyLocked unless pending is canceled.
func (t *Table) AnswerCheck(pending *Intent, nodeID uint64, fillReplyLocked func()) (status fuse.Status, isAnswered bool) {
	var isLast bool
	t.runLocked(func() { isLast = pending.walk.recordCheck(nodeID) })
	if isLast {
		status = t.commitIntent(pending)
	}
	t.options.Lock.Lock()
	defer t.options.Lock.Unlock()
	if pending.state == intentCanceled {
		return status, !status.Ok()
	}
	fillReplyLocked()
	return fuse.OK, true
}

// commitIntent runs at the end of the repeated walk. It leaves pending committed, canceled or, after an error, ended.
func (t *Table) commitIntent(pending *Intent) fuse.Status {
	canCommit := pending.change.CommitsUnlocked && t.calls.WaitForCall(pending.change.Caller.Pid) == pending.call
	t.runLocked(func() {
		canCommit = canCommit && pending.state == intentWalking && (pending.change.LinkSource.Node == nil || pending.hasPrivateSource)
		if canCommit {
			pending.state = intentCommitting
		} else {
			pending.cancel()
		}
	})
	if !canCommit {
		return t.waitUntilUnfrozen(pending.change.Caller.Pid, pending.change.RemovedDirectory, unlockedStallTimeout)
	}
	nameChanges.WithLabelValues("unlocked").Inc()
	result, status := pending.change.Commit()
	if !status.Ok() {
		t.endIntent(pending)
		return status
	}
	t.runLocked(func() { pending.state, pending.result, pending.commitTime = intentCommitted, result, time.Now() })
	return fuse.OK
}
