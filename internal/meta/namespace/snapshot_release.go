package namespace

import (
	"bytes"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Each preserved state or name is indexed by one snapshot that shows it, its holder. Once that is deleted, the inode's
// owner assigns it to another or releases it. What was preserved for a pending snapshot has holder zero, and is reviewed likewise.

// ListReviewable returns the states and names of owner's inodes that need a ReviewPreserved, after at most limit steps
// from cursor. It also returns the cursor of the next call, which is nil at the end.
func (v *View) ListReviewable(owner core.SiteID, cursor []byte, limit int) (ids []*pb.PreservedId, next []byte, err error) {
	prefix := tableHold.makeKey()
	for next = slices.MaxFunc([][]byte{prefix, cursor}, bytes.Compare); limit > 0; limit-- {
		key := v.findFirstKey(prefix, next)
		if key == nil {
			return ids, nil, v.err
		}
		holder, id := getKeyNumber(key, 0), decodePreservedKey(getKeySuffix(key, 1))
		if holder != 0 && v.hasKey(tableSnapshot.makeKey(holder)) {
			next = tableHold.makeKey(holder + 1)
			continue
		}
		next = getNextKey(key)
		if v.getObject(v.loadInode(id.Inode)).Owner == owner && (holder != 0 || !v.awaitsPendingSnapshot(id)) {
			ids = append(ids, id)
		}
	}
	return ids, next, v.err
}

func (v *View) awaitsPendingSnapshot(id *pb.PreservedId) bool {
	return slices.ContainsFunc(v.loadSettings().PendingSnapshots, getEpochRange(v.loadPreserved(id)).contains)
}

// findShownInode returns the inode that a snapshot must have in its tree to show id, or nil.
func (v *View) findShownInode(id *pb.PreservedId) *inode {
	if id.GetLink() != nil {
		return v.findInode(id.Link.Parent)
	}
	return v.findInode(id.GetInode())
}

// planReviewPreserved leaves the rest of the request once it has released maxExpiryKeyCount extents.
func (p *planner) planReviewPreserved(request *pb.ReviewPreserved) {
	isReviewed, extentCount := map[string]bool{}, 0
	for _, id := range request.GetIds() {
		node, preserved, key := p.findInode(id.GetInode()), p.findPreserved(id), string(makePreservedKey(id))
		if preserved == nil || isReviewed[key] || !p.isOwned(node) || extentCount >= maxExpiryKeyCount {
			continue
		}
		isReviewed[key] = true
		switch holder, isNeeded := p.chooseHolder(p.findShownInode(id), getEpochRange(preserved)); {
		case !isNeeded:
			p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Release{Release: id}})
			if id.Link == nil && node.isRegular() {
				extentCount += len(p.listPreservedExtents(node, id.Sequence))
			}
		case holder != preserved.Holder:
			p.addSnapshotEffect(&pb.SnapshotEffect{Change: &pb.SnapshotEffect_Reassign{Reassign: &pb.PreservedAssignment{Id: id, Holder: holder}}})
		}
	}
}

func (t *transaction) reassignPreserved(assignment *pb.PreservedAssignment) {
	preserved := t.loadPreserved(assignment.GetId())
	t.deleteKey(makeHoldKey(preserved.Holder, assignment.GetId()))
	t.writePreserved(assignment.GetId(), preserved, assignment.GetHolder())
}

func (t *transaction) releasePreserved(id *pb.PreservedId) {
	node := t.modifyInode(id.GetInode())
	t.deleteKey(makeHoldKey(t.loadPreserved(id).Holder, id))
	t.deleteKey(makePreservedKey(id))
	if id.GetLink() != nil {
		node.PreservedLinkCount--
		t.deleteKey(makePreservedEntryKey(id))
	} else {
		for _, preserved := range t.listPreservedExtents(node, id.GetSequence()) {
			t.expireExtent(node, preserved)
		}
		node.PreservedStateCount--
	}
	if node.isExpiredButPreserved() && !node.isPreserved() {
		t.rescheduleExpiry(node, &pb.ExpiryEffect{VersionNumber: node.VersionNumber, ExpiryTime: t.record.Time})
	}
}

// GetSnapshotUsage returns one page of the bytes that are charged to a snapshot.
func (v *View) GetSnapshotUsage(query *pb.SnapshotUsageQuery) (*pb.SnapshotUsage, error) {
	usage, prefix, readCount := &pb.SnapshotUsage{}, tableHold.makeKey(query.GetId()), 0
	for key := range v.scanRange(slices.MaxFunc([][]byte{prefix, query.GetCursor()}, bytes.Compare), getPrefixEnd(prefix)) {
		if readCount >= core.MaxListCount {
			usage.Cursor = bytes.Clone(key)
			break
		}
		readCount++
		if id := decodePreservedKey(getKeySuffix(key, 1)); id.Link == nil {
			readCount += v.addStateUsage(usage, query.GetId(), v.loadInode(id.Inode), id.Sequence)
		}
	}
	return finishRead(v, usage, nil)
}

// addStateUsage charges a chunk to the last preserved state that names it. It returns the number of extents that it has read.
func (v *View) addStateUsage(usage *pb.SnapshotUsage, snapshot uint64, node *inode, sequence uint64) int {
	isSharedBySequence := map[uint64]bool{}
	isShared := func(key *pb.StoredExtentKey) bool {
		if key.LastVersion&preservedExtentBit == 0 {
			return false
		}
		id := &pb.PreservedId{Inode: node.id, Sequence: key.LastVersion &^ preservedExtentBit}
		if _, isKnown := isSharedBySequence[id.Sequence]; !isKnown {
			isSharedBySequence[id.Sequence] = v.isShownByAnother(node, getEpochRange(v.loadPreserved(id)), snapshot)
		}
		return isSharedBySequence[id.Sequence]
	}
	extents := v.listPreservedExtents(node, sequence)
	for _, e := range extents {
		keys := v.findChunk(e.Chunk.Id).GetExtents()
		if slices.ContainsFunc(keys, func(key *pb.StoredExtentKey) bool {
			return key.LastVersion > e.lastVersion || key.LastVersion == currentVersion && node.isLinked()
		}) {
			continue
		}
		usage.HeldBytes += uint64(e.Chunk.Length)
		if !slices.ContainsFunc(keys, isShared) {
			usage.ExclusiveBytes += uint64(e.Chunk.Length)
		}
	}
	return len(extents)
}

func (v *View) isShownByAnother(node *inode, within epochRange, snapshot uint64) bool {
	for id := range v.scanShowingSnapshots(node, within) {
		if id != snapshot {
			return true
		}
	}
	return false
}
