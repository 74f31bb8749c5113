package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerFollowsQueueDelayAndNotRoundTrip(t *testing.T) {
	pace, now := &pacer{interval: maxBatchInterval}, time.Now()
	runBatches := func(latency, duration time.Duration) time.Duration {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(pace.getInterval()) {
			pace.observeBatch(now.Add(-latency), now)
		}
		return pace.getInterval()
	}
	const roundTrip, delayedRoundTrip = 250 * time.Millisecond, 250*time.Millisecond + 2*targetQueueDelay
	require.Equal(t, minBatchInterval, runBatches(roundTrip, 20*time.Second))
	require.Equal(t, maxBatchInterval, runBatches(delayedRoundTrip, 10*time.Second))
	require.Equal(t, minBatchInterval, runBatches(delayedRoundTrip, 3*latencyWindow), "a lasting delay is a new route")
}
