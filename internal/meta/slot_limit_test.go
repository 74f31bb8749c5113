package meta

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runBulkLoad offers unlimited mutations to a site that orders capacity of them a second, and then waits for roundTrip.
// It returns the rate of the last second, and the longest time for which one of those mutations was queued behind others.
func runBulkLoad(t *testing.T, capacity int, roundTrip time.Duration) (rate int64, queueDelay time.Duration) {
	const duration, tick = 4 * time.Second, time.Millisecond
	var queue admissionQueue
	var mutex sync.Mutex
	var completedCount atomic.Int64
	var workers sync.WaitGroup
	startTime, idleTime := time.Now(), time.Now()
	for range maxBulkSlotCount {
		workers.Go(func() {
			for time.Since(startTime) < duration {
				release, err := queue.admitMutation(t.Context(), flow{lease: 1, inode: 10})
				if err != nil {
					t.Error(err)
					return
				}
				mutex.Lock()
				delay := max(time.Until(idleTime), 0) + time.Second/time.Duration(capacity)
				idleTime = time.Now().Add(delay)
				elapsed := time.Since(startTime)
				if elapsed >= duration-time.Second && elapsed < duration {
					completedCount.Add(1)
					queueDelay = max(queueDelay, delay)
				}
				mutex.Unlock()
				time.Sleep((delay + roundTrip).Truncate(tick))
				release(true)
			}
		})
	}
	workers.Wait()
	return completedCount.Load(), queueDelay
}

func TestSlotsCoverALongRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, roundTrip = 20_000, 250 * time.Millisecond
		rate, queueDelay := runBulkLoad(t, capacity, roundTrip)
		require.InEpsilon(t, capacity, rate, 0.05)
		require.Less(t, queueDelay, roundTrip*5/4)
	})
}

func TestSlowSiteGetsNoFurtherSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 2000
		_, queueDelay := runBulkLoad(t, capacity, 80*time.Millisecond)
		require.LessOrEqual(t, queueDelay, bulkSlotCount*time.Second/capacity)
	})
}
