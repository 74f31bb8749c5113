package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestHandshakeQueueIsBoundedAndServersSkipIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mountCount = 3400
		limiter, startTime := rate.NewLimiter(handshakeRatePerProcessor, 1), time.Now()
		var refusedCount atomic.Int64
		var mounts sync.WaitGroup
		for range mountCount {
			mounts.Go(func() {
				if waitForHandshakeTurn(t.Context(), limiter, wireProtocols) != nil {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		require.InDelta(t, mountCount-handshakeRatePerProcessor*handshakeQueueTimeout.Seconds(), refusedCount.Load(), 2)
		require.NoError(t, waitForHandshakeTurn(t.Context(), limiter, []string{priorityProtocol}))
		require.Zero(t, time.Since(startTime))
		mounts.Wait()
	})
}
