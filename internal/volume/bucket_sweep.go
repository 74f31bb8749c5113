package volume

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/s3"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	minBucketSweepPause   = time.Minute
	maxBucketSweepPause   = 7 * 24 * time.Hour
	maxConcurrentListings = 8
)

func (s *server) runBucketSweeps(ctx context.Context) {
	for pause := minBucketSweepPause; s.network.bucket != nil && core.Sleep(ctx, pause) == nil; {
		start := time.Now()
		reportPass(ctx, "bucket_sweep", s.network.callUnlessDown(ctx, route{location: core.LocationBucket}, s.sweepBucket))
		pause = min(max(sweepPauseFactor*time.Since(start), minBucketSweepPause), maxBucketSweepPause)
	}
}

// sweepBucket deletes the orphaned objects under the key prefixes of which this volume is the site's primary.
func (s *server) sweepBucket(ctx context.Context) error {
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(maxConcurrentListings)
	for shard := range math.MaxUint8 + 1 {
		if slices.IndexFunc(s.network.RankByHealth(s.node.Site, []byte{byte(shard)}), s.network.isSelf) == 0 {
			listings.Go(func() error { return s.sweepBucketShard(ctx, byte(shard)) })
		}
	}
	return listings.Wait()
}

func (s *server) sweepBucketShard(ctx context.Context, shard byte) error {
	var keys []s3.ObjectKey
	for key, err := range s.network.bucket.ListChunks(ctx, shard) {
		if err == nil && len(keys) == sweepBatchSize {
			keys, err = nil, s.collectObjects(ctx, keys)
		}
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	return s.collectObjects(ctx, keys)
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
	verdicts, err := s.checkChunks(ctx, core.LocationBucket, stamps)
	for index, verdict := range verdicts {
		if err == nil && isGarbage(verdict) {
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
	info, err := s.network.bucket.GetChunkInfo(ctx, key)
	if core.GetKind(err) == core.KindChunkMissing {
		return nil
	}
	isRetiredWriter := func(site *pb.SiteInfo) bool { return site.GetRetired() && core.SiteID(site.GetId()) == info.Site }
	if err != nil || info.Site != s.node.Site && !slices.ContainsFunc(s.network.siteState.Load().GetSites(), isRetiredWriter) {
		return err
	}
	verdicts, err := s.checkChunksForDeletion(ctx, core.LocationBucket, []*pb.ChunkStamp{encodeObjectStamp(key, info.Lease), encodeObjectStamp(key, 0)})
	if err != nil || !isGarbage(verdicts[0]) || !isGarbage(verdicts[1]) {
		return err
	}
	maintainedChunks.WithLabelValues("collected_from_bucket").Inc()
	return s.network.bucket.DeleteChunks(ctx, []s3.ObjectKey{key})
}
