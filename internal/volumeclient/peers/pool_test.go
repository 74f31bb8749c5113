package peers

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/transport/transporttest"
)

func TestPoolAdmitsOneWindowInOrderAndMoreOfALongQueue(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 1, VolumeCount: 1})
	pool := &Pool{endpoint: cluster.NewEndpoint("lon-volume-1"), node: cluster.GetNode("van-volume-1")}
	const connectionCount, transferCount = 2, 100
	require.NoError(t, pool.Warm(connectionCount))
	pool.closeConnections()
	synctest.Test(t, func(t *testing.T) {
		type admission struct {
			index   int
			release func()
		}
		admissions := make(chan admission, transferCount)
		for index := range transferCount {
			go func() {
				if _, release, err := pool.AcquireInOrder(t.Context(), ConnectionWindow); err == nil {
					admissions <- admission{index, release}
				}
			}()
			synctest.Wait()
		}
		require.Len(t, admissions, connectionCount)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, _, err := pool.AcquireInOrder(canceled, 1)
		require.ErrorIs(t, err, context.Canceled)

		maxAdmittedCount := 0
		for index := range transferCount {
			maxAdmittedCount = max(maxAdmittedCount, len(admissions))
			admitted := <-admissions
			if index < connectionCount*longQueueFactor {
				require.Equal(t, index, admitted.index)
			}
			admitted.release()
			synctest.Wait()
		}
		require.Greater(t, maxAdmittedCount, 4*connectionCount)
		require.True(t, pool.window.TryAcquire(connectionCount*ConnectionWindow), "the whole window is free again")
	})
}
