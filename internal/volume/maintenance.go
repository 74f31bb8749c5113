package volume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

const (
	// A complete pass is followed by a pause of sweepPauseFactor times its duration,
	// within these bounds, unless the site changes. A failed one is retried sooner.
	sweepPauseFactor = 50
	minSweepPause    = 15 * time.Second
	maxSweepPause    = 6 * time.Hour
	sweepRetryPause  = 2 * time.Second

	maxRefusedSweepPause = 5 * time.Minute
)

// repeatPass calls runPass at the start, whenever getSiteFingerprint changes, and periodically.
func (s *server) repeatPass(ctx context.Context, task string, runPass func(context.Context) error) {
	var previousFingerprint uint64
	var nextPassTime time.Time
	core.RunPeriodically(ctx, heartbeatInterval/2, func() {
		start, fingerprint := time.Now(), s.getSiteFingerprint()
		if s.network.siteState.Load() == nil || fingerprint == previousFingerprint && start.Before(nextPassTime) {
			return
		}
		err := runPass(ctx)
		pause := min(max(sweepPauseFactor*time.Since(start), minSweepPause), maxSweepPause)
		if errors.Is(err, errDeletionRefused) { // A refusal can last for days.
			pause = min(max(sweepPauseFactor*time.Since(start), sweepRetryPause), maxRefusedSweepPause)
		} else if err != nil {
			pause = max(time.Since(start), sweepRetryPause)
		}
		reportPass(ctx, task, err)
		previousFingerprint, nextPassTime = fingerprint, time.Now().Add(pause)
	})
}

// reportPass records the outcome of one pass of a periodic task.
func reportPass(ctx context.Context, task string, err error) {
	if err == nil {
		lastCompletePass.WithLabelValues(task).SetToCurrentTime()
	} else if ctx.Err() == nil {
		failedPasses.WithLabelValues(task).Inc()
		slog.Warn("a maintenance pass is incomplete", "task", task, "error", err)
	}
}

// getSiteFingerprint changes with a residency rule, a node's state or layout, the set of sites or volumes,
// and when a volume restarts, which may be with another disk, or is considered lost.
func (s *server) getSiteFingerprint() uint64 {
	hash, state := xxhash.New(), s.network.siteState.Load()
	fmt.Fprintln(hash, state.GetPolicy().GetResidencyRevision(), state.GetNodeStates(), s.network.getRemoteLocations(), s.getSaveLayout(core.MaxChunkSize))
	for _, peer := range s.network.List(s.node.Site) {
		fmt.Fprintln(hash, peer.Node, peer.GetStatus().GetIncarnation(), peer.GetStatus().GetStripeLayout(), peer.IsDown(), s.isLost(peer))
	}
	return hash.Sum64()
}

// scanInventory passes every durable copy to visit, in batches. It stops at the first error.
func (s *server) scanInventory(ctx context.Context, after []byte, visit func([]store.Info) error) error {
	for ctx.Err() == nil {
		infos, err := s.disk.store.List(after, sweepBatchSize)
		if err != nil || len(infos) == 0 {
			return err
		}
		after = slices.Clone(infos[len(infos)-1].ID[:])
		if err := visit(infos); err != nil {
			return err
		}
	}
	return ctx.Err()
}
