package volume

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const chunkGarbage = pb.ChunkStatus_CHUNK_STATUS_GARBAGE

func (c *testCluster) confirmChunk(site core.Location, chunk testChunk) core.LocationSet {
	c.t.Helper()
	confirmed, err := c.clients[site].Confirm(c.t.Context(), []*pb.Chunk{chunk.Chunk})
	require.NoError(c.t, err)
	return confirmed[0]
}

func TestLateDropKeepsANewerCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	chunk, administrator := c.saveChunk(frameSize, core.LocationBucket), c.newAdministrator(lon)
	deleteCopies := func(belowGeneration uint32) {
		deletions := []*pb.ChunkDeletion{{Id: chunk.GetId(), BelowGeneration: belowGeneration, BucketGeneration: belowGeneration - 1}}
		require.NoError(t, administrator.DeleteFromVolume(t.Context(), "lon-volume-1", deletions))
		require.NoError(t, administrator.DeleteFromBucket(t.Context(), deletions))
	}
	chunk.Generation = 1
	for _, target := range []core.Location{lon, core.LocationBucket} {
		require.NoError(t, administrator.Replicate(t.Context(), chunk.Chunk, core.AllLocations, target, classPresync))
	}
	chunk.BucketGeneration = 1
	deleteCopies(1)
	require.Equal(t, core.NewLocationSet(lon, core.LocationBucket), c.confirmChunk(lon, chunk))
	deleteCopies(2)
	require.Zero(t, c.confirmChunk(lon, chunk))
	require.Empty(t, findPattern(t, c.GetNode("lon-volume-1").DataDirectory, chunk.data[:32]))
	require.Empty(t, findPattern(t, c.bucketDirectory, chunk.data[:32]))
}

func TestInlineChunkMovesToVolumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk := newTestChunk(1000)
	chunk.InlineData, chunk.Locations = chunk.data, uint64(core.NewLocationSet(core.LocationInline))
	require.Equal(t, core.NewLocationSet(core.LocationInline), c.confirmChunk(lon, chunk))
	require.NoError(t, c.newAdministrator(lon).Replicate(t.Context(), chunk.Chunk, core.AllLocations, lon, classPresync))
	require.Len(t, c.listHolders(lon, chunk), 2)
}

func TestMountDiscardsOnlyUncommittedChunks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, withBucket: true})
	for _, offSite := range []core.Location{mtl, core.LocationBucket} {
		chunk := c.saveChunk(frameSize, offSite)
		discardChunk := func(chunkStatus pb.ChunkStatus) core.LocationSet {
			c.meta.setChunkStatus(chunkStatus)
			require.NoError(t, c.clients[lon].Discard(t.Context(), testLease, []*pb.Chunk{chunk.Chunk}))
			return c.confirmChunk(lon, chunk)
		}
		require.EqualValues(t, chunk.GetLocations(), discardChunk(pb.ChunkStatus_CHUNK_STATUS_NEEDED))
		require.EqualValues(t, chunk.GetLocations(), discardChunk(pb.ChunkStatus_CHUNK_STATUS_PENDING))
		require.Zero(t, discardChunk(pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED))
	}
}

func TestReturningVolumeIsCheckedBeforeItsCopiesCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1})
	chunk := c.saveChunk(frameSize)
	c.stopVolume("lon-volume-1")
	c.meta.setChunkStatus(chunkGarbage)
	c.startVolume("lon-volume-1")
	c.waitForHeartbeats()
	require.Zero(t, c.confirmChunk(lon, chunk))
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_NEEDED)
	require.Equal(t, core.NewLocationSet(lon), c.confirmChunk(lon, chunk))
}

func TestIncompleteScan(t *testing.T) {
	t.Parallel()
	const chunkCount = 10
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1})
	var chunks []testChunk
	for range chunkCount {
		chunks = append(chunks, c.saveChunk(frameSize))
	}
	scanErr, checkedCount, s := errors.New("injected scan error"), 0, c.servers["lon-volume-1"]
	c.meta.setChunkStatusFunction(func(core.Location, *pb.ChunkStamp) (pb.ChunkStatus, error) {
		checkedCount++
		if checkedCount > chunkCount/2 {
			return chunkGarbage, scanErr
		}
		return chunkGarbage, nil
	})
	require.ErrorIs(t, s.sweeper.SweepDisk(t.Context()), scanErr)
	require.False(t, s.sweeper.IsInventoryChecked.Load())
	for _, chunk := range chunks {
		require.NoError(t, c.checkRead(lon, chunk))
	}
}

func TestSweepKeepsUncommittedAndRestampedCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1})
	chunk, administrator, s := c.saveChunk(frameSize), c.newAdministrator(lon), c.servers["lon-volume-1"]
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED)
	require.NoError(t, s.sweeper.SweepDisk(t.Context()))
	c.meta.setChunkStatusFunction(func(core.Location, *pb.ChunkStamp) (pb.ChunkStatus, error) {
		return chunkGarbage, administrator.Replicate(t.Context(), chunk.Chunk, core.AllLocations, lon, classPresync)
	})
	require.NoError(t, s.sweeper.SweepDisk(t.Context()))
	require.NotEmpty(t, c.listHolders(lon, chunk))
	c.meta.setChunkStatus(chunkGarbage)
	require.NoError(t, s.sweeper.SweepDisk(t.Context()))
	require.Empty(t, c.listHolders(lon, chunk))
}

func TestForbiddenChunksLeaveTheCache(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	evicted, swept, s := c.saveChunk(frameSize), c.saveChunk(frameSize), c.servers["mtl-volume-1"]
	for _, chunk := range []testChunk{evicted, swept} {
		require.NoError(t, c.clients[mtl].Prefetch(t.Context(), chunk.Chunk, core.AllLocations, classDemand, 0))
	}
	require.NoError(t, c.newAdministrator(mtl).EvictFromCache(t.Context(), []core.ChunkID{core.ChunkID(evicted.GetId())}))
	require.Empty(t, findPattern(t, s.node.DataDirectory, evicted.data[:32]))
	c.waitUntil("a read-ahead returns before its cache write", func() bool { return s.disk.cache.GetBlocks(swept.Chunk) != 0 })
	c.meta.setChunkStatus(chunkGarbage)
	require.NoError(t, s.sweeper.SweepDisk(t.Context()))
	require.NotEmpty(t, findPattern(t, s.node.DataDirectory, swept.data[:32]))
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN)
	require.NoError(t, s.sweeper.SweepDisk(t.Context()))
	require.Empty(t, findPattern(t, s.node.DataDirectory, swept.data[:32]))
}

func TestFetchThatOutlivesAPurgeIsNotCached(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1})
	chunk, s, purged := newTestChunk(frameSize), c.servers["lon-volume-1"], make(chan struct{})
	delayed := newFetcher(s.disk, minLinkMemory, s.network.GetPieceSize, func(context.Context, *fetch) (core.Blocks, error) {
		<-purged
		return core.Blocks{Table: core.ComputeChecksumTable(chunk.data), Data: chunk.data}, nil
	})
	delayed.lifetime = t.Context()
	_, err := delayed.startFetches(t.Context(), newChunkRange(chunk.Chunk, core.AllLocations, classDemand))
	require.NoError(t, err)
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN)
	require.NoError(t, s.sweeper.SweepDisk(t.Context()))
	close(purged)
	delayed.goroutines.Wait()
	require.Empty(t, findPattern(t, s.node.DataDirectory, chunk.data[:32]))
}

func TestBucketSweepDeletesOnlyItsOwnOrphans(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, withBucket: true})
	chunk := c.saveChunk(frameSize, core.LocationBucket)
	for _, step := range []struct {
		volume        string
		statusByLease map[core.LeaseID]pb.ChunkStatus
		isKept        bool
	}{
		{"lon-volume-1", map[core.LeaseID]pb.ChunkStatus{0: chunkGarbage}, true},
		{"lon-volume-1", map[core.LeaseID]pb.ChunkStatus{testLease: chunkGarbage}, true},
		{"mtl-volume-1", map[core.LeaseID]pb.ChunkStatus{0: chunkGarbage, testLease: chunkGarbage}, true},
		{"lon-volume-1", map[core.LeaseID]pb.ChunkStatus{0: chunkGarbage, testLease: chunkGarbage}, false},
	} {
		c.meta.setChunkStatusFunction(func(_ core.Location, stamp *pb.ChunkStamp) (pb.ChunkStatus, error) {
			return step.statusByLease[core.LeaseID(stamp.GetLease())], nil
		})
		require.NoError(t, c.servers[step.volume].sweeper.SweepBucket(t.Context()))
		require.Equal(t, step.isKept, c.confirmChunk(lon, chunk).Contains(core.LocationBucket), "%+v", step)
	}
}
