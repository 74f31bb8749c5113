package namespace

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file records and expires history; past.go reads it.
//
// Each inode has a log, ordered by commit time, of the states that changes have ended: its earlier
// permissions and, for a directory, its removed entries. Each entry of a directory has the time at
// which it was added. With the retained versions, that determines the tree at any recent time.
//
// Only an inode's owner writes its log, so concurrent records commute: an entry that another site removes
// is first stored as a departure. A log has one key in the expiry queue and expires from its start. The
// inode keeps the time of the latest expired entry, so that a reader can tell absence from expiry.

// historyVersion is the version number that stands for an inode's history in the expiry queue.
const historyVersion = math.MaxUint64

// recordScope is the state that the effects of one record share.
type recordScope struct {
	createdInode  uint64
	unlinks       []unlink
	snapshotEpoch core.Vector
}

// unlink says where and when an inode lost the name that the record is about to replace.
type unlink struct {
	inode, parent uint64
	time          int64
}

func makeHistoryPrefix(id uint64, commitTime int64) []byte {
	return tableHistory.makeKey(id, uint64(max(commitTime, 0)))
}

func makeHistoryExpiryKey(node *inode) []byte {
	return makeExpiryKey(node.History.GetExpiryTime(), node.id, historyVersion)
}

func (n *inode) hasHistory() bool { return n.History.GetLastSequence() != 0 }

// getPermissions returns only the mode, owner, group and ACLs.
func (n *inode) getPermissions() *pb.Inode {
	acls := slices.DeleteFunc(slices.Clone(n.Xattrs), func(xattr *pb.Xattr) bool { return !core.IsACLName(string(xattr.Name)) })
	return &pb.Inode{Mode: n.Mode, Uid: n.Uid, Gid: n.Gid, Xattrs: acls}
}

func changesPermissions(node *inode, change *pb.AttributeChange) bool {
	changed := &pb.Inode{Mode: node.Mode, Uid: node.Uid, Gid: node.Gid, Xattrs: node.Xattrs}
	return core.ApplyAttributes(changed, change) == nil && !core.HaveEqualPermissions(changed, node.getPermissions())
}

// scanHistory yields the time and the content of each history entry of node from startTime on.
func (v *View) scanHistory(node *inode, startTime int64) iter.Seq2[int64, *pb.StoredHistoryEntry] {
	return func(yield func(int64, *pb.StoredHistoryEntry) bool) {
		if !node.hasHistory() {
			return
		}
		// Starting at FirstTime avoids scanning the tombstones of expired entries.
		for key, value := range v.scanAfter(tableHistory.makeKey(node.id), makeHistoryPrefix(node.id, max(startTime, node.History.FirstTime))) {
			if !yield(int64(getKeyNumber(key, 1)), decodeMessage[pb.StoredHistoryEntry](v, value)) {
				return
			}
		}
	}
}

// getFirstHistoryExpiryTime returns Effect.history_expiry_time for a change that is recorded in the history of node.
func (p *planner) getFirstHistoryExpiryTime(node *inode) int64 {
	if node.hasHistory() || !p.hasClusterVersion(core.ClusterVersion3) {
		return 0
	}
	return getExpiryTime(p.now, p.getRetention(node, historyVersion, p.now))
}

// planHistoryExpiry expires about maxExpiryKeyCount of the entries that are due, and reports whether none remains.
func (p *planner) planHistoryExpiry(node *inode, retention time.Duration) (entryCount int, isRemoved bool) {
	effect := &pb.ExpiryEffect{VersionNumber: historyVersion}
	p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_Expire{Expire: effect}})
	isInodeDue := !node.isLinked() && getExpiryTime(node.Deletion.Time, retention) <= p.now
	for entryTime := range p.scanHistory(node, 0) {
		expiryTime := getExpiryTime(entryTime, retention)
		if (expiryTime > p.now && !isInodeDue) || (entryCount >= maxExpiryKeyCount && entryTime > effect.HistoryCutoffTime) {
			effect.ExpiryTime = expiryTime
			return entryCount, false
		}
		effect.HistoryCutoffTime = entryTime
		entryCount++
	}
	return entryCount, true
}

func (t *transaction) recordsHistory() bool { return t.record.Format >= core.ClusterVersion3 }

func (t *transaction) finishRecordHistory() {
	t.recordScope = recordScope{unlinks: t.unlinks[:0]}
	if !t.recordsHistory() && t.hasClusterVersion(core.ClusterVersion3) {
		t.advanceHistoryStart() // The record's site had yet to apply the raise of the cluster version.
	}
}

// advanceHistoryStart moves the start of history past the current record. It uses this site's time of
// applying it, which also follows every record applied earlier. So the value differs between sites.
func (t *transaction) advanceHistoryStart() {
	startTime := max(t.readHistoryStartTime(), t.now, t.record.Time)
	t.writeBytes(tableHistoryStart.makeKey(), binary.BigEndian.AppendUint64(nil, uint64(startTime)))
}

