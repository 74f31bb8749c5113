package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
)

const (
	// BatchSize is the number of copies that a periodic task holds in memory.
	BatchSize = 1024

	// A complete pass is followed by a pause of sweepPauseFactor times its duration,
	// within these bounds, unless the site changes. A failed one is retried sooner.
	sweepPauseFactor = 50
	minSweepPause    = 15 * time.Second
	maxSweepPause    = 6 * time.Hour
	sweepRetryPause  = 2 * time.Second

	maxRefusedSweepPause = 5 * time.Minute
	// maxResumptionPause bounds the pause before a pass that skips what its predecessor has done.
	maxResumptionPause = time.Minute
)

// repeatPass calls runPass at the start, whenever getFingerprint changes, and periodically.
// mover is nil unless runPass exchanges copies with the same pass of the site's other volumes.
func (v *Volume) repeatPass(ctx context.Context, task string, mover *Rebalancer, getFingerprint func() uint64, runPass func(context.Context) error) {
	movesCopies, getMoveCount := mover != nil, func() uint64 { return 0 }
	if movesCopies {
		getMoveCount = mover.moveCount.Load
	}
	schedule := passSchedule{movesCopies: movesCopies}
	core.RunPeriodically(ctx, wan.HeartbeatInterval/2, func() {
		start, fingerprint, moveCount := time.Now(), getFingerprint(), getMoveCount()
		if v.Network.GetSiteState() == nil || !schedule.isDue(fingerprint) || movesCopies && mover.load.isBusy() && schedule.mayWait(fingerprint) {
			return
		}
		err := runPass(ctx)
		if !errors.Is(err, errSiteChanged) {
			reportPass(ctx, task, err)
		}
		duration := time.Since(start)
		if movesCopies && v.Store.HasGroupIndex() && (err != nil || getMoveCount() != moveCount) {
			duration = min(duration, maxResumptionPause)
		}
		if isFirst := schedule.nextTime.IsZero(); movesCopies && err == nil || isFirst {
			// Time that the pass spent waiting for other volumes, or for a site that is starting, is no cost. A surplus copy may arrive during the pause.
			duration = min(duration, time.Duration(v.Store.GetUsage().ChunkCount)*(time.Second/balancedScanRate))
		}
		schedule.recordPass(fingerprint, duration, getMoveCount() != moveCount, err)
	})
}

// passSchedule decides when the next pass of a task starts.
type passSchedule struct {
	movesCopies bool
	fingerprint uint64 // At the start of the latest pass.
	hasFailed   bool
	nextTime    time.Time
}

func (p *passSchedule) isDue(fingerprint uint64) bool {
	return fingerprint != p.fingerprint || !time.Now().Before(p.nextTime)
}

// mayWait reports whether the pass that is due is only a periodic one, and not yet overdue.
func (p *passSchedule) mayWait(fingerprint uint64) bool {
	return fingerprint == p.fingerprint && !p.hasFailed && time.Since(p.nextTime) < maxPassDelay
}

// recordPass schedules the successor of a pass that has just ended with err.
func (p *passSchedule) recordPass(fingerprint uint64, duration time.Duration, hasMoved bool, err error) {
	pause := min(max(sweepPauseFactor*duration, minSweepPause), maxSweepPause)
	switch {
	case errors.Is(err, ErrDeletionRefused) || errors.Is(err, errOtherMovePending): // A refusal can last for days, and a postponement for hours.
		pause = min(max(sweepPauseFactor*duration, sweepRetryPause), maxRefusedSweepPause)
	case err != nil:
		pause = max(duration, sweepRetryPause)
	case p.movesCopies && (hasMoved || p.hasFailed || fingerprint != p.fingerprint):
		// The site is changing, so surplus copies may have arrived after the pass listed their batch.
		pause = min(max(duration, minSweepPause), maxSweepPause)
	}
	p.fingerprint, p.hasFailed, p.nextTime = fingerprint, err != nil, time.Now().Add(pause)
}

// reportPass records the outcome of one pass of a periodic task.
func reportPass(ctx context.Context, task string, err error) {
	if err == nil || errors.Is(err, errOtherMovePending) { // That is the other volume's work.
		lastCompletePass.WithLabelValues(task).SetToCurrentTime()
	} else if ctx.Err() == nil {
		failedPasses.WithLabelValues(task).Inc()
		slog.Warn("a maintenance pass is incomplete", "task", task, "error", err)
	}
}

// scanInventory passes every durable copy to visit, in batches. It stops at the first error.
func (v *Volume) scanInventory(ctx context.Context, after []byte, visit func([]store.Info) error) error {
	return scanPages(ctx, v.Store.List, after, visit)
}

// scanPages is scanInventory for the copies that listPage returns.
func scanPages(ctx context.Context, listPage func(after []byte, limit int) ([]store.Info, error), after []byte, visit func([]store.Info) error) error {
	for ctx.Err() == nil {
		infos, err := listPage(after, BatchSize)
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
