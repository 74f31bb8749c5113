// Only its owner expires a version. While that site is unreachable, another one stops charging the version
// when it is due: its leader sums such versions for each quota, and stores the sums as a local value.

package namespace

import (
	"github.com/tallowmere/shotfs/proto/pb"
)

// OverdueChargesKey names the local value that has the site's pb.OverdueCharges.
const OverdueChargesKey = "quota/overdue"

func (v *View) readOverdueCharges() *pb.OverdueCharges {
	return readMessage[pb.OverdueCharges](v, makeLocalValueKey(OverdueChargesKey))
}

// AddOverdueCharge adds what the expiry of one entry of the queue releases to the quotas in sums that cover it. It adds
// nothing if the active policy retains the entry beyond now, and no bytes that a snapshot or a later version names.
func (v *View) AddOverdueCharge(sums *pb.OverdueCharges, expiry Expiry, now int64) error {
	_, err := readFromInode(v, expiry.Inode, func(node *inode) struct{} {
		var released *charge
		for limited := range v.scanLimitedTrees(node.Parent) {
			if released == nil {
				released = new(v.getReleasedCharge(node, expiry, now))
			}
			sum := sums.ByDirectory[limited.id]
			sums.ByDirectory[limited.id] = charge{int64(sum.GetByteCount()) + released.byteCount, int64(sum.GetFileCount()) + released.fileCount}.export()
		}
		return struct{}{}
	})
	return err
}

func (v *View) getReleasedCharge(node *inode, expiry Expiry, now int64) (released charge) {
	number := expiry.VersionNumber
	if number == historyVersion || getExpiryTime(expiry.StartTime, v.getRetention(node, number, now)) > now {
		return charge{}
	}
	var extents []extent
	if expiry.IsDeletion {
		extents = v.listCurrentExtents(node)
		if !node.isPreserved() {
			released.fileCount++
		}
	} else {
		extents = v.listSupersededExtents(node, number, number)
		if !v.findRetainedVersion(node, number).GetVersion().GetIntermediate() {
			released.fileCount++
		}
	}
	for _, e := range extents {
		if v.isLastExtent(e) {
			released.byteCount += int64(e.Chunk.Length)
		}
	}
	return released
}

// isLastExtent reports whether every other extent of the chunk of e belongs to an earlier version.
func (v *View) isLastExtent(e extent) bool {
	for _, key := range v.findChunk(e.Chunk.Id).GetExtents() {
		isEarlier := key.LastVersion != currentVersion && key.LastVersion&preservedExtentBit == 0 && (e.lastVersion == currentVersion || key.LastVersion < e.lastVersion)
		if !isEarlier && !e.hasKey(key) {
			return false
		}
	}
	return true
}
