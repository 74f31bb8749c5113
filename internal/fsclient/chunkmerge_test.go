package fsclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestMergesBoundTheChunksAndUploadsOfALog(t *testing.T) {
	const lineLength, lineCount = 100, 600_000
	var chunks []*pb.Chunk
	var uploadedBytes, maxCount int
	for index := range lineCount {
		if run := selectMergeRun(chunks, minMergeCount); run != nil {
			first := cap(chunks) - cap(run)
			require.Len(t, chunks[first:], len(run), "the run is the end of the log")
			length := index*lineLength - int(run[0].GetOffset())
			require.LessOrEqual(t, length, core.MaxChunkSize)
			chunks, uploadedBytes = append(chunks[:first], &pb.Chunk{Offset: run[0].GetOffset(), Length: uint32(length)}), uploadedBytes+length
		}
		chunks = append(chunks, &pb.Chunk{Offset: uint64(index * lineLength), Length: lineLength})
		maxCount = max(maxCount, len(chunks))
	}
	t.Logf("at most %d chunks, and each byte was merged %d times", maxCount, uploadedBytes/(lineLength*lineCount))
	require.Less(t, maxCount, 200)
	require.Less(t, uploadedBytes, 25*lineLength*lineCount)
}

func TestAppendersOfOneLogMergeItsChunks(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("farm.log", nil)
	files := []*File{f.writer.startAppend("farm.log", ""), f.neighbor.startAppend("farm.log", "")}
	var expected []byte
	ownLines := make([][]byte, len(files))
	for index := range 3 * minMergeCount {
		line, fileIndex := fmt.Appendln(nil, "line", index), index%len(files)
		expected, ownLines[fileIndex] = append(expected, line...), append(ownLines[fileIndex], line...)
		require.NoError(t, files[fileIndex].Append(t.Context(), line))
		require.NoError(t, files[fileIndex].SaveIntermediate(t.Context()))
	}
	require.LessOrEqual(t, len(f.neighbor.getInode("farm.log").GetVersion().GetChunks()), 2*minMergeCount+1)
	for index, file := range files {
		require.Equal(t, ownLines[index], readAll(t, file))
		var pinned []uint64
		for pin := range file.retainedPins.Range {
			pinned = append(pinned, pin.(*metaclient.Pin).VersionNumber)
		}
		require.Equal(t, []uint64{uint64(2-index) | core.PinLaterVersions}, pinned)
		require.NoError(t, file.Close(t.Context()))
	}
	f.neighbor.requireContent("farm.log", expected)
}

func TestRewriteEndsThePinOfLaterVersions(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("farm.log", nil)
	file := f.writer.startAppend("farm.log", "second\n")
	require.NoError(t, f.neighbor.startAppend("farm.log", "first\n").Close(t.Context()))
	require.NoError(t, file.Sync(t.Context()))
	require.Len(t, f.writer.pins.ListInodes(), 2)
	require.NoError(t, file.Truncate(t.Context(), 0))
	require.NoError(t, file.Sync(t.Context()))
	require.Len(t, f.writer.pins.ListInodes(), 1)
	require.NoError(t, file.Close(t.Context()))
}
