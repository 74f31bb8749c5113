package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const classPresync = pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_LOW

func TestConcurrentReadersShareOneTransfer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 3, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 1 << 20 }})
	chunk := c.saveChunk(1 << 20)
	var reads errgroup.Group
	for range 3 * maxReaderCount {
		reads.Go(func() error { return c.checkRead(mtl, chunk) })
	}
	require.NoError(t, c.newAdministrator(mtl).Replicate(t.Context(), chunk.Chunk, core.AllLocations, mtl, classPresync))
	require.NoError(t, reads.Wait())
	require.Equal(t, len(chunk.data), c.getReceivedBytes(mtl, lon))
}

func TestHotChunkSpreadsOverVolumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 3})
	chunk := c.saveChunk(frameSize)
	c.servers[c.rankVolumes(mtl, chunk)[0]].readers.addReaders(core.ChunkID(chunk.GetId()), maxReaderCount)
	for _, name := range c.rankVolumes(mtl, chunk) {
		c.waitUntil(name+" caches the chunk", func() bool {
			return c.checkRead(mtl, chunk) == nil && c.servers[name].disk.cache.GetBlocks(chunk.Chunk) != 0
		})
	}
	require.Equal(t, frameSize, c.getReceivedBytes(mtl, lon))
}

func TestRangeReadsFetchEachNeededBlockOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	chunk := c.saveChunk(core.MaxChunkSize - 5)
	for _, step := range []struct{ offset, length, expectedBytes int }{
		{3*core.BlockSize + 9, 100, core.BlockSize},
		{4*core.BlockSize - 1, 2, 2 * core.BlockSize},
		{len(chunk.data) - 1, 1, 3*core.BlockSize - 5},
		{core.BlockSize, 6 * core.BlockSize, 7*core.BlockSize - 5},
		{0, len(chunk.data), len(chunk.data)},
	} {
		data, err := c.clients[mtl].Read(t.Context(), chunk.Chunk, core.AllLocations, step.offset, step.length)
		require.NoError(t, err)
		require.Equal(t, chunk.data[step.offset:][:step.length], data)
		require.Equal(t, step.expectedBytes, c.getReceivedBytes(mtl, lon))
	}
}

func TestFetchSpreadsOverLocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 4 << 20 }})
	require.NoError(t, c.checkRead(van, c.saveChunk(core.MaxChunkSize, mtl)))
	require.Positive(t, c.getReceivedBytes(van, lon))
	require.Positive(t, c.getReceivedBytes(van, mtl))
}

func (c *testCluster) saveFrames(frameCount int) (chunks []testChunk) {
	for range frameCount {
		chunks = append(chunks, c.saveChunk(frameSize))
	}
	return chunks
}

func (c *testCluster) startPresync(chunks []testChunk) {
	for _, chunk := range chunks {
		_, err := c.servers["mtl-volume-1"].fetcher.startFetches(c.t.Context(), newChunkRange(chunk.Chunk, core.AllLocations, classPresync))
		require.NoError(c.t, err)
	}
	c.waitForQueuedRequests()
}

// waitForQueuedRequests needs a backlog of frames from lon to mtl.
func (c *testCluster) waitForQueuedRequests() {
	expectedBytes := c.getReceivedBytes(mtl, lon) + 3*frameSize
	c.waitUntil("the requests are queued at lon", func() bool { return c.getReceivedBytes(mtl, lon) >= expectedBytes })
}

func TestDemandReadPromotesItsQueuedPresync(t *testing.T) {
	t.Parallel()
	const backlogCount = 100
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 3 * frameSize }})
	chunks := c.saveFrames(backlogCount + 1)
	c.startPresync(chunks[:backlogCount])
	c.startPresync(chunks[backlogCount:])
	require.NoError(t, c.checkRead(mtl, chunks[backlogCount]))
	require.Less(t, c.getReceivedBytes(mtl, lon), backlogCount/2*frameSize)
}

