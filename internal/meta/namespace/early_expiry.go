// The expiry of a version removes all earlier ones. So a version whose retention ends before that of an earlier one
// expires early instead: it becomes unreadable and releases the chunks that no retained version shares, but
// its entry stays in the expiry queue, behind the earlier version, for the extents that are stored under its number.

package namespace

import (
	"cmp"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

type versionKey struct{ inode, number uint64 }

// retainedVersion is a version whose retention has not ended. The zero value means that there is none.
type retainedVersion struct {
	number  uint64
	endTime int64
}

// predecessorIndex finds the earlier versions that the versions of one ExpireVersions must not remove.
type predecessorIndex struct {
	*planner
	isRequested   map[versionKey]bool
	oldestByInode map[uint64]retainedVersion
}

func newPredecessorIndex(p *planner, requested []*pb.Pin) predecessorIndex {
	index := predecessorIndex{planner: p, isRequested: map[versionKey]bool{}, oldestByInode: map[uint64]retainedVersion{}}
	for _, version := range requested {
		index.isRequested[versionKey{version.GetInode(), version.GetVersionNumber()}] = true
	}
	return index
}

// findRetentionEnd returns until when a version of node below number is retained, or zero if
// none is. The calls for one inode must be in descending order of number.
func (p predecessorIndex) findRetentionEnd(node *inode, number uint64) int64 {
	if number == historyVersion || !p.hasClusterVersion(core.ClusterVersion4) {
		return 0
	}
	oldest, isKnown := p.oldestByInode[node.id]
	if !isKnown {
		oldest = p.findOldestRetained(node, number)
		p.oldestByInode[node.id] = oldest
	}
	if oldest.number >= number {
		return 0
	}
	return oldest.endTime
}

// findOldestRetained applies the active policy only to a version that is due or requested. The others
// keep their scheduled times, whatever path the file has at the moment.
func (p predecessorIndex) findOldestRetained(node *inode, endNumber uint64) retainedVersion {
	if node.ExpiredVersionNumber+1 >= endNumber {
		return retainedVersion{}
	}
	for key, value := range p.scanRange(tableVersion.makeKey(node.id, node.ExpiredVersionNumber+1), tableVersion.makeKey(node.id, endNumber)) {
		stored := decodeMessage[pb.StoredVersion](p.View, value)
		candidate := retainedVersion{number: getKeyNumber(key, 1), endTime: stored.GetExpiryTime()}
		if candidate.endTime <= p.now || p.isRequested[versionKey{node.id, candidate.number}] {
			candidate.endTime = getExpiryTime(stored.GetSupersedeTime(), p.getRetention(node, candidate.number, p.now))
		}
		if candidate.endTime > p.now && !stored.GetVersion().GetIntermediate() {
			return candidate
		}
	}
	return retainedVersion{}
}

// planEarlyExpiry returns the number of extents that the effect reads. A deleted inode is only rescheduled.
func (p *planner) planEarlyExpiry(node *inode, number uint64, endTime int64) (extentCount int) {
	effect := &pb.ExpiryEffect{VersionNumber: number, ExpiryTime: endTime}
	if !node.isDeletionEntry(number) {
		effect.RetainedPredecessor = cmp.Or(p.findRetainedVersion(node, number-1).GetRetainedPredecessor(), number-1)
	}
	p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_Reschedule{Reschedule: effect}})
	return len(p.listSupersededExtents(node, number, number))
}

// applyEarlyExpiry leaves the write of stored to the caller. It keeps an extent that reuses a chunk: the
// release of that chunk must wait for the descriptors that pin this version.
func (t *transaction) applyEarlyExpiry(node *inode, stored *pb.StoredVersion, retainedPredecessor uint64) {
	node.countVersion(stored, -1)
	stored.Version.Intermediate, stored.RetainedPredecessor = true, retainedPredecessor
	for _, e := range t.listSupersededExtents(node, stored.Version.Number, stored.Version.Number) {
		if e.FirstVersion > retainedPredecessor && e.BirthVersion == 0 {
			t.expireExtent(node, e)
		}
	}
}
