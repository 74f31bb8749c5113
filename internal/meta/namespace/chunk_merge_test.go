package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *testSite) appendWithMerge(merge *pb.ChunkMerge) []*pb.Chunk {
	commit := s.newCommit("/log", s.newChunk("x", lonVanLocations))
	commit.Mode, commit.ChunkMerge = pb.CommitMode_COMMIT_MODE_APPEND, merge
	s.requireSuccess(commit)
	return s.statPath("/log").Version.Chunks
}

func TestAppendMergesOnlyTheChunksThatItNames(t *testing.T) {
	c := newTestCluster(t)
	c.lon.appendWithMerge(nil)
	chunks := c.lon.appendWithMerge(nil)
	ids := [][]byte{chunks[0].Id, chunks[1].Id}
	for name, merge := range map[string]*pb.ChunkMerge{
		"another order":  {Chunk: c.newChunk("xx", lonVanLocations), ReplacedIds: [][]byte{ids[1], ids[0]}},
		"another length": {Chunk: c.newChunk("xxx", lonVanLocations), ReplacedIds: ids},
		"one location":   {Chunk: c.newChunk("xx", core.NewLocationSet(core.LocationBucket)), ReplacedIds: ids},
		"no chunks":      {Chunk: c.newChunk("xx", lonVanLocations)},
	} {
		expectedCount := len(chunks) + 1
		chunks = c.lon.appendWithMerge(merge)
		require.Len(t, chunks, expectedCount, name)
	}
	merged := c.newChunk("xx", lonVanLocations)
	require.Len(t, c.lon.appendWithMerge(&pb.ChunkMerge{Chunk: merged, ReplacedIds: ids}), len(chunks))
	require.Equal(t, merged.Id, c.lon.appendWithMerge(&pb.ChunkMerge{Chunk: c.newChunk("xx", lonVanLocations), ReplacedIds: ids})[0].Id)
	inode := c.lon.getInodeID("/log")
	require.Equal(t, ids[1], mustGet(c.lon.newView().GetVersion(inode, 2)).Chunks[1].Id)

	c.advanceTime(2 * policy.DefaultKeepVersions)
	c.lon.requireSuccess(c.lon.newExpiry())
	c.stabilizeAll(&pb.Pin{Inode: uint64(inode), VersionNumber: 1 | core.PinLaterVersions})
	require.Empty(t, c.van.listDeletions())
	c.stabilizeAll()
	require.Len(t, c.van.listDeletions(), len(ids))
	c.requireConvergence()
}

func TestCommitDropsAbandonedCopies(t *testing.T) {
	c := newTestCluster(t)
	chunk := c.newChunk("frame", lonVanLocations)
	chunk.AbandonedLocations = uint64(lonVanLocations.With(core.LocationBucket))
	c.lon.requireSuccess(c.lon.newCommit("/frame", chunk))
	c.stabilizeAll()
	c.requireConvergence()
	require.Equal(t, lonVanLocations, core.GetLocations(c.van.getFirstChunk("/frame")))
	require.Len(t, c.lon.listDeletions(), 1)
	require.Empty(t, c.van.listDeletions())
	stamp := &pb.ChunkStamp{Id: chunk.Id, Lease: c.lon.lease.Id}
	require.Equal(t, pb.ChunkStatus_CHUNK_STATUS_GARBAGE, c.lon.getChunkStatus(core.LocationBucket, stamp), "a copy that arrives after the deletion")
}
