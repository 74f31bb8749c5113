package bench

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
)

// maxConcurrentOperations bounds the threads that one schedule blocks in system calls.
// An operation that waits for a slot is still timed from its scheduled start.
const maxConcurrentOperations = 1024

// schedule is an open-loop load: operations start at fixed times, however slow earlier ones are.
type schedule struct {
	startTime time.Time
	duration  time.Duration
	timeout   time.Duration // Of each operation, from its scheduled start.
	// concurrency, unless zero, replaces maxConcurrentOperations for operations that block no thread.
	concurrency int64
}

// runOperations starts perSecond operations a second and returns once all have ended.
// An operation's context may have expired by the time that it starts.
func (s schedule) runOperations(ctx context.Context, perSecond float64, operation func(ctx context.Context, index int, scheduledTime time.Time)) {
	var running sync.WaitGroup
	defer running.Wait()
	slots := semaphore.NewWeighted(cmp.Or(s.concurrency, maxConcurrentOperations))
	for index := range int(math.Round(perSecond * s.duration.Seconds())) {
		scheduledTime := s.startTime.Add(time.Duration(float64(index) / perSecond * float64(time.Second)))
		if sleepUntil(ctx, scheduledTime) != nil || slots.Acquire(ctx, 1) != nil {
			return
		}
		running.Go(func() {
			defer slots.Release(1)
			ctx, cancel := context.WithDeadline(ctx, scheduledTime.Add(s.timeout))
			defer cancel()
			operation(ctx, index, scheduledTime)
		})
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return core.Sleep(ctx, time.Until(deadline))
}
