package namespace

import (
	"iter"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// epochRange is the set of snapshots that end covers and start does not.
type epochRange struct{ start, end core.Vector }

// newSingleEpochRange returns the range that has only snapshot id.
func newSingleEpochRange(id uint64) epochRange {
	site, number := splitSnapshotID(id)
	return epochRange{core.Vector(nil).With(site, number-1), core.Vector(nil).With(site, number)}
}

func getEpochRange(preserved *pb.StoredPreserved) epochRange {
	return epochRange{preserved.GetStartEpoch(), preserved.GetEndEpoch()}
}

func (r epochRange) isEmpty() bool { return r.start.Covers(r.end) }

func (r epochRange) contains(id uint64) bool {
	return coversSnapshot(r.end, id) && !coversSnapshot(r.start, id)
}

func (r epochRange) intersect(other epochRange) epochRange {
	return epochRange{r.start.Max(other.start), r.end.Min(other.end)}
}

// readEntryRange returns the snapshots that end covers and that have the present entry link. A staged directory has no entry.
func (v *View) readEntryRange(link *pb.Link, end core.Vector) (snapshots epochRange) {
	v.readValue(makeEntryKey(link), func(value []byte) { snapshots = epochRange{v.decodeLinkOrigin(value).SnapshotEpoch, end} })
	return snapshots
}

// scanLinksWithin yields each present or preserved name of node, with the snapshots of within that have it.
func (v *View) scanLinksWithin(node *inode, within epochRange) iter.Seq2[*pb.Link, epochRange] {
	return func(yield func(*pb.Link, epochRange) bool) {
		if node.id == rootInode {
			return
		}
		for _, link := range v.listLinks(node, core.MaxLinkCount) {
			if shared := within.intersect(v.readEntryRange(link, within.end)); !shared.isEmpty() && !yield(link, shared) {
				return
			}
		}
		if node.PreservedLinkCount == 0 {
			return
		}
		for key, value := range v.scanPrefix(tablePreserved.makeKey(node.id, preservedLink)) {
			shared := within.intersect(getEpochRange(decodeMessage[pb.StoredPreserved](v, value)))
			if !shared.isEmpty() && !yield(decodePreservedKey(key).Link, shared) {
				return
			}
		}
	}
}

// scanShowingSnapshots yields the snapshots of within whose tree has node, with the names that lead from node up to
// the snapshot's directory. The result for a pending snapshot may be wrong, because some of its records may be missing.
func (v *View) scanShowingSnapshots(node *inode, within epochRange) iter.Seq2[uint64, []*pb.Link] {
	return func(yield func(uint64, []*pb.Link) bool) {
		if v.mayBeInSnapshot(node, within) {
			v.yieldShowingSnapshots(node, within, nil, yield)
		}
	}
}

// mayBeInSnapshot reads only inodes, which are cached, and so excludes most changes outside the trees of snapshots at little cost.
func (v *View) mayBeInSnapshot(node *inode, within epochRange) bool {
	for node.PreservedLinkCount == 0 && !node.HardLinked && !slices.ContainsFunc(node.SnapshotIds, within.contains) {
		if node.id == rootInode || !node.isLinked() || v.err != nil {
			return false
		}
		node = v.loadDirectory(node.Parent)
	}
	return true
}

func (v *View) yieldShowingSnapshots(node *inode, within epochRange, links []*pb.Link, yield func(uint64, []*pb.Link) bool) bool {
	for _, id := range slices.Backward(node.SnapshotIds) {
		if within.contains(id) && !yield(id, links) {
			return false
		}
	}
	for link, shared := range v.scanLinksWithin(node, within) {
		// A name that only deleted snapshots show may be in an expired directory, or close a cycle.
		parent := v.findInode(link.Parent)
		if parent == nil || slices.ContainsFunc(links, func(lower *pb.Link) bool { return lower.Parent == link.Parent }) {
			continue
		}
		if !v.yieldShowingSnapshots(parent, shared, append(links, link), yield) {
			return false
		}
	}
	return true
}

// chooseHolder returns a complete snapshot of within whose tree has node, which may be nil. It prefers the nearest directory's latest
// snapshot, which a schedule deletes last. Without one the holder is zero, and isNeeded reports whether a pending snapshot may have node.
func (v *View) chooseHolder(node *inode, within epochRange) (holder uint64, isNeeded bool) {
	if within.isEmpty() {
		return 0, false
	}
	if node != nil {
		for id := range v.scanShowingSnapshots(node, within) {
			if !v.isSnapshotPending(id) {
				return id, true
			}
		}
	}
	return 0, slices.ContainsFunc(v.loadSettings().PendingSnapshots, within.contains)
}
