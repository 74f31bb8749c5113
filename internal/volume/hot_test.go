package volume

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/fanout"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/volume/tracker"
	"github.com/tallowmere/shotfs/proto/pb"
)

// countingClient counts the bytes that volumes deliver.
type countingClient struct {
	*volumeclient.Client
	byteCount *atomic.Int64
}

func (c countingClient) StreamOrRefer(ctx context.Context, request *pb.ReadChunkRequest, consume func(core.Blocks)) (volumeclient.ReadResult, error) {
	result, err := c.Client.StreamOrRefer(ctx, request, consume)
	c.byteCount.Add(int64(len(result.Data)))
	return result, err
}

// startMountCache returns the read path of a mount at mtl.
func (c *testCluster) startMountCache(volumeBytes *atomic.Int64) *chunkcache.Cache {
	endpoint := c.NewEndpoint("mtl-mount")
	server, err := fanout.Listen(endpoint, 0)
	require.NoError(c.t, err)
	reader := fanout.NewReader(endpoint, countingClient{volumeclient.New(endpoint, core.SiteID(mtl)), volumeBytes}, server.GetPort())
	cache, err := chunkcache.Open(reader, chunkcache.Options{MemorySize: core.MaxChunkSize})
	require.NoError(c.t, err)
	server.Start(cache)
	c.t.Cleanup(func() {
		server.Close()
		cache.Close()
		reader.Close()
	})
	return cache
}

// The tests of this file run alone. Other tests stall the process, and a stall of 0.5 s rightly sends a read to a second source.

func TestMountsShareAHotChunk(t *testing.T) {
	const mountCount = 24
	// The emulator relays only to configured nodes.
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Proxy = nil }})
	chunk := c.saveChunk(volumeclient.PieceSize + frameSize)
	var volumeBytes atomic.Int64
	var reads errgroup.Group
	buffers := make([][]byte, mountCount)
	for index := range buffers {
		cache := c.startMountCache(&volumeBytes)
		buffers[index] = make([]byte, len(chunk.data))
		reads.Go(func() error {
			return cache.Read(t.Context(), chunkcache.Range{Chunk: chunk.Chunk, Allowed: core.AllLocations, Length: len(chunk.data)}, buffers[index])
		})
	}
	require.NoError(t, reads.Wait())
	for index, buffer := range buffers {
		require.True(t, bytes.Equal(chunk.data, buffer), "mount %d read wrong bytes", index)
	}
	require.Equal(t, len(chunk.data), c.getReceivedBytes(mtl, lon))
	require.Less(t, int(volumeBytes.Load()), mountCount/2*len(chunk.data))
}

func TestLosingThePrimaryOfAHotChunkRepeatsNoTransfer(t *testing.T) {
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 3})
	hot, cold := c.saveChunk(core.MaxChunkSize), c.saveChunk(frameSize)
	for range tracker.HotClientCount {
		require.NoError(t, c.checkRead(mtl, cold))
	}
	readTiles := func() {
		for index := range tracker.HotClientCount {
			client := volumeclient.New(c.NewEndpoint("mtl-mount"), core.SiteID(mtl))
			_, err := client.Read(t.Context(), hot.Chunk, core.AllLocations, 2*index*core.BlockSize, 1)
			require.NoError(t, err)
		}
	}
	readTiles()
	volumes := c.rankVolumes(mtl, hot)
	c.waitUntil("the successor caches the tiles", func() bool { return c.servers[volumes[1]].disk.cache.GetBlocks(hot.Chunk) == 0b10101 })
	require.Zero(t, c.servers[c.rankVolumes(mtl, cold)[1]].disk.cache.GetBlocks(cold.Chunk), "one client's chunk is not mirrored")

	c.stopVolume(volumes[0])
	receivedBytes := c.getReceivedBytes(mtl, lon)
	readTiles()
	require.Equal(t, receivedBytes, c.getReceivedBytes(mtl, lon))
}
