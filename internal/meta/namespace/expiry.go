package namespace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxExpiryKeyCount bounds the duration of one apply step. Once an ExpireVersions
// has removed this many extents and history entries, its other versions stay in the queue, due.
const maxExpiryKeyCount = 2048

// Expiry is an entry of the expiry queue: a retained version, a deleted inode under the number
// of its last version (zero unless it is a regular file), or an inode's history under the maximum number.
type Expiry struct {
	// Time is the end of retention, by the policy in force when the entry was written.
	Time int64
	// StartTime is when the version was superseded or the inode deleted.
	StartTime     int64
	Inode         core.InodeID
	VersionNumber uint64
	// IsDeletion reports that the entry stands for a deleted inode.
	IsDeletion bool
	// Owner is the only site that can expire the entry.
	Owner core.SiteID
}

// ListExpiries returns up to limit entries, of every owner, that follow after and whose
// Time is at most dueTime, in order of Time. The zero Expiry precedes all entries.
func (v *View) ListExpiries(after Expiry, dueTime int64, limit int) ([]Expiry, error) {
	start := getNextKey(makeExpiryKey(after.Time, uint64(after.Inode), after.VersionNumber))
	pairs := v.scanRange(start, makeExpiryKey(dueTime, math.MaxUint64, 0))
	page := collectPage(pairs, limit, func(key, _ []byte) Expiry {
		expiry := Expiry{Time: int64(getKeyNumber(key, 0)), Inode: core.InodeID(getKeyNumber(key, 1)), VersionNumber: getKeyNumber(key, 2)}
		v.requestRetention(expiry.Inode, expiry.VersionNumber)
		return expiry
	})
	for index := range page {
		expiry := &page[index]
		node := v.loadInode(uint64(expiry.Inode))
		expiry.StartTime, _, _ = v.findRetention(node, expiry.VersionNumber)
		expiry.IsDeletion, expiry.Owner = node.isDeletionEntry(expiry.VersionNumber), v.getObject(node).Owner
	}
	return finishRead(v, page, nil)
}

// GetRetention returns how long the active policy keeps the entry of the expiry queue with id and versionNumber.
func (v *View) GetRetention(id core.InodeID, versionNumber uint64, now int64) (time.Duration, error) {
	return readFromInode(v, id, func(node *inode) time.Duration { return v.getRetention(node, versionNumber, now) })
}

// getRetention evaluates the conditions of rules on a superseded version's own size and modification time.
func (v *View) getRetention(node *inode, versionNumber uint64, now int64) time.Duration {
	if node.isExpiredButPreserved() { // A purge may have ended the retention that the rules still give.
		return 0
	}
	rules := v.loadPolicy()
	if rules == nil {
		return policy.DefaultKeepVersions
	}
	if node.isDirectory() {
		return v.getRetentionAtPaths([]string{v.getRulePath(node)}, node, now)
	}
	attributes := node.getPolicyAttributes()
	if stored := v.findRetainedVersion(node, versionNumber); stored != nil && v.hasClusterVersion(core.ClusterVersion4) {
		attributes = policy.Attributes{Size: stored.GetVersion().GetSize(), ModifyTime: *cmp.Or(stored.ModifyTime, new(stored.GetVersion().GetCommitTime()))}
	}
	return v.evaluateRules(rules, node, attributes, now).KeepVersions
}

// getRetentionAtPaths keeps a directory for as long as anything below it, which is found only through it.
func (v *View) getRetentionAtPaths(paths []string, node *inode, now int64) time.Duration {
	rules := v.loadPolicy()
	if rules != nil && node.isDirectory() && v.hasClusterVersion(core.ClusterVersion3) {
		return rules.GetScope(paths[0]).GetLongestRetention()
	}
	return rules.EvaluateLinks(paths, node.getPolicyAttributes(), now).KeepVersions
}

// getExpiryTime saturates instead of overflowing.
func getExpiryTime(startTime int64, retention time.Duration) int64 {
	startTime = max(startTime, 0)
	return startTime + min(int64(retention), math.MaxInt64-startTime)
}

// isDeletionEntry reports whether an expiry entry with versionNumber stands for the whole inode.
func (n *inode) isDeletionEntry(versionNumber uint64) bool {
	return !n.isLinked() && versionNumber == n.VersionNumber
}

// findRetention returns when the retention of an expiry entry started and is scheduled to end.
func (v *View) findRetention(node *inode, versionNumber uint64) (startTime, expiryTime int64, exists bool) {
	if versionNumber == historyVersion {
		return node.History.GetFirstTime(), node.History.GetExpiryTime(), node.hasHistory()
	}
	if node.isDeletionEntry(versionNumber) {
		return node.Deletion.Time, node.Deletion.ExpiryTime, true
	}
	stored := v.findRetainedVersion(node, versionNumber)
	return stored.GetSupersedeTime(), stored.GetExpiryTime(), stored != nil
}