func (v *View) readHistoryStartTime() (startTime int64) {
	if !v.hasClusterVersion(core.ClusterVersion3) {
		return math.MaxInt64
	}
	v.readValue(tableHistoryStart.makeKey(), func(value []byte) { startTime = int64(getTrailingNumber(value)) })
	return startTime
}

// encodeLinkOrigin returns the pb.StoredLinkOrigin of the new name link, in the buffer of encodeMessage.
func (t *transaction) encodeLinkOrigin(node *inode, link *pb.Link) []byte {
	if !t.recordsHistory() {
		return nil
	}
	origin := &pb.StoredLinkOrigin{Time: t.record.Time, SnapshotEpoch: t.snapshotEpoch}
	for _, previous := range t.unlinks {
		if previous.inode != node.id {
			continue
		}
		origin.UnlinkedDuration = t.record.Time - previous.time
		if previous.parent != link.GetParent() {
			origin.PreviousParent = previous.parent
		}
	}
	return t.encodeMessage(origin)
}

// recordRemoval precedes the application of a remove_link effect.
func (t *transaction) recordRemoval(node *inode, effect *pb.Effect) {
	if !t.recordsHistory() {
		return
	}
	link := effect.GetRemoveLink()
	removal := &pb.StoredRemoval{Name: link.GetName(), Entry: t.readBytes(makeEntryKey(link))}
	removal.RemovedHardLink = node.HardLinked && t.record.Format >= core.ClusterVersion4 &&
		!slices.ContainsFunc(t.record.Effects, func(other *pb.Effect) bool { return other.Inode == node.id && other.GetAddLink() != nil })
	if removal.RemovedHardLink {
		node.addRemovedLink(&pb.StoredRemovedLink{Parent: link.GetParent(), Time: t.record.Time})
	}
	parent, entry := t.modifyInode(link.GetParent()), &pb.StoredHistoryEntry{State: &pb.StoredHistoryEntry_Removal{Removal: removal}}
	if effect.GetHasForeignParent() {
		t.addDeparture(parent, entry)
	} else {
		t.appendHistory(parent, t.record.Time, effect, entry)
	}
	t.unlinks = append(t.unlinks, unlink{inode: node.id, parent: link.GetParent(), time: t.record.Time})
}

// recordPermissions precedes the application of a set_attributes effect.
func (t *transaction) recordPermissions(node *inode, effect *pb.Effect) {
	if t.recordsHistory() && node.id != t.createdInode && changesPermissions(node, effect.GetSetAttributes()) {
		t.appendHistory(node, t.record.Time, effect, &pb.StoredHistoryEntry{State: &pb.StoredHistoryEntry_Permissions{Permissions: node.getPermissions()}})
	}
}

func (t *transaction) appendHistory(node *inode, commitTime int64, effect *pb.Effect, entry *pb.StoredHistoryEntry) {
	if node.History == nil {
		node.History = &pb.StoredHistory{}
	}
	history := node.History
	if !node.hasHistory() {
		history.FirstTime = commitTime
		t.scheduleHistoryExpiry(node, effect.GetHistoryExpiryTime())
	}
	history.FirstTime = min(history.FirstTime, commitTime) // The previous owner's clock may be ahead.
	history.LastSequence++
	t.writeMessage(binary.BigEndian.AppendUint64(makeHistoryPrefix(node.id, commitTime), history.LastSequence), entry)
}

func (t *transaction) scheduleHistoryExpiry(node *inode, expiryTime int64) {
	node.History.ExpiryTime = expiryTime
	t.writeBytes(makeHistoryExpiryKey(node), nil)
}

func (t *transaction) expireHistory(node *inode, effect *pb.ExpiryEffect) {
	history := node.History
	t.deleteKey(makeHistoryExpiryKey(node))
	for key, value := range t.scanAfter(tableHistory.makeKey(node.id), makeHistoryPrefix(node.id, history.FirstTime)) {
		switch entryTime := int64(getKeyNumber(key, 1)); {
		case entryTime > effect.GetHistoryCutoffTime():
			history.FirstTime = entryTime
			t.scheduleHistoryExpiry(node, effect.GetExpiryTime())
			return
		case decodeMessage[pb.StoredHistoryEntry](t.View, value).GetRemoval() != nil:
			history.ExpiredRemovalTime = max(history.ExpiredRemovalTime, entryTime)
		default:
			history.ExpiredPermissionsTime = max(history.ExpiredPermissionsTime, entryTime)
		}
		t.deleteKey(key)
	}
	history.LastSequence, history.FirstTime, history.ExpiryTime = 0, 0, 0
}
