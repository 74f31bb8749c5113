package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// Each copy costs the meta nodes a random read. So past its first sweepBurst
	// copies, a sweep checks sweepRate copies per second, and all of a site's together siteSweepRate.
	sweepRate     = 4096
	siteSweepRate = 16 * sweepRate
	sweepBurst    = 128 * BatchSize
)

// IsGarbage reports whether a copy with chunkStatus is to be deleted.
func IsGarbage(chunkStatus pb.ChunkStatus) bool {
	return chunkStatus == pb.ChunkStatus_CHUNK_STATUS_GARBAGE || chunkStatus == pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN
}

// ErrDeletionRefused means that the chunk statuses are valid for everything but deletion.
var ErrDeletionRefused = errors.New("the meta nodes permit no deletion")

// Namespace tells a Sweeper which copies are garbage. Both methods return one status for each of stamps.
type Namespace interface {
	// CheckChunks is for a caller that deletes no durable copy.
	CheckChunks(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error)
	// CheckChunksForDeletion fails unless the namespace may delete from location. With ErrDeletionRefused it still returns the statuses.
	CheckChunksForDeletion(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error)
}

// Cache has the chunks that a volume has fetched.
type Cache interface {
	// ReclaimSpace ends the expired pins, and then evicts the chunks that exceed the cache's limit.
	ReclaimSpace()
	ListChunks() []core.ChunkID
	Remove(core.ChunkID) error
}

// Sweeper deletes the garbage in a volume's store, in its cache and in its share of the bucket.
// Its fields are what this process knows of its sweeps, beyond store.SweepProgress.
type Sweeper struct {
	*Volume
	namespace Namespace
	cache     Cache

	// IsInventoryChecked is true once this process has swept the whole store.
	IsInventoryChecked atomic.Bool
	// The policy revisions under which the latest complete sweeps of the store and of the bucket started.
	SweptPolicyRevision, BucketSweptPolicyRevision atomic.Uint64
	// startRevision is the policy revision under which the latest sweep of the store started. It is nil if an earlier process started it.
	startRevision atomic.Pointer[uint64]
	// checkedPolicyRevision is pb.StoreProgress.CheckedPolicyRevision.
	checkedPolicyRevision atomic.Uint64
	BucketCursor          BucketSweepCursor // Only SweepBucket uses it.
}

// NewSweeper starts no sweep.
func NewSweeper(volume *Volume, namespace Namespace, cache Cache) *Sweeper {
	return &Sweeper{Volume: volume, namespace: namespace, cache: cache}
}

// RunSweeps runs both kinds of sweep. Neither depends on other volumes, so their restarts start none.
func (s *Sweeper) RunSweeps(ctx context.Context) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	sweeps.Go(func() { s.runUncheckedSweeps(ctx) })
	s.repeatPass(ctx, "sweep", nil, s.getPolicyFingerprint, s.SweepDisk)
}

// SweepDisk deletes the copies that the namespace declares garbage. A deletion needs an explicit chunk status
// on that copy, so a failed or partial check deletes nothing. It resumes after an error or a restart.
func (s *Sweeper) SweepDisk(ctx context.Context) error {
	document, progress := s.Network.GetSiteState().GetPolicy(), s.Store.GetSweepProgress()
	if err := s.sweepCache(ctx); err != nil {
		return err
	}
	var after []byte
	startRevision := s.startRevision.Load()
	if progress.CompletedNumber == progress.StartedCount || progress.Cursor == (core.ChunkID{}) || startRevision != nil && *startRevision < document.GetResidencyRevision() {
		progress.StartedCount, progress.Cursor, startRevision = progress.StartedCount+1, core.ChunkID{}, new(document.GetRevision())
		s.startRevision.Store(startRevision)
	} else {
		after = slices.Clone(progress.Cursor[:])
	}
	if err := s.Store.SetSweepProgress(progress); err != nil {
		return err
	}
	volumeCount := s.Network.CountVolumes(s.Node.Site)
	limiter := rate.NewLimiter(min(sweepRate, siteSweepRate/rate.Limit(volumeCount)), sweepBurst)
	err := s.scanInventory(ctx, after, func(infos []store.Info) error {
		_, undecided, err := s.sweepBatch(ctx, limiter, infos)
		if err != nil {
			return err
		}
		if err := s.Store.MarkUnchecked(undecided); err != nil {
			return err
		}
		progress.Cursor = infos[len(infos)-1].ID
		return s.Store.SetSweepProgress(progress)
	})
	if err != nil {
		return err
	}
	if startRevision != nil { // Otherwise the disk may be an older state, which has missed deletions before the cursor.
		s.IsInventoryChecked.Store(true)
		s.SweptPolicyRevision.Store(*startRevision)
	}
	progress.CompletedNumber = progress.StartedCount
	return s.Store.SetSweepProgress(progress)
}

// runUncheckedSweeps sweeps periodically, and at once after a new residency rule.
func (s *Sweeper) runUncheckedSweeps(ctx context.Context) {
	var nextTime time.Time
	var residencyRevision uint64
	core.RunPeriodically(ctx, wan.HeartbeatInterval/2, func() {
		state, startTime := s.Network.GetSiteState(), time.Now()
		if state == nil || !s.Store.TracksChanges() || startTime.Before(nextTime) && state.GetPolicy().GetResidencyRevision() == residencyRevision {
			return
		}
		err := s.SweepUnchecked(ctx)
		reportPass(ctx, "unchecked_sweep", err)
		pause := minSweepPause
		if err != nil {
			pause = sweepRetryPause
		}
		nextTime, residencyRevision = time.Now().Add(max(pause, time.Since(startTime))), state.GetPolicy().GetResidencyRevision()
	})
}

