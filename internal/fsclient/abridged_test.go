package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestLookupOmitsALongChunkListAndOpenReadsIt(t *testing.T) {
	const chunkCount = 5000
	f := newFixture(t)
	f.writer.writeFile("log", nil)
	expected, suffix := make([]byte, chunkCount), &pb.Version{Id: core.NewVersionID(), Size: chunkCount}
	for index := range expected {
		expected[index] = byte(index)
		chunk := core.NewChunk(uint64(index), expected[index:][:1])
		chunk.InlineData, chunk.Locations, chunk.New = expected[index:][:1], uint64(core.NewLocationSet(core.LocationInline)), true
		suffix.Chunks = append(suffix.Chunks, chunk)
	}
	commit := &pb.CommitFile{Inode: f.writer.getInode("log").GetId(), Mode: pb.CommitMode_COMMIT_MODE_APPEND, Version: suffix}
	_, err := f.writer.lease.Load().Mutate(t.Context(), &pb.Mutation{Operation: &pb.Mutation_CommitFile{CommitFile: commit}})
	require.NoError(t, err)

	entry, err := f.neighbor.Lookup(t.Context(), getRootLink("log"))
	require.NoError(t, err)
	require.Zero(t, len(entry.Inode.GetVersion().GetChunks()))
	require.EqualValues(t, chunkCount, core.CountSectors(entry.Inode.GetVersion()))
	file, err := f.neighbor.Open(t.Context(), entry, OpenOptions{})
	require.NoError(t, err)
	require.Equal(t, expected, readAll(t, file))
	require.NoError(t, file.Close(t.Context()))
}
