package volume

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	minBucketSweepPause = time.Minute
	maxBucketSweepPause = 7 * 24 * time.Hour
)

// runBucketSweeps sweeps periodically, and at once after a new residency rule.
func (s *server) runBucketSweeps(ctx context.Context) {
	if s.network.Bucket == nil {
		return
	}
	nextTime, retryTime := time.Now().Add(minBucketSweepPause), time.Now()
	core.RunPeriodically(ctx, wan.HeartbeatInterval/2, func() {
		start, document := time.Now(), s.network.GetSiteState().GetPolicy()
		hasNewRule := document.GetResidencyRevision() > s.bucketSweptPolicyRevision.Load()
		if start.Before(retryTime) || start.Before(nextTime) && !hasNewRule {
			return
		}
		err := s.network.CallUnlessDown(ctx, wan.Route{Location: core.LocationBucket}, func(ctx context.Context) error {
			if hasNewRule {
				if err := s.deleteTemporaryCopies(ctx); err != nil {
					return err
				}
			}
			return s.sweepBucket(ctx)
		})
		reportPass(ctx, "bucket_sweep", err)
		nextTime = time.Now().Add(min(max(sweepPauseFactor*time.Since(start), minBucketSweepPause), maxBucketSweepPause))
		if err == nil {
			s.bucketSweptPolicyRevision.Store(document.GetRevision())
		} else {
			retryTime = time.Now().Add(max(time.Since(start), sweepRetryPause))
		}
	})
}

// deleteTemporaryCopies deletes those of the objects that the namespace no longer needs in the bucket.
// It fails while such a source exists, because a delayed request could still copy it.
func (s *server) deleteTemporaryCopies(ctx context.Context) error {
	for _, temporary := range s.network.Bucket.ListTemporaryCopies() {
		stamp := encodeObjectStamp(temporary.Source, 0)
		stamp.Cached = true // A listed copy then counts as forbidden too.
		statuses, err := s.checkChunks(ctx, core.LocationBucket, []*pb.ChunkStamp{stamp})
		if err != nil {
			return err
		}
		if statuses[0] == pb.ChunkStatus_CHUNK_STATUS_NEEDED {
			continue
		}
		if _, err := s.network.Bucket.GetChunkInfo(ctx, temporary.Source); core.GetKind(err) != core.KindChunkMissing {
			return cmp.Or(err, core.Errorf(core.KindWouldBlock, "a delayed request may copy object %v until it is deleted", temporary.Source))
		}
		if err := s.network.Bucket.DeleteChunks(ctx, []s3.ObjectKey{temporary.Destination}); err != nil {
			return err
		}
	}
	return nil
}

// getBucketShards returns this volume's share of the shards. They are adjacent, so one listing covers them.
func (s *server) getBucketShards() (firstShard, endShard int) {
	volumes := slices.DeleteFunc(s.network.List(s.node.Site), s.network.IsLost)
	index := slices.IndexFunc(volumes, s.network.IsSelf)
	if index < 0 {
		return 0, 0
	}
	return index * s3.ShardCount / len(volumes), (index + 1) * s3.ShardCount / len(volumes)
}

// bucketSweepCursor is the position of a sweep that has failed.
type bucketSweepCursor struct {
	firstShard, endShard int
	residencyRevision    uint64
	after                *s3.ObjectKey // The last object that it has checked, or nil.
}

// sweepBucket deletes the orphaned objects of this volume's shards. It resumes after an error, unless they or the residency rules have changed.
func (s *server) sweepBucket(ctx context.Context) error {
	start, cursor := bucketSweepCursor{residencyRevision: s.network.GetSiteState().GetPolicy().GetResidencyRevision()}, &s.sweeps.bucket
	if start.firstShard, start.endShard = s.getBucketShards(); start != (bucketSweepCursor{cursor.firstShard, cursor.endShard, cursor.residencyRevision, nil}) {
		*cursor = start
	}
	var keys []s3.ObjectKey
	collectKeys := func() error {
		err := s.collectObjects(ctx, keys)
		if err == nil && len(keys) > 0 {
			cursor.after, keys = new(keys[len(keys)-1]), nil
		}
		return err
	}
	for key, err := range s.network.Bucket.ListChunksAfter(ctx, cursor.firstShard, cursor.endShard, cursor.after) {
		if err != nil || len(keys) == sweepBatchSize {
			if err := cmp.Or(collectKeys(), err); err != nil {
				return err
			}
		}
		keys = append(keys, key)
	}
	if err := collectKeys(); err != nil {
		return err
	}
	cursor.after = nil
	return nil
}

func encodeObjectStamp(key s3.ObjectKey, lease core.LeaseID) *pb.ChunkStamp {
	return &pb.ChunkStamp{Id: key.ID[:], Lease: uint64(lease), Generation: key.Generation}
}

// collectObjects reads the metadata only of the objects that would be garbage without a lease.
func (s *server) collectObjects(ctx context.Context, keys []s3.ObjectKey) error {
	stamps := make([]*pb.ChunkStamp, len(keys))
	for index, key := range keys {
		stamps[index] = encodeObjectStamp(key, 0)
	}
	statuses, err := s.checkChunks(ctx, core.LocationBucket, stamps)
	for index, chunkStatus := range statuses {
		if err == nil && isGarbage(chunkStatus) {
			err = s.collectObject(ctx, keys[index])
		}
	}
	return err
}

// collectObject deletes an object that this site, or a retired one, wrote: another
// site may have copied a chunk whose commit has not arrived here yet.
//
// S3 cannot make a deletion conditional on the stamp. So the object must be garbage,
// in one snapshot, both under its lease and as a copier could rewrite it, without one.
func (s *server) collectObject(ctx context.Context, key s3.ObjectKey) error {
	info, err := s.network.Bucket.GetChunkInfo(ctx, key)
	if core.GetKind(err) == core.KindChunkMissing {
		return s.collectHiddenVersions(ctx, key)
	}
	isRetiredWriter := func(site *pb.SiteInfo) bool { return site.GetRetired() && core.SiteID(site.GetId()) == info.Site }
	if err != nil || info.Site != s.node.Site && !slices.ContainsFunc(s.network.GetSiteState().GetSites(), isRetiredWriter) {
		return err
	}
	statuses, err := s.checkChunksForDeletion(ctx, core.LocationBucket, []*pb.ChunkStamp{encodeObjectStamp(key, info.Lease), encodeObjectStamp(key, 0)})
	if err != nil || !isGarbage(statuses[0]) || !isGarbage(statuses[1]) {
		return err
	}
	maintainedChunks.WithLabelValues("collected_from_bucket").Inc()
	return s.network.Bucket.DeleteChunks(ctx, []s3.ObjectKey{key})
}

// collectHiddenVersions completes a deletion that left only a delete marker.
func (s *server) collectHiddenVersions(ctx context.Context, key s3.ObjectKey) error {
	statuses, err := s.checkChunksForDeletion(ctx, core.LocationBucket, []*pb.ChunkStamp{encodeObjectStamp(key, 0)})
	if err != nil || !isGarbage(statuses[0]) {
		return err
	}
	return s.network.Bucket.DeleteHiddenVersions(ctx, key.String())
}
