package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// TestLinkedRecordIsErasedWithItsLastEntry loses power after each step.
func TestLinkedRecordIsErasedWithItsLastEntry(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, fileSystem, memoryDirectory)
	losePower := func() {
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		s = openStore(t, fileSystem, memoryDirectory)
	}
	source := newTestCopy(100_000)
	first, second, restamped := source, source, source
	first.ID, second.ID, restamped.ID = core.NewChunkID(), core.NewChunkID(), core.NewChunkID()
	require.NoError(t, s.Put(source))
	require.Equal(t, core.KindUnsupported, core.GetKind(s.Link(source.ID, first.Info)))
	require.NoError(t, s.RaiseClusterVersion(core.ClusterVersion3))
	require.Equal(t, core.KindChunkMissing, core.GetKind(s.Link(second.ID, first.Info)))
	require.Equal(t, core.KindChunkMissing, core.GetKind(s.Link(source.ID, newTestCopy(100_000).Info)))

	recordSize := s.GetUsage().Bytes
	for _, pair := range [][2]Copy{{source, first}, {source, first}, {first, second}, {second, restamped}} {
		require.NoError(t, s.Link(pair[0].ID, pair[1].Info))
		losePower()
	}
	require.Equal(t, Usage{Bytes: recordSize, ChunkCount: 4}, s.GetUsage())
	restamped.Stamp.Generation++
	require.NoError(t, s.Put(restamped))
	require.Equal(t, Usage{Bytes: 2 * recordSize, ChunkCount: 4}, s.GetUsage())

	for remaining := []Copy{source, restamped, second, first}; len(remaining) > 0; remaining = remaining[1:] {
		for _, expected := range remaining {
			requireContent(t, s, expected)
		}
		require.NoError(t, deleteCopies(s, remaining[0].Info))
		losePower()
	}
	require.Zero(t, s.GetUsage())
	require.False(t, bytes.Contains(readSegments(t, s), source.Data[:32]))
}
