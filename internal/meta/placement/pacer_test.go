package placement

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerFollowsQueueDelayAndNotRoundTrip(t *testing.T) {
	pace, now := &pacer{interval: maxBatchInterval}, time.Now()
	runBatches := func(latency, duration time.Duration) time.Duration {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(pace.getInterval()) {
			pace.recordBatchLatency(now.Add(-latency), now)
		}
		return pace.getInterval()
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
		changes := startBatcher(ctx, &group, func(ctx context.Context, pace *pacer, _ []int) error {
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
