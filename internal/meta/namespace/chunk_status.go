package namespace

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CheckChunks returns a chunk status for each copy stored at location, which must be this
// site or the bucket. A bucket's copy must have been written by this site or a retired
// one. After a storage error, or while the site is recovering, it returns none.
func (v *View) CheckChunks(location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
	if err := v.checkActive(); err != nil {
		return finishRead[[]pb.ChunkStatus](v, nil, err)
	}
	statuses := make([]pb.ChunkStatus, len(stamps))
	for index, stamp := range stamps {
		if _, err := core.ParseChunkID(stamp.GetId()); err != nil {
			return nil, err
		}
		if indexed := v.findChunk(stamp.Id); indexed != nil {
			statuses[index] = v.checkRetainedChunk(location, stamp, indexed)
		} else {
			statuses[index] = v.checkUnreferencedChunk(location, stamp)
		}
	}
	return finishRead(v, statuses, nil)
}

func (v *View) checkRetainedChunk(location core.Location, stamp *pb.ChunkStamp, indexed *pb.StoredChunk) pb.ChunkStatus {
	chunk := v.loadChunk(indexed)
	isForbidden := func() bool { return !v.getObjective(v.loadInode(indexed.Inode), 0).Allowed.Contains(location) }
	switch {
	case stamp.Cached && isForbidden():
		return pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN
	case core.GetLocations(chunk).Contains(location) && (location != core.LocationBucket || stamp.Generation == chunk.BucketGeneration):
		return pb.ChunkStatus_CHUNK_STATUS_NEEDED
	case stamp.Generation > chunk.Generation || v.isDropPending(stamp.Id, location):
		return pb.ChunkStatus_CHUNK_STATUS_PENDING
	case isForbidden():
		return pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN
	case stamp.Generation < chunk.Generation:
		return pb.ChunkStatus_CHUNK_STATUS_GARBAGE // AddLocations can no longer list this copy.
	case stamp.Lease != 0 && v.isLeaseEndStable(stamp.Lease):
		return pb.ChunkStatus_CHUNK_STATUS_GARBAGE // The writer stored a copy that it did not commit.
	}
	return pb.ChunkStatus_CHUNK_STATUS_PENDING
}

func (v *View) checkUnreferencedChunk(location core.Location, stamp *pb.ChunkStamp) pb.ChunkStatus {
	switch {
	case v.isGarbagePending(makeChunkSubject(stamp.Id, everyLocation)):
		return pb.ChunkStatus_CHUNK_STATUS_PENDING
	case stamp.Lease != 0 && !v.isLeaseEndStable(stamp.Lease):
		return pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED
	case stamp.Lease == 0 && location == core.LocationBucket && slices.ContainsFunc(v.listSites(), v.isRetirementUnstable):
		// A site copies a chunk only after applying its commit, so its own unreferenced
		// copy was released. A retired site may have applied commits that are yet to arrive here.
		return pb.ChunkStatus_CHUNK_STATUS_PENDING
	}
	return pb.ChunkStatus_CHUNK_STATUS_GARBAGE
}

func (v *View) isRetirementUnstable(site *pb.SiteInfo) bool {
	return site.Retired && v.isGarbagePending(makeLeaseSubject(getLeaseBase(core.SiteID(site.Id))))
}

// isLeaseEndStable reports whether this site has applied every commit that any owner will ever accept under lease.
func (v *View) isLeaseEndStable(lease uint64) bool {
	site := v.findSite(core.LeaseID(lease).Site())
	if site.GetInfo().GetRetired() {
		return !v.isRetirementUnstable(site.Info)
	}
	wasGranted := getLeaseNumber(lease) <= site.GetLastLeaseNumber()
	return wasGranted && v.findLease(lease) == nil && !v.isGarbagePending(makeLeaseSubject(lease))
}
