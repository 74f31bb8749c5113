package peers

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
)

func TestPoolAdmitsOneWindowInOrderAndBorrowsFromIdlePools(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 1, VolumeCount: 1})
	pool := newPool(cluster.NewEndpoint("lon-volume-1"), cluster.GetNode("van-volume-1"), nil)
	const connectionCount, transferCount = 2, 16
	require.NoError(t, pool.Warm(connectionCount))
	pool.closeConnections()
	synctest.Test(t, func(t *testing.T) {
		type admission struct {
			index   int
			release func()
		}
		var otherPoolsBacklog atomic.Int64
		otherPoolsBacklog.Store(2 * transferCount * ConnectionWindow)
		getMeanBacklog := func() int64 { return (pool.backlog.Load() + otherPoolsBacklog.Load()) / 3 }
		admissions := make(chan admission, transferCount)
		for index := range transferCount {
			go func() {
				if _, release, err := pool.AcquireInOrder(t.Context(), core.ChunkID{}, ConnectionWindow, getMeanBacklog); err == nil {
					admissions <- admission{index, release}
				}
			}()
			synctest.Wait()
		}
		require.Len(t, admissions, connectionCount)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, _, err := pool.AcquireInOrder(canceled, core.ChunkID{}, 1, getMeanBacklog)
		require.ErrorIs(t, err, context.Canceled)

		otherPoolsBacklog.Store(0)
		maxAdmittedCount := 0
		for index := range transferCount {
			maxAdmittedCount = max(maxAdmittedCount, len(admissions))
			admitted := <-admissions
			if index <= connectionCount {
				require.Equal(t, index, admitted.index)
			}
			admitted.release()
			synctest.Wait()
		}
		require.Equal(t, 3*connectionCount, maxAdmittedCount)
		require.Zero(t, pool.backlog.Load())
		require.True(t, pool.window.TryAcquire(connectionCount*ConnectionWindow), "the whole window is free again")
	})
}

func TestPoolDoesNotGrowWhileItsHandshakesArePending(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 1, VolumeCount: 1})
	pool := newPool(cluster.NewEndpoint("lon-volume-1"), cluster.GetNode("van-volume-1"), nil)
	defer pool.closeConnections()
	for range 3 {
		require.NoError(t, pool.Warm(128))
	}
	require.Len(t, pool.connections, MinPoolSize)
}
