package bench

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// runRoundsDuring calls runRound at least once, and again until action has returned.
func runRoundsDuring(ctx context.Context, action, runRound func(context.Context) error) error {
	var isFinished atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer isFinished.Store(true)
		return action(ctx)
	})
	group.Go(func() error {
		for {
			if err := runRound(ctx); err != nil || isFinished.Load() {
				return err
			}
		}
	})
	return group.Wait()
}

// runDeliverRound runs the main job for options.Duration, beside addLoad and whatever that starts in
// its group. The job's first miss or wrong read goes to loadErr, so that a long run still gets its report.
func runDeliverRound(
	ctx context.Context, target Target, options DeliverOptions, recordPublish func(publishOutcome), loadErr *error,
	addLoad func(context.Context, schedule, *errgroup.Group),
) error {
	job := newDeliverRun(target, options, Worker{Count: 1})
	if err := job.createDirectories(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		report, err := mergeDeliverResults([]*DeliverResult{job.buildResult(job.generateLoad(ctx))})
		if err == nil && *loadErr == nil {
			*loadErr = report.CheckResults()
		}
		return err
	})
	addLoad(ctx, schedule{startTime: time.Now(), duration: options.Duration, timeout: options.Timeout}, group)
	err := group.Wait()
	for _, outcome := range job.publishes.outcomes {
		recordPublish(outcome)
	}
	return err
}

func (r *latencyRecorder) recordPublish(outcome publishOutcome) {
	r.recordSample(outcome.Published.Latency, outcome.Published.getError())
}
