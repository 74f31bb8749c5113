package volume

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// sweepBatchSize is the number of copies that a periodic task holds in memory.
	sweepBatchSize = 1024
	// Each copy costs the meta nodes a random read. So past its first sweepBurst
	// copies, a sweep checks sweepRate copies per second, and all of a site's together siteSweepRate.
	sweepRate     = 4096
	siteSweepRate = 16 * sweepRate
	sweepBurst    = 128 * sweepBatchSize
)

func isGarbage(chunkStatus pb.ChunkStatus) bool {
	return chunkStatus == pb.ChunkStatus_CHUNK_STATUS_GARBAGE || chunkStatus == pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN
}

// sweepState is what this process knows of its sweeps, beyond store.SweepProgress.
type sweepState struct {
	// startRevision is the policy revision under which the latest sweep of the store started. It is nil if an earlier process started it.
	startRevision atomic.Pointer[uint64]
	// checkedPolicyRevision is pb.StoreProgress.CheckedPolicyRevision.
	checkedPolicyRevision atomic.Uint64
	bucket                bucketSweepCursor // Only sweepBucket uses it.
}

// runSweeps runs both kinds of sweep. Neither depends on other volumes, so their restarts start none.
func (s *server) runSweeps(ctx context.Context) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	sweeps.Go(func() { s.runUncheckedSweeps(ctx) })
	s.repeatPassOnChange(ctx, "sweep", false, s.getPolicyFingerprint, s.sweepDisk)
}

// sweepDisk deletes the copies that the namespace declares garbage. A deletion needs an explicit chunk status
// on that copy, so a failed or partial check deletes nothing. It resumes after an error or a restart.
func (s *server) sweepDisk(ctx context.Context) error {
	document, progress := s.network.GetSiteState().GetPolicy(), s.disk.store.GetSweepProgress()
	if err := s.sweepCache(ctx); err != nil {
		return err
	}
	var after []byte
	startRevision := s.sweeps.startRevision.Load()
	if progress.CompletedNumber == progress.StartedCount || progress.Cursor == (core.ChunkID{}) || startRevision != nil && *startRevision < document.GetResidencyRevision() {
		progress.StartedCount, progress.Cursor, startRevision = progress.StartedCount+1, core.ChunkID{}, new(document.GetRevision())
		s.sweeps.startRevision.Store(startRevision)
	} else {
		after = slices.Clone(progress.Cursor[:])
	}
	if err := s.disk.store.SetSweepProgress(progress); err != nil {
		return err
	}
	volumeCount := s.network.CountVolumes(s.node.Site)
	limiter := rate.NewLimiter(min(sweepRate, siteSweepRate/rate.Limit(volumeCount)), sweepBurst)
	err := s.scanInventory(ctx, after, func(infos []store.Info) error {
		_, undecided, err := s.sweepBatch(ctx, limiter, infos)
		if err != nil {
			return err
		}
		if err := s.disk.store.MarkUnchecked(undecided); err != nil {
			return err
		}
		progress.Cursor = infos[len(infos)-1].ID
		return s.disk.store.SetSweepProgress(progress)
	})
	if err != nil {
		return err
	}
	if startRevision != nil { // Otherwise the disk may be an older state, which has missed deletions before the cursor.
		s.isInventoryChecked.Store(true)
		s.sweptPolicyRevision.Store(*startRevision)
	}
	progress.CompletedNumber = progress.StartedCount
	return s.disk.store.SetSweepProgress(progress)
}

// runUncheckedSweeps sweeps periodically, and at once after a new residency rule.
func (s *server) runUncheckedSweeps(ctx context.Context) {
	var nextTime time.Time
	var residencyRevision uint64
	core.RunPeriodically(ctx, wan.HeartbeatInterval/2, func() {
		state, startTime := s.network.GetSiteState(), time.Now()
		if state == nil || !s.disk.store.TracksChanges() || startTime.Before(nextTime) && state.GetPolicy().GetResidencyRevision() == residencyRevision {
			return
		}
		err := s.sweepUnchecked(ctx)
		reportPass(ctx, "unchecked_sweep", err)
		pause := minSweepPause
		if err != nil {
			pause = sweepRetryPause
		}
		nextTime, residencyRevision = time.Now().Add(max(pause, time.Since(startTime))), state.GetPolicy().GetResidencyRevision()
	})
}

