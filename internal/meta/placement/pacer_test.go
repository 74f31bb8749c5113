package placement

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerFollowsQueueDelayAndNotRoundTrip(t *testing.T) {
	pace, now := &pacer{interval: maxBatchInterval}, time.Now()
	runBatches := func(latency, duration time.Duration) time.Duration {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(pace.choosePause(1, 0)) {
			pace.recordBatchLatency(now.Add(-latency), now)
		}
		return pace.choosePause(1, 0)
	}
	const roundTrip, delayedRoundTrip = 250 * time.Millisecond, 250*time.Millisecond + 2*targetQueueDelay
	require.Equal(t, minBatchInterval, runBatches(roundTrip, 20*time.Second))
	require.Equal(t, maxBatchInterval, runBatches(delayedRoundTrip, 10*time.Second))
	require.Equal(t, minBatchInterval, runBatches(delayedRoundTrip, 3*latencyWindow), "a lasting delay is a new route")
}

// The owner serves one batch at a time, and more slowly than the lowest rate of the pacer.
func TestOverloadedOwnerHasAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = 2 * maxBatchInterval
		var group sync.WaitGroup
		defer group.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		owner, isOverloaded := make(chan struct{}, 1), false
		var longestWait time.Duration
		changes := startBatcher(ctx, &group, new(atomic.Int64), func(ctx context.Context, pace *pacer, _ []int) error {
			return pace.runBatch(ctx, func() error {
				arrivalTime := time.Now()
				owner <- struct{}{}
				longestWait = max(longestWait, time.Since(arrivalTime))
				if isOverloaded {
					time.Sleep(serviceTime)
				}
				<-owner
				return nil
			})
		})
		require.NoError(t, changes.submitItems(ctx, 0))
		isOverloaded = true
		require.NoError(t, changes.submitItems(ctx, make([]int, 100*maxBatchSize)...))
		require.Less(t, longestWait, spareBatchCount*serviceTime)
	})
}

// measureChangeRate returns the items per second that a batcher completes while 20,000 a second arrive, of which savedShare are new saves.
func measureChangeRate(t *testing.T, roundTrip time.Duration, savedShare float64) (itemsPerSecond float64) {
	synctest.Test(t, func(t *testing.T) {
		const duration, interval, itemsPerInterval = 10 * time.Second, time.Millisecond, 20
		var group sync.WaitGroup
		var saveCount, completedCount atomic.Int64
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		changes := startBatcher(ctx, &group, &saveCount, func(ctx context.Context, pace *pacer, items []int) error {
			return pace.runBatch(ctx, func() error {
				time.Sleep(roundTrip)
				completedCount.Add(int64(len(items)))
				return nil
			})
		})
		for ; ctx.Err() == nil; time.Sleep(interval) {
			saveCount.Add(int64(savedShare * itemsPerInterval))
			group.Go(func() { _ = changes.submitItems(ctx, make([]int, itemsPerInterval)...) })
		}
		itemsPerSecond = float64(completedCount.Load()) / duration.Seconds()
		group.Wait()
	})
	t.Logf("roundTrip=%v savedShare=%v: %.0f items/s", roundTrip, savedShare, itemsPerSecond)
	return itemsPerSecond
}

func TestChangeRateFollowsSavesButNotARuleChange(t *testing.T) {
	for _, roundTrip := range []time.Duration{5 * time.Millisecond, 250 * time.Millisecond} {
		require.Greater(t, measureChangeRate(t, roundTrip, 1), 18_000.0)
		require.Greater(t, measureChangeRate(t, roundTrip, 0.35), 7_000.0)
		require.InEpsilon(t, MaxChangeRate, measureChangeRate(t, roundTrip, 0), 0.1)
	}
}
