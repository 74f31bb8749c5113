package volume

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/volume/store"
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

func (s *server) runSweeps(ctx context.Context) { s.repeatPass(ctx, "sweep", false, s.sweepDisk) }

// sweepDisk deletes the copies that the namespace declares garbage. A deletion needs
// an explicit chunk status on that copy, so a failed or partial check deletes nothing.
func (s *server) sweepDisk(ctx context.Context) error {
	policyRevision := s.network.siteState.Load().GetPolicy().GetRevision()
	if err := s.sweepCache(ctx); err != nil {
		return err
	}
	volumeCount := s.network.countVolumes(s.node.Site)
	limiter := rate.NewLimiter(min(sweepRate, siteSweepRate/rate.Limit(volumeCount)), sweepBurst)
	err := s.scanInventory(ctx, nil, func(infos []store.Info) error {
		if err := limiter.WaitN(ctx, len(infos)); err != nil {
			return err
		}
		_, err := s.collectGarbage(ctx, infos)
		return err
	})
	if err == nil {
		s.isInventoryChecked.Store(true)
		s.sweptPolicyRevision.Store(policyRevision)
	}
	return err
}

// collectGarbage deletes the garbage among infos and returns the rest, also with errDeletionRefused.
func (s *server) collectGarbage(ctx context.Context, infos []store.Info) ([]store.Info, error) {
	if len(infos) == 0 {
		return nil, nil
	}
	stamps := make([]*pb.ChunkStamp, len(infos))
	for index, info := range infos {
		stamps[index] = info.EncodeStamp()
	}
	statuses, err := s.checkChunksForDeletion(ctx, s.location, stamps)
	if err != nil && !errors.Is(err, errDeletionRefused) {
		return nil, err
	}
	var kept []store.Info
	var deletions []store.Deletion
	for index, info := range infos {
		if isGarbage(statuses[index]) {
			deletions = append(deletions, newExactDeletion(info.ID, info.Stamp))
		} else {
			kept = append(kept, info)
		}
	}
	if err != nil && len(deletions) > 0 {
		return kept, err
	}
	maintainedChunks.WithLabelValues("collected").Add(float64(len(deletions)))
	return kept, s.disk.store.Delete(deletions)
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