// planExpireVersions takes each inode's versions newest first, because expiring one expires all earlier ones.
func (p *planner) planExpireVersions(request *pb.ExpireVersions) {
	versions := slices.SortedFunc(slices.Values(request.GetVersions()), func(a, b *pb.Pin) int {
		return cmp.Or(cmp.Compare(a.GetInode(), b.GetInode()), cmp.Compare(b.GetVersionNumber(), a.GetVersionNumber()))
	})
	var expiredInode, expiredHistoryInode uint64
	var isHistoryRemoved bool
	keyCount := 0
	predecessors := newPredecessorIndex(p, versions)
	for _, version := range versions {
		node, isHistory := p.findInode(version.GetInode()), version.GetVersionNumber() == historyVersion
		if node == nil || node.id == expiredInode || (isHistory && node.id == expiredHistoryInode) || !p.isOwned(node) {
			continue
		}
		startTime, scheduledTime, exists := p.findRetention(node, version.VersionNumber)
		if !exists {
			continue
		}
		effect, retention := &pb.ExpiryEffect{VersionNumber: version.VersionNumber}, p.getRetention(node, version.VersionNumber, p.now)
		if expiryTime := getExpiryTime(startTime, retention); expiryTime > p.now || keyCount >= maxExpiryKeyCount {
			if expiryTime != scheduledTime {
				effect.ExpiryTime = expiryTime
				p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_Reschedule{Reschedule: effect}})
			}
			continue
		}
		if endTime := predecessors.findRetentionEnd(node, version.VersionNumber); endTime != 0 {
			keyCount += p.planEarlyExpiry(node, version.VersionNumber, endTime)
			continue
		}
		// A deleted inode expires after its history, which may take several commands.
		if isHistory || (node.isDeletionEntry(version.VersionNumber) && node.hasHistory()) {
			if node.id != expiredHistoryInode {
				var entryCount int
				entryCount, isHistoryRemoved = p.planHistoryExpiry(node, retention)
				expiredHistoryInode, keyCount = node.id, keyCount+entryCount
			}
			if isHistory || !isHistoryRemoved {
				continue
			}
		}
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_Expire{Expire: effect}})
		expiredInode = node.id
		keyCount += p.countExpiringExtents(node, version.VersionNumber)
	}
}

func (v *View) countExpiringExtents(node *inode, lastNumber uint64) (count int) {
	for range v.scanRange(tableExtent.makeKey(node.id, node.ExpiredVersionNumber+1), tableExtent.makeKey(node.id, lastNumber+1)) {
		count++
	}
	if node.isDeletionEntry(lastNumber) {
		count += 1 + int(node.OtherExtentCount)
	}
	return count
}

func (t *transaction) applyExpiry(node *inode, effect *pb.ExpiryEffect) {
	if effect.GetVersionNumber() == historyVersion {
		t.expireHistory(node, effect)
	} else {
		t.expireVersions(node, effect.GetVersionNumber())
	}
}

func (t *transaction) expireVersions(node *inode, lastNumber uint64) {
	// Starting above the versions expired earlier avoids scanning their tombstones.
	firstNumber := node.ExpiredVersionNumber + 1
	node.ExpiredVersionNumber = lastNumber
	for key, value := range t.scanRange(tableVersion.makeKey(node.id, firstNumber), tableVersion.makeKey(node.id, lastNumber+1)) {
		stored := decodeMessage[pb.StoredVersion](t.View, value)
		if t.recordsHistory() {
			node.ExpiredVersionTime = max(node.ExpiredVersionTime, stored.SupersedeTime)
		}
		node.countVersion(stored, -1)
		t.deleteKey(makeExpiryKey(stored.ExpiryTime, node.id, getKeyNumber(key, 1)))
		t.deleteKey(key)
	}
	for _, expired := range t.listSupersededExtents(node, firstNumber, lastNumber) {
		t.expireExtent(node, expired)
	}
	if node.isDeletionEntry(lastNumber) {
		t.expireInode(node)
	}
}

func (t *transaction) expireInode(node *inode) {
	for _, expired := range t.listCurrentExtents(node) {
		t.expireExtent(node, expired)
	}
	if node.isPreserved() {
		t.keepForSnapshots(node)
		return
	}
	t.expireLocks(node.id)
	t.setDeletionKeys(node, false)
	t.setOwner(node, nil)
	t.removeInode(node)
}

func (t *transaction) rescheduleExpiry(node *inode, effect *pb.ExpiryEffect) {
	if effect.GetVersionNumber() == historyVersion {
		t.deleteKey(makeHistoryExpiryKey(node))
		t.scheduleHistoryExpiry(node, effect.GetExpiryTime())
	} else if node.isDeletionEntry(effect.GetVersionNumber()) {
		t.setDeletionKeys(node, false)
		node.Deletion.ExpiryTime = effect.GetExpiryTime()
		t.setDeletionKeys(node, true)
	} else if stored := t.findRetainedVersion(node, effect.GetVersionNumber()); stored != nil {
		t.deleteKey(makeExpiryKey(stored.ExpiryTime, node.id, effect.GetVersionNumber()))
		stored.ExpiryTime = effect.GetExpiryTime()
		if effect.GetRetainedPredecessor() != 0 {
			t.applyEarlyExpiry(node, stored, effect.GetRetainedPredecessor())
		}
		t.writeRetainedVersion(node, stored)
	}
}