// SweepUnchecked is SweepDisk for the copies that the namespace has not declared needed since they were stored.
// The deletion queue names each of the others when its time comes, unless the disk or the namespace is rolled back.
func (s *Sweeper) SweepUnchecked(ctx context.Context) error {
	document := s.Network.GetSiteState().GetPolicy()
	if document.GetResidencyRevision() > s.checkedPolicyRevision.Load() {
		if err := s.sweepCache(ctx); err != nil {
			return err
		}
	}
	limiter := rate.NewLimiter(sweepRate, sweepBurst)
	var changeCount uint64
	listPage := func(after []byte, limit int) ([]store.Info, error) {
		changeCount = s.Store.GetChangeCount() // It precedes the stamps that are checked.
		return s.Store.ListUnchecked(after, limit)
	}
	err := scanPages(ctx, listPage, nil, func(infos []store.Info) error {
		needed, _, err := s.sweepBatch(ctx, limiter, infos)
		if err != nil {
			return err
		}
		return s.Store.MarkChecked(needed, changeCount)
	})
	if err == nil {
		s.checkedPolicyRevision.Store(document.GetRevision())
	}
	return err
}

// sweepBatch deletes the garbage among infos. It returns the copies that the namespace lists, and the remaining ones.
func (s *Sweeper) sweepBatch(ctx context.Context, limiter *rate.Limiter, infos []store.Info) (needed, undecided []store.Key, err error) {
	if err := limiter.WaitN(ctx, len(infos)); err != nil {
		return nil, nil, err
	}
	err = s.classifyCopies(ctx, infos, func(info store.Info, chunkStatus pb.ChunkStatus) {
		if chunkStatus == pb.ChunkStatus_CHUNK_STATUS_NEEDED {
			needed = append(needed, info.GetKey())
		} else {
			undecided = append(undecided, info.GetKey())
		}
	})
	return needed, undecided, err
}

// collectGarbage deletes the garbage among infos and returns the rest, also with ErrDeletionRefused.
func (s *Sweeper) collectGarbage(ctx context.Context, infos []store.Info) (kept []store.Info, err error) {
	err = s.classifyCopies(ctx, infos, func(info store.Info, _ pb.ChunkStatus) { kept = append(kept, info) })
	return kept, err
}

// classifyCopies deletes the garbage among infos and passes each other copy to keep, also with ErrDeletionRefused.
func (s *Sweeper) classifyCopies(ctx context.Context, infos []store.Info, keep func(store.Info, pb.ChunkStatus)) error {
	if len(infos) == 0 {
		return nil
	}
	stamps := make([]*pb.ChunkStamp, len(infos))
	for index, info := range infos {
		stamps[index] = info.EncodeStamp()
	}
	statuses, err := s.namespace.CheckChunksForDeletion(ctx, s.Node.Site.Location(), stamps)
	if err != nil && !errors.Is(err, ErrDeletionRefused) {
		return err
	}
	var deletions []store.Deletion
	for index, info := range infos {
		if IsGarbage(statuses[index]) {
			deletions = append(deletions, store.NewExactDeletion(info.ID, info.Stamp))
		} else {
			keep(info, statuses[index])
		}
	}
	if err != nil && len(deletions) > 0 {
		return err
	}
	MaintainedChunks.WithLabelValues("collected").Add(float64(len(deletions)))
	return s.Store.Delete(deletions)
}

// DescribeProgress returns nil before cluster version 5.
func (s *Sweeper) DescribeProgress() *pb.StoreProgress {
	if !s.Store.TracksChanges() {
		return nil
	}
	sweep := s.Store.GetSweepProgress()
	progress := &pb.StoreProgress{
		ChangeCount: s.Store.GetChangeCount(), EarlierChangeCounts: map[uint64]uint64{},
		StartedSweepCount: sweep.StartedCount, CompletedSweepNumber: sweep.CompletedNumber, CheckedPolicyRevision: s.checkedPolicyRevision.Load(),
	}
	for _, run := range s.Store.ListEarlierRuns() {
		progress.EarlierChangeCounts[run.ID] = run.ChangeCount
	}
	return progress
}

// sweepCache evicts the chunks that a residency rule excludes from this site.
func (s *Sweeper) sweepCache(ctx context.Context) error {
	s.cache.ReclaimSpace()
	for ids := range slices.Chunk(s.cache.ListChunks(), BatchSize) {
		stamps := make([]*pb.ChunkStamp, len(ids))
		for index, id := range ids {
			stamps[index] = &pb.ChunkStamp{Id: id[:]}
		}
		statuses, err := s.namespace.CheckChunks(ctx, s.Node.Site.Location(), stamps)
		for index, chunkStatus := range statuses {
			if chunkStatus == pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN {
				err = errors.Join(err, s.cache.Remove(ids[index]))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getPolicyFingerprint changes with a residency rule and with the set of sites.
func (s *Sweeper) getPolicyFingerprint() uint64 {
	return xxhash.Sum64String(fmt.Sprint(s.Network.GetSiteState().GetPolicy().GetResidencyRevision(), s.Network.GetRemoteLocations()))
}
