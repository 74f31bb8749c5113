package fsclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestEqualChecksumAloneClonesNothing(t *testing.T) {
	client, data := newFixture(t).writer, coretest.GenerateData(1<<20)
	client.writeFile("source", data)
	client.requireContent("source", data)
	recent, exists := client.clones.recentByChecksum.Peek(core.ComputeChecksumTable(data).Digest())
	require.True(t, exists)
	colliding := slices.Clone(data)
	colliding[len(data)-1]++
	client.clones.recentByChecksum.Add(core.ComputeChecksumTable(colliding).Digest(), recent)
	client.writeFile("other", colliding)
	client.requireContent("other", colliding)
}

func TestBorrowedChunksAreUploadedIfVolumesCannotClone(t *testing.T) {
	client, data := newFixture(t).writer, coretest.GenerateData(core.MaxChunkSize+100_000)
	client.writeFile("source", data)
	fetchedBytes := client.countFetchedBytes()
	source, destination := client.openFile("source", OpenOptions{}), client.startOverwrite("copy", nil)
	count, err := destination.CopyRange(t.Context(), source, 0, 0, core.MaxFileSize)
	require.NoError(t, err)
	require.EqualValues(t, len(data), count)
	require.Zero(t, fetchedBytes.Load())
	require.NoError(t, source.Close(t.Context()))

	client.volumes.SetClusterVersion(core.ClusterVersion3 - 1)
	require.NoError(t, destination.Close(t.Context()))
	require.EqualValues(t, len(data), fetchedBytes.Load())
	client.requireContent("copy", data)
}
