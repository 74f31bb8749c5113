package intent

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongLockQueueKeepsTheOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, callDuration = 200, 33 * time.Millisecond
		queue := lockQueue{slots: make(chan struct{}, lockSlotCount)}
		var lockedRequestCount atomic.Uint64
		var calls sync.WaitGroup
		slotTimes := make([]time.Time, callCount)
		for index := range slotTimes {
			calls.Go(func() {
				hasSlot := queue.waitForSlot(uint32(os.Getpid()), &lockedRequestCount)
				slotTimes[index] = time.Now()
				time.Sleep(callDuration)
				lockedRequestCount.Add(1)
				if hasSlot {
					<-queue.slots
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		calls.Wait()
		require.True(t, slices.IsSortedFunc(slotTimes, time.Time.Compare))
	})
}
