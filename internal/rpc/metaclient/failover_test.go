package metaclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestHedgesDoNotMultiplyTheLoadOfASlowSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := New(newRecordingEndpoint(t, 9), 1, Options{})
		defer client.Close()
		countAttempts := func(answerDelay time.Duration) int {
			var attemptCount atomic.Int64
			_, err := CallReplica(t.Context(), client, func(ctx context.Context, _ *grpc.ClientConn) (bool, error) {
				attemptCount.Add(1)
				return true, core.Sleep(ctx, answerDelay)
			})
			require.NoError(t, err)
			client.recordAnswerDelay(answerDelay)
			return int(attemptCount.Load())
		}
		require.Equal(t, 3, countAttempts(2500*time.Millisecond))
		for range 5 {
			require.LessOrEqual(t, countAttempts(1500*time.Millisecond), 2)
		}
		require.Equal(t, 1, countAttempts(1500*time.Millisecond))
		require.NoError(t, core.Sleep(t.Context(), time.Minute))
		require.Equal(t, 2, countAttempts(hedgeDelay+time.Millisecond), "after the overload")
	})
}
