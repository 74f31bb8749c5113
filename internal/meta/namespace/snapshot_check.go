package namespace

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// checkSnapshotPair is checkPair for the tables of snapshots.
func (v *View) checkSnapshotPair(key, value []byte) error {
	switch table(key[0]) {
	case tableSnapshot:
		snapshot := decodeMessage[pb.Snapshot](v, value)
		directory := v.findInode(snapshot.Directory)
		return checkInvariant(directory.isLinked() && slices.Contains(directory.SnapshotIds, snapshot.Id) && v.isSnapshotPending(snapshot.Id) == snapshot.Pending &&
			v.findSnapshotByName(snapshot.Directory, snapshot.Name).GetId() == snapshot.Id, "a snapshot is indexed by its name and by its directory, which is linked")
	case tableSnapshotName:
		return checkInvariant(v.findSnapshot(getTrailingNumber(value)) != nil, "a snapshot's name refers to a snapshot")
	case tablePreserved:
		id := decodePreservedKey(key)
		return checkInvariant(v.findInode(id.Inode) != nil && v.hasKey(makeHoldKey(decodeMessage[pb.StoredPreserved](v, value).Holder, id)) &&
			(id.Link == nil || v.hasKey(makePreservedEntryKey(id))), "a preserved state or name has an inode and is indexed")
	case tablePreservedEntry:
		link := &pb.Link{Parent: getKeyNumber(key, 0), Name: getKeySuffix(key[:len(key)-1-numberSize], 1)}
		id := &pb.PreservedId{Inode: decodeMessage[pb.StoredPreserved](v, value).GetInode().GetId(), Sequence: getTrailingNumber(key), Link: link}
		return checkInvariant(v.findPreserved(id) != nil, "a preserved entry is a preserved name of its inode")
	case tableHold:
		preserved := v.findPreserved(decodePreservedKey(getKeySuffix(key, 1)))
		return checkInvariant(preserved != nil && preserved.Holder == getKeyNumber(key, 0), "a hold names the holder of a preserved state or name")
	default:
		return nil
	}
}

func (v *View) checkPreservedExtent(node *inode, lastVersion uint64) error {
	return checkInvariant(node != nil && v.findPreserved(&pb.PreservedId{Inode: node.id, Sequence: lastVersion &^ preservedExtentBit}) != nil,
		"a preserved extent belongs to a preserved state")
}

func (v *View) checkPreservedCounts(node *inode) error {
	if v.loadSettings().SnapshotEpoch == nil {
		return nil
	}
	var counts [2]uint32
	for key := range v.scanPrefix(tablePreserved.makeKey(node.id)) {
		counts[getKeyNumber(key, 1)]++
	}
	return cmp.Or(
		checkInvariant(counts == [2]uint32{node.PreservedStateCount, node.PreservedLinkCount}, "an inode counts its preserved states and names"),
		checkInvariant(!slices.ContainsFunc(node.SnapshotIds, func(id uint64) bool { return v.findSnapshot(id) == nil }), "a directory lists only existing snapshots"),
	)
}
