package namespace

import (
	"bytes"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// checkRetryCondition checks all but the base version. condition may be nil.
func (p *planner) checkRetryCondition(condition *pb.RetryCondition, target entry) error {
	if link := condition.GetLink(); link != nil {
		if named := p.findChild(link); named == nil || target.child == nil || named.id != target.child.id {
			return newEntryError(core.KindConflict, link, "was deleted or renamed after the save failed")
		}
	}
	nameTime := condition.GetNameTime()
	switch {
	case nameTime != 0 && p.wasRemovedAfter(target, nameTime):
		return newEntryError(core.KindConflict, target.link, "was created, and then deleted or renamed, after the save failed")
	case nameTime != 0 && condition.RequiresBaseVersion && target.parent.History.GetExpiredRemovalTime() > nameTime:
		return newEntryError(core.KindConflict, target.link, "may have been deleted or renamed after the save failed: its directory's history has expired")
	case condition.GetRequiresNoLock() && target.child != nil && p.isLockedByOtherLease(target.child):
		return newEntryError(core.KindConflict, target.link, "is locked by another client")
	}
	return nil
}

func (v *View) wasRemovedAfter(target entry, startTime int64) bool {
	for _, change := range v.scanHistory(target.parent, startTime+1) {
		if bytes.Equal(change.GetRemoval().GetName(), target.link.Name) {
			return true
		}
	}
	for key, value := range v.scanPrefix(tableDeparture.makeKey(target.parent.id)) {
		if int64(getKeyNumber(key, 1)) > startTime && bytes.Equal(decodeMessage[pb.StoredHistoryEntry](v, value).GetRemoval().GetName(), target.link.Name) {
			return true
		}
	}
	// A deletion below cluster version 3 is in no history.
	prefix := tableDeletedEntry.makeLinkPrefix(target.link)
	key := v.findFirstKey(prefix, prefix)
	return key != nil && v.loadInode(getTrailingNumber(key)).Deletion.GetTime() > startTime
}

// checkInodeIsUnused fails unless a deleted inode of request's name would still be retained.
func (p *planner) checkInodeIsUnused(id uint64, request *pb.CommitFile) error {
	if id == 0 || request.Link == nil {
		return nil
	}
	// SaveId.time is from the client's clock, and in a failed save of format 1 it is the end of the close.
	const timeMargin = 10 * time.Minute
	retention := p.evaluatePath(p.getPath(request.Link), nil, p.now).KeepVersions
	if p.findInode(id) != nil || getExpiryTime(request.SaveId.GetTime()-int64(timeMargin), retention) <= p.now {
		return newEntryError(core.KindConflict, request.Link, "may have been created by this save, and then deleted or renamed")
	}
	return nil
}

func (p *planner) isLockedByOtherLease(node *inode) bool {
	for key := range p.scanPrefix(tableLock.makeKey(node.id)) {
		if getTrailingNumber(key) != p.getLeaseID() {
			return true
		}
	}
	return false
}
