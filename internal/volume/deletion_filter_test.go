package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestDeletionsReachEveryGroupThatAVolumeHasGained(t *testing.T) {
	const name = "lon-volume-1"
	c := startIndexedCluster(t, 1, 1)
	administrator := c.newAdministrator(lon)
	newChunk := func(group byte) testChunk {
		chunk := newTestChunk(1000)
		id := core.NewChunkIDInGroup(core.PlacementGroup{1, group})
		chunk.Id = id[:]
		return chunk
	}
	deleteChunks := func(chunks ...testChunk) {
		var deletions []*pb.ChunkDeletion
		for _, chunk := range chunks {
			deletions = append(deletions, &pb.ChunkDeletion{Id: chunk.GetId()})
		}
		require.NoError(t, administrator.DeleteFromVolume(t.Context(), name, deletions))
	}
	kept, first, stored, cached, loading, restarted := newChunk(0), newChunk(0), newChunk(1), newChunk(2), newChunk(3), newChunk(4)
	for _, chunk := range []testChunk{kept, first} {
		c.putFragment(name, chunk, stripe.Fragment{}, store.Stamp{})
	}
	deleteChunks(first) // The caller learns that the volume has only the group of kept.

	s := c.servers[name]
	c.putFragment(name, stored, stripe.Fragment{}, store.Stamp{})
	s.disk.cacheBlocks(cached.Chunk, 0, core.Blocks{Table: core.ComputeChecksumTable(cached.data), Data: cached.data})
	require.NotZero(t, s.disk.cache.GetBlocks(cached.Chunk))
	endLoad := s.disk.cache.BeginLoad(core.ChunkID(loading.GetId()))
	deleteChunks(stored, cached, loading)
	s.disk.cacheBlocks(loading.Chunk, 0, core.Blocks{Table: core.ComputeChecksumTable(loading.data), Data: loading.data})
	endLoad()

	c.putFragment(name, restarted, stripe.Fragment{}, store.Stamp{})
	c.stopVolume(name)
	c.startVolume(name)
	c.waitUntil("the volume accepts deletions", func() bool {
		return administrator.DeleteFromVolume(t.Context(), name, []*pb.ChunkDeletion{{Id: restarted.GetId()}}) == nil
	})
	for index, chunk := range []testChunk{first, stored, cached, loading, restarted} {
		require.Empty(t, findPattern(t, s.node.DataDirectory, chunk.data[:32]), "chunk %d", index)
	}
	var expected core.GroupSet
	expected.Add(core.ChunkID(kept.GetId()).GetGroup())
	require.True(t, c.servers[name].describeHeldGroups(expected.GetDigest()).GetHasExpectedGroups())
}
