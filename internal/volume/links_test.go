package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestEachConnectionIsPrimedUntilItSucceeds(t *testing.T) {
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	pool := c.servers["lon-volume-1"].network.List(core.SiteID(mtl))[0].Bulk
	failures, responseSizes := make(chan error, minPoolSize), make(chan int, maxPoolSize)
	for range minPoolSize {
		failures <- core.Errorf(core.KindUnavailable, "injected failure")
	}
	close(failures)
	require.Eventually(t, func() bool {
		pool.StartPriming(func(client pb.VolumeClient) error {
			if err := <-failures; err != nil {
				return err
			}
			response, err := client.PrimeConnection(t.Context(), &pb.Padding{Data: make([]byte, len(padding)+1)})
			responseSizes <- len(response.GetData())
			return err
		})
		return len(responseSizes) >= minPoolSize
	}, time.Minute, time.Millisecond)
	require.Equal(t, len(padding), <-responseSizes)
}

func TestSavesAvoidALinkWithQueuedReads(t *testing.T) {
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 125_000 }})
	n, piece := c.servers["lon-volume-1"].network, newChunkRange(newTestChunk(volumeclient.PieceSize).Chunk, core.AllLocations, classDemand)
	for range 100 {
		go func() { _ = n.acquireForRead(t.Context(), mtl, piece) }() // The end of the test cancels it.
	}
	require.Eventually(t, func() bool {
		return n.sortByDelay(core.NewLocationSet(mtl, van), core.NewLocationSet(mtl), outbound)[0] == van
	}, time.Minute, time.Millisecond)
}

func TestSmallTransfersQueueOnceTheirCreditIsUsed(t *testing.T) {
	t.Parallel()
	const byteCount = minCredit / 4
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 1 << 20 }})
	n := c.servers["lon-volume-1"].network
	takeCredit := func(class pb.TrafficClass) bool {
		return n.takeCredit(mtl, outbound, class, core.NewChunkID(), byteCount)
	}
	require.False(t, takeCredit(classRepair))

	state := &n.links[mtl][outbound]
	state.isGrantPending.Store(true) // As while the shared grant waits in the queue of a full link.
	for range minCredit / byteCount {
		require.True(t, takeCredit(classDemand))
	}
	require.False(t, takeCredit(classDemand))

	state.isGrantPending.Store(false)
	state.ungrantedBytes.Add(-byteCount)
	require.True(t, takeCredit(classDemand))
	c.waitUntil("the shared grant restores the credit", func() bool { return state.ungrantedBytes.Load() == 0 })
}
