package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestEachConnectionIsPrimedUntilItSucceeds(t *testing.T) {
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	pool := c.servers["lon-volume-1"].network.List(core.SiteID(mtl))[0].Bulk
	const responseCapacity = 128 // The largest pool.
	failures, responseSizes := make(chan error, peers.MinPoolSize), make(chan int, responseCapacity)
	for range peers.MinPoolSize {
		failures <- core.Errorf(core.KindUnavailable, "injected failure")
	}
	close(failures)
	require.Eventually(t, func() bool {
		pool.StartPriming(func(client pb.VolumeClient) error {
			if err := <-failures; err != nil {
				return err
			}
			response, err := client.PrimeConnection(t.Context(), &pb.Padding{Data: make([]byte, peers.ConnectionWindow+1)})
			responseSizes <- len(response.GetData())
			return err
		})
		return len(responseSizes) >= peers.MinPoolSize
	}, time.Minute, time.Millisecond)
	require.Equal(t, peers.ConnectionWindow, <-responseSizes)
}
