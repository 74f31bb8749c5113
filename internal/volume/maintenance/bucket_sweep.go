package maintenance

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

// RunBucketSweeps sweeps periodically, and at once after a new residency rule.
func (s *Sweeper) RunBucketSweeps(ctx context.Context) {
	if s.Network.Bucket == nil {
		return
	}
	nextTime, retryTime := time.Now().Add(minBucketSweepPause), time.Now()
	core.RunPeriodically(ctx, wan.HeartbeatInterval/2, func() {
		start, document := time.Now(), s.Network.GetSiteState().GetPolicy()
		hasNewRule := document.GetResidencyRevision() > s.BucketSweptPolicyRevision.Load()
		if start.Before(retryTime) || start.Before(nextTime) && !hasNewRule {
			return
		}
		err := s.Network.CallUnlessDown(ctx, wan.Route{Location: core.LocationBucket}, func(ctx context.Context) error {
			if hasNewRule {
				if err := s.deleteTemporaryCopies(ctx); err != nil {
					return err
				}
			}
			return s.SweepBucket(ctx)
		})
		reportPass(ctx, "bucket_sweep", err)
		nextTime = time.Now().Add(min(max(sweepPauseFactor*time.Since(start), minBucketSweepPause), maxBucketSweepPause))
		if err == nil {
			s.BucketSweptPolicyRevision.Store(document.GetRevision())
		} else {
			retryTime = time.Now().Add(max(time.Since(start), sweepRetryPause))
		}
	})
}

// deleteTemporaryCopies deletes those of the objects that the namespace no longer needs in the bucket.
// It fails while such a source exists, because a delayed request could still copy it.
func (s *Sweeper) deleteTemporaryCopies(ctx context.Context) error {
	for _, temporary := range s.Network.Bucket.ListTemporaryCopies() {
		stamp := encodeObjectStamp(temporary.Source, 0)
		stamp.Cached = true // A listed copy then counts as forbidden too.
		statuses, err := s.namespace.CheckChunks(ctx, core.LocationBucket, []*pb.ChunkStamp{stamp})
		if err != nil {
			return err
		}
		if statuses[0] == pb.ChunkStatus_CHUNK_STATUS_NEEDED {
			continue
		}
		if _, err := s.Network.Bucket.GetChunkInfo(ctx, temporary.Source); core.GetKind(err) != core.KindChunkMissing {
			return cmp.Or(err, core.Errorf(core.KindWouldBlock, "a delayed request may copy object %v until it is deleted", temporary.Source))
		}
		if err := s.Network.Bucket.DeleteChunks(ctx, []s3.ObjectKey{temporary.Destination}); err != nil {
			return err
		}
	}
	return nil
}

// getBucketShards returns this volume's share of the shards. They are adjacent, so one listing covers them.
func (s *Sweeper) getBucketShards() (firstShard, endShard int) {
	volumes := slices.DeleteFunc(s.Network.List(s.Node.Site), s.Network.IsLost)
	index := slices.IndexFunc(volumes, s.Network.IsSelf)
	if index < 0 {
		return 0, 0
	}
	return index * s3.ShardCount / len(volumes), (index + 1) * s3.ShardCount / len(volumes)
}

// BucketSweepCursor is the position of a sweep that has failed.
type BucketSweepCursor struct {
	firstShard, EndShard int
	residencyRevision    uint64
	After                *s3.ObjectKey // The last object that it has checked, or nil.
}

// SweepBucket deletes the orphaned objects of this volume's shards. It resumes after an error, unless they or the residency rules have changed.
func (s *Sweeper) SweepBucket(ctx context.Context) error {
	start, cursor := BucketSweepCursor{residencyRevision: s.Network.GetSiteState().GetPolicy().GetResidencyRevision()}, &s.BucketCursor
	if start.firstShard, start.EndShard = s.getBucketShards(); start != (BucketSweepCursor{cursor.firstShard, cursor.EndShard, cursor.residencyRevision, nil}) {
		*cursor = start
	}
	var keys []s3.ObjectKey
	collectKeys := func() error {
		err := s.collectObjects(ctx, keys)
		if err == nil && len(keys) > 0 {
			cursor.After, keys = new(keys[len(keys)-1]), nil
		}
		return err
	}
	for key, err := range s.Network.Bucket.ListChunksAfter(ctx, cursor.firstShard, cursor.EndShard, cursor.After) {
		if err != nil || len(keys) == BatchSize {
			if err := cmp.Or(collectKeys(), err); err != nil {
				return err
			}
		}
		keys = append(keys, key)
	}
	if err := collectKeys(); err != nil {
		return err
	}
	cursor.After = nil
	return nil
}

func encodeObjectStamp(key s3.ObjectKey, lease core.LeaseID) *pb.ChunkStamp {
	return &pb.ChunkStamp{Id: key.ID[:], Lease: uint64(lease), Generation: key.Generation}
}

// collectObjects reads the metadata only of the objects that would be garbage without a lease.
func (s *Sweeper) collectObjects(ctx context.Context, keys []s3.ObjectKey) error {
	stamps := make([]*pb.ChunkStamp, len(keys))
	for index, key := range keys {
		stamps[index] = encodeObjectStamp(key, 0)
	}
	statuses, err := s.namespace.CheckChunks(ctx, core.LocationBucket, stamps)
	for index, chunkStatus := range statuses {
		if err == nil && IsGarbage(chunkStatus) {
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
func (s *Sweeper) collectObject(ctx context.Context, key s3.ObjectKey) error {
	info, err := s.Network.Bucket.GetChunkInfo(ctx, key)
	if core.GetKind(err) == core.KindChunkMissing {
		return s.collectHiddenVersions(ctx, key)
	}
	isRetiredWriter := func(site *pb.SiteInfo) bool { return site.GetRetired() && core.SiteID(site.GetId()) == info.Site }
	if err != nil || info.Site != s.Node.Site && !slices.ContainsFunc(s.Network.GetSiteState().GetSites(), isRetiredWriter) {
		return err
	}
	statuses, err := s.namespace.CheckChunksForDeletion(ctx, core.LocationBucket, []*pb.ChunkStamp{encodeObjectStamp(key, info.Lease), encodeObjectStamp(key, 0)})
	if err != nil || !IsGarbage(statuses[0]) || !IsGarbage(statuses[1]) {
		return err
	}
	MaintainedChunks.WithLabelValues("collected_from_bucket").Inc()
	return s.Network.Bucket.DeleteChunks(ctx, []s3.ObjectKey{key})
}

// collectHiddenVersions completes a deletion that left only a delete marker.
func (s *Sweeper) collectHiddenVersions(ctx context.Context, key s3.ObjectKey) error {
	statuses, err := s.namespace.CheckChunksForDeletion(ctx, core.LocationBucket, []*pb.ChunkStamp{encodeObjectStamp(key, 0)})
	if err != nil || !IsGarbage(statuses[0]) {
		return err
	}
	return s.Network.Bucket.DeleteHiddenVersions(ctx, key.String())
}
