package meta

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startTimeError tells each caller when its barrier started.
type startTimeError struct{ time.Time }

func (e startTimeError) Error() string { return e.String() }

func TestSharedBarriersAreLimitedAndStartAfterTheirCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var barrierCount atomic.Int64
		limiter := newBarrierLimiter(func() error {
			barrierCount.Add(1)
			defer time.Sleep(time.Millisecond)
			return startTimeError{time.Now()}
		})
		var callers sync.WaitGroup
		for range 10_000 {
			time.Sleep(time.Second / 10_000)
			callers.Go(func() {
				var started startTimeError
				callTime := time.Now()
				assert.ErrorAs(t, limiter.passSharedBarrier(), &started)
				assert.WithinRange(t, started.Time, callTime, callTime.Add(time.Second/sharedBarrierRate))
			})
		}
		callers.Wait()
		require.InDelta(t, sharedBarrierRate+sharedBarrierBurst, barrierCount.Load(), 1)
	})
}
