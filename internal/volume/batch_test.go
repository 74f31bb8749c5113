package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volumeclient"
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
		info, err := c.servers[holders[0]].disk.findCopy(chunk.Chunk)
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

// newConflictingCopy returns a copy with the ID of chunk and other content.
func newConflictingCopy(t *testing.T, chunk testChunk) chunkCopy {
	t.Helper()
	other := newTestChunk(len(chunk.data))
	other.Id = chunk.GetId()
	content, err := newChunkCopy(other.Chunk, store.Stamp{}, other.data)
	require.NoError(t, err)
	return content
}