func TestReadOutlivesAJoinedFetchWithStaleLocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1})
	chunk := c.saveChunk(frameSize)
	c.cutLink("van", emulator.Others)
	stale := newChunkRange(volumeclient.DescribeChunk(chunk.Chunk, core.NewLocationSet(van)), core.AllLocations, classDemand)
	_, err := c.servers["mtl-volume-1"].fetcher.startFetches(t.Context(), stale)
	require.NoError(t, err)
	require.NoError(t, c.checkRead(mtl, chunk))
}

// It runs alone: other tests stall the process, and a stall does not count as a peer's silence.
func TestMetadataWithoutChunks(t *testing.T) {
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, withBucket: true})
	cached, cold := c.saveChunk(frameSize), c.saveChunk(frameSize, core.LocationBucket)
	require.NoError(t, c.checkRead(mtl, cached))
	c.cutLink("mtl", emulator.Others)
	start := time.Now()
	coretest.RequireKind(t, core.KindUnreachable, c.checkRead(mtl, cold))
	coretest.RequireKind(t, core.KindUnreachable, c.checkRead(mtl, cold))
	coretest.RequireKind(t, core.KindUnreachable, c.checkRead(mtl, cold))
	require.Less(t, time.Since(start), core.RemoteTimeout, "only the first read waits")

	c.stopVolume("mtl-volume-1")
	c.startVolume("mtl-volume-1")
	require.NoError(t, c.checkRead(mtl, cached), "the cache survives a restart")
	c.healLinks()
	require.NoError(t, c.checkRead(mtl, cold))
}

func TestLostChunkIsAnErrorButAMovedOneIsFound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1})
	lost, moved := c.saveChunk(frameSize), c.saveChunk(frameSize)
	require.NoError(t, c.newAdministrator(mtl).Replicate(t.Context(), moved.Chunk, core.AllLocations, mtl, classPresync))
	c.wipeVolume("lon-volume-1")
	coretest.RequireKind(t, core.KindChunkMissing, c.checkRead(van, lost))
	require.NoError(t, c.checkRead(van, moved))
}

func TestRelayAroundADeadLinkObeysResidency(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1})
	chunk := c.saveChunk(1 << 20)
	c.cutLink("lon", "van")
	confined := core.NewLocationSet(lon, van)
	_, err := c.clients[van].Read(t.Context(), chunk.Chunk, confined, 0, 1)
	coretest.RequireKind(t, core.KindUnreachable, err)
	_, err = c.clients[mtl].Read(t.Context(), chunk.Chunk, confined, 0, 1)
	coretest.RequireKind(t, core.KindPermission, err)
	coretest.RequireKind(t, core.KindPermission, c.newAdministrator(mtl).Replicate(t.Context(), chunk.Chunk, confined, mtl, classPresync))
	require.Zero(t, c.getReceivedBytes(mtl, lon))

	require.NoError(t, c.checkRead(van, chunk))
	require.Equal(t, len(chunk.data), c.getReceivedBytes(van, mtl))
	require.Empty(t, findPattern(t, c.GetNode("mtl-volume-1").DataDirectory, chunk.data[:32]), "a relay stores nothing")
	require.Equal(t, core.NewLocationSet(lon), c.confirmChunk(van, chunk))
}

func TestCacheIsBoundedAndKeepsPinnedChunks(t *testing.T) {
	t.Parallel()
	const cacheSize = 5 * frameSize / 2
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Sites[1].Nodes[0].CacheSize = cacheSize }})
	prefetchChunk := func(chunk testChunk, pinDuration time.Duration) error {
		return c.clients[mtl].Prefetch(t.Context(), chunk.Chunk, core.AllLocations, classPresync, pinDuration)
	}
	pinned, volumeCache := c.saveChunk(frameSize), c.servers["mtl-volume-1"].disk.cache
	require.NoError(t, prefetchChunk(pinned, time.Hour))
	for range 5 {
		require.NoError(t, prefetchChunk(c.saveChunk(frameSize), 0))
		require.LessOrEqual(t, volumeCache.GetSize(), int64(cacheSize))
	}
	large := c.saveChunk(core.MaxChunkSize)
	coretest.RequireKind(t, core.KindNoSpace, prefetchChunk(large, 0))
	require.NoError(t, c.checkRead(mtl, large), "a read does not need the cache")
	require.NotZero(t, volumeCache.GetBlocks(pinned.Chunk))
}
