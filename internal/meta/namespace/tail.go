package namespace

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// BuildTailSegment returns up to maxBytes of the records of site that follow position after and are not stable. It fails
// with KindNotPermitted at a record that the bucket cannot carry to peer, unless that is at most peerPosition, which peer has applied.
func (v *View) BuildTailSegment(site, peer core.SiteID, after, peerPosition uint64, maxBytes int) (*pb.TailSegment, error) {
	stable := core.Vector(v.loadLocalState().StableVector)
	if !stable.Covers(v.readVector().With(site, 0).With(peer, 0)) {
		return nil, core.Errorf(core.KindNotPermitted, "site %s may lack records of a retired site", v.formatSite(peer))
	}
	records, err := v.GetRecords(site, max(after, stable.Get(site), v.readTrimMark(site).Position), maxBytes, peer)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	for _, record := range records {
		// A peer below cluster version 4 does not look for a tail.
		isComplete := record.Format >= core.ClusterVersion4 &&
			!slices.ContainsFunc(record.Effects, func(effect *pb.Effect) bool { return effect.GetRaiseClusterVersion() != 0 })
		for index, chunk := range listInlineChunks(record) {
			if !v.isAllowedInBucket(chunk.inode) {
				record.InlineData[index], isComplete = nil, false
			}
		}
		if !isComplete && record.Position > peerPosition {
			return nil, core.Errorf(core.KindNotPermitted, "record %d predates cluster version 4, or has inline bytes that a rule excludes from the bucket", record.Position)
		}
	}
	segment := &pb.TailSegment{Records: core.PackRecords(records), PeerSite: uint32(peer), PeerPosition: core.Vector(records[len(records)-1].Dependencies).Get(peer)}
	segment.PeerPosition = max(segment.PeerPosition, v.readTrimMark(peer).Position)
	segment.PeerHash, err = v.GetRecordHash(peer, segment.PeerPosition)
	return finishRead(v, segment, err)
}

func (v *View) isAllowedInBucket(id uint64) bool {
	if node := v.findInode(id); node != nil {
		return v.getObjective(node, 0).Allowed.Contains(core.LocationBucket)
	}
	path := v.readBytes(tableExpiredPath.makeKey(id))
	return path == nil || v.evaluatePath(string(path), nil, 0).Allowed.Contains(core.LocationBucket)
}
