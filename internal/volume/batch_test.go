package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestBatchReportsOnlyChunksThatBothHoldersStored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 3})
	absent, inline := newTestChunk(100), newTestChunk(100)
	absent.Locations = uint64(core.NewLocationSet(lon))
	inline.InlineData, inline.Locations = inline.data, uint64(core.NewLocationSet(core.LocationInline))
	chunks := []testChunk{absent, inline, c.saveChunk(1), c.saveChunk(300), c.saveChunk(volumeclient.MaxBatchedChunkSize)}
	var batch []*pb.Chunk
	for _, chunk := range chunks {
		chunk.Generation, batch = 3, append(batch, chunk.Chunk)
	}
	administrator := c.newAdministrator(mtl)
	results, err := administrator.ReplicateBatch(t.Context(), batch, classPresync)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, true, true, true}, results)
	for _, chunk := range chunks[1:] {
		holders := c.listHolders(mtl, chunk)
		require.Len(t, holders, core.SiteCopyCount)
		info, err := c.servers[holders[0]].disk.findCopy(chunk.Chunk, stripe.Fragment{})
		require.NoError(t, err)
		require.Equal(t, chunk.GetGeneration(), info.Stamp.Generation)
		require.NoError(t, c.checkRead(mtl, chunk))
	}

	conflicting := newTestChunk(100)
	conflicting.InlineData = conflicting.data
	require.NoError(t, c.servers[c.rankVolumes(mtl, conflicting)[1]].disk.putCopies(newConflictingCopy(t, conflicting)))
	results, err = administrator.ReplicateBatch(t.Context(), []*pb.Chunk{conflicting.Chunk}, classPresync)
	require.NoError(t, err)
	require.Equal(t, []bool{false}, results, "one holder refused the chunk")

	_, err = administrator.ReplicateBatch(t.Context(), []*pb.Chunk{newTestChunk(volumeclient.MaxBatchedChunkSize + 1).Chunk}, classPresync)
	coretest.RequireKind(t, core.KindInvalid, err)
	_, err = c.clients[mtl].ReplicateBatch(t.Context(), batch, classPresync)
	coretest.RequireKind(t, core.KindPermission, err)
}

// saveBatch saves chunks of the largest size that a batch takes.
func (c *testCluster) saveBatch(chunkCount int) (chunks []testChunk, batch []*pb.Chunk) {
	for range chunkCount {
		chunk := c.saveChunk(volumeclient.MaxBatchedChunkSize)
		chunks, batch = append(chunks, chunk), append(batch, chunk.Chunk)
	}
	return chunks, batch
}

func TestBatchSharesItsTransfersWithReads(t *testing.T) {
	t.Parallel()
	const chunkCount = 48
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 3})
	chunks, batch := c.saveBatch(chunkCount)
	require.NoError(t, c.checkRead(mtl, chunks[0]))
	var reads errgroup.Group
	for _, chunk := range chunks[1:] {
		reads.Go(func() error { return c.checkRead(mtl, chunk) })
	}
	results, err := c.newAdministrator(mtl).ReplicateBatch(t.Context(), batch, classPresync)
	require.NoError(t, err)
	require.NotContains(t, results, false)
	require.NoError(t, reads.Wait())
	require.Equal(t, chunkCount*volumeclient.MaxBatchedChunkSize, c.getReceivedBytes(mtl, lon))
}

func TestReadJoinsAndPromotesAQueuedBatch(t *testing.T) {
	t.Parallel()
	const backlogCount = 100
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 3 * frameSize }})
	volume := c.servers["mtl-volume-1"]
	chunks, batch := c.saveBatch(2)
	c.startPresync(c.saveFrames(backlogCount))
	var presync errgroup.Group
	presync.Go(func() error {
		_, err := c.newAdministrator(mtl).ReplicateBatch(t.Context(), batch, classPresync)
		return err
	})
	c.waitForQueuedRequests()

	require.NoError(t, c.checkRead(mtl, chunks[1]))
	require.NoError(t, presync.Wait())
	require.Less(t, c.getReceivedBytes(mtl, lon), backlogCount/2*frameSize)
	require.Zero(t, volume.disk.cache.GetBlocks(chunks[1].Chunk), "the read made a fetch of its own")
}

func TestReadOutlivesABatchThatLeftItsChunkOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	chunk, fetcher := c.saveChunk(100), c.servers["mtl-volume-1"].fetcher
	claimed := fetcher.claimFetch(newChunkRange(chunk.Chunk, core.AllLocations, classPresync), &transferPriority{urgentClass: classPresync})
	var reads errgroup.Group
	reads.Go(func() error { return c.checkRead(mtl, chunk) })
	c.waitUntil("the read joins the fetch", func() bool { return claimed.getPromotedRange().class == classDemand })
	fetcher.completeFetch(claimed)
	require.NoError(t, reads.Wait())
}

// newConflictingCopy returns a copy with the ID of chunk and other content.
func newConflictingCopy(t *testing.T, chunk testChunk) chunkCopy {
	t.Helper()
	other := newTestChunk(len(chunk.data))
	other.Id = chunk.GetId()
	content, err := newChunkCopy(other.Chunk, store.Stamp{}, other.data)
	require.NoError(t, err)
	return content
}
