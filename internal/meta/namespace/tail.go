package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// findTailPermit reports whether site may have written a tail after the records that this site has, and which record permitted that.
// A cluster that began below version 5 starts with permits.
func (v *View) findTailPermit(site core.SiteID) (position uint64, isGranted bool) {
	value := v.readBytes(tableTailPermit.makeKey(uint64(site)))
	if len(value) != numberSize {
		return 0, v.loadSettings().InitialFormat < core.ClusterVersion5
	}
	position = binary.BigEndian.Uint64(value)
	return position, position != 0
}

// GetTailSites returns the members that have a permit to write a tail.
func (v *View) GetTailSites() (sites core.LocationSet, _ error) {
	for site := range v.getActiveSites().All() {
		if _, isGranted := v.findTailPermit(core.SiteID(site)); isGranted {
			sites = sites.With(site)
		}
	}
	return finishRead(v, sites, nil)
}

func (p *planner) planTailPermit(isGranted bool) error {
	if _, wasGranted := p.findTailPermit(p.site); isGranted != wasGranted {
		p.addEffect(&pb.Effect{Change: &pb.Effect_SetTailPermit{SetTailPermit: isGranted}})
	}
	return p.requireClusterVersion("the permit of a tail", core.ClusterVersion5)
}

func (t *transaction) setTailPermit(isGranted bool) {
	var position uint64
	if isGranted {
		position = t.record.Position
	}
	t.writeBytes(tableTailPermit.makeKey(uint64(t.record.Site)), binary.BigEndian.AppendUint64(nil, position))
	t.result.ControlChanged = true
}

// BuildTailSegment returns up to maxBytes of the records of site that follow position after and are not stable. It fails
// with KindNotPermitted at a record that the bucket cannot carry to peer, unless that is at most peerPosition, which peer has applied.
func (v *View) BuildTailSegment(site, peer core.SiteID, after, peerPosition uint64, maxBytes int) (*pb.TailSegment, error) {
	stable := core.Vector(v.loadLocalState().StableVector)
	if !stable.Covers(v.readVector().With(site, 0).With(peer, 0)) {
		return nil, core.Errorf(core.KindNotPermitted, "site %s may lack records of a retired site", v.formatSite(peer))
	}
	if position, isGranted := v.findTailPermit(site); !isGranted || position > max(after, peerPosition, stable.Get(site)) {
		return nil, core.Errorf(core.KindNotPermitted, "site %s may not know that this site writes a tail", v.formatSite(peer))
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