// sweepUnchecked is sweepDisk for the copies that the namespace has not declared needed since they were stored.
// The deletion queue names each of the others when its time comes, unless the disk or the namespace is rolled back.
func (s *server) sweepUnchecked(ctx context.Context) error {
	document := s.network.GetSiteState().GetPolicy()
	if document.GetResidencyRevision() > s.sweeps.checkedPolicyRevision.Load() {
		if err := s.sweepCache(ctx); err != nil {
			return err
		}
	}
	limiter := rate.NewLimiter(sweepRate, sweepBurst)
	var changeCount uint64
	listPage := func(after []byte, limit int) ([]store.Info, error) {
		changeCount = s.disk.store.GetChangeCount() // It precedes the stamps that are checked.
		return s.disk.store.ListUnchecked(after, limit)
	}
	err := scanPages(ctx, listPage, nil, func(infos []store.Info) error {
		needed, _, err := s.sweepBatch(ctx, limiter, infos)
		if err != nil {
			return err
		}
		return s.disk.store.MarkChecked(needed, changeCount)
	})
	if err == nil {
		s.sweeps.checkedPolicyRevision.Store(document.GetRevision())
	}
	return err
}

// sweepBatch deletes the garbage among infos. It returns the copies that the namespace lists, and the remaining ones.
func (s *server) sweepBatch(ctx context.Context, limiter *rate.Limiter, infos []store.Info) (needed, undecided []store.Key, err error) {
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

// collectGarbage deletes the garbage among infos and returns the rest, also with errDeletionRefused.
func (s *server) collectGarbage(ctx context.Context, infos []store.Info) (kept []store.Info, err error) {
	err = s.classifyCopies(ctx, infos, func(info store.Info, _ pb.ChunkStatus) { kept = append(kept, info) })
	return kept, err
}

// classifyCopies deletes the garbage among infos and passes each other copy to keep, also with errDeletionRefused.
func (s *server) classifyCopies(ctx context.Context, infos []store.Info, keep func(store.Info, pb.ChunkStatus)) error {
	if len(infos) == 0 {
		return nil
	}
	stamps := make([]*pb.ChunkStamp, len(infos))
	for index, info := range infos {
		stamps[index] = info.EncodeStamp()
	}
	statuses, err := s.checkChunksForDeletion(ctx, s.location, stamps)
	if err != nil && !errors.Is(err, errDeletionRefused) {
		return err
	}
	var deletions []store.Deletion
	for index, info := range infos {
		if isGarbage(statuses[index]) {
			deletions = append(deletions, store.NewExactDeletion(info.ID, info.Stamp))
		} else {
			keep(info, statuses[index])
		}
	}
	if err != nil && len(deletions) > 0 {
		return err
	}
	maintainedChunks.WithLabelValues("collected").Add(float64(len(deletions)))
	return s.disk.store.Delete(deletions)
}

// describeProgress returns nil before cluster version 5.
func (s *server) describeProgress() *pb.StoreProgress {
	if !s.disk.store.TracksChanges() {
		return nil
	}
	sweep := s.disk.store.GetSweepProgress()
	progress := &pb.StoreProgress{
		ChangeCount: s.disk.store.GetChangeCount(), EarlierChangeCounts: map[uint64]uint64{},
		StartedSweepCount: sweep.StartedCount, CompletedSweepNumber: sweep.CompletedNumber, CheckedPolicyRevision: s.sweeps.checkedPolicyRevision.Load(),
	}
	for _, run := range s.disk.store.ListEarlierRuns() {
		progress.EarlierChangeCounts[run.ID] = run.ChangeCount
	}
	return progress
}

// sweepCache evicts the chunks that a residency rule excludes from this site.
func (s *server) sweepCache(ctx context.Context) error {
	s.disk.cache.ExpirePins(time.Now())
	s.disk.trimCache()
	allocateBallast(s.node.DataDirectory)
	for ids := range slices.Chunk(s.disk.cache.ListChunks(), sweepBatchSize) {
		stamps := make([]*pb.ChunkStamp, len(ids))
		for index, id := range ids {
			stamps[index] = &pb.ChunkStamp{Id: id[:]}
		}
		statuses, err := s.checkChunks(ctx, s.location, stamps)
		for index, chunkStatus := range statuses {
			if chunkStatus == pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN {
				err = errors.Join(err, s.disk.cache.Remove(ids[index]))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
