package chunkcache

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestViewNeedsAllBlocksAndOutlivesTheirEviction(t *testing.T) {
	source := newCountingSource()
	cache, chunk := source.openCache(t, "", 0), core.NewChunk(0, source.data)
	byteRange := Range{Chunk: chunk, Offset: core.BlockSize + 5, Length: testChunkSize - core.BlockSize - 5}
	require.NoError(t, source.checkRead(t.Context(), cache, chunk, 0, testChunkSize-1))
	require.Nil(t, cache.FindView(byteRange), "the last block is missing")

	source.onRead = func() { require.Nil(t, cache.FindView(byteRange), "the last block is being loaded") }
	require.NoError(t, source.checkRead(t.Context(), cache, chunk, testChunkSize-1, 1))
	view := cache.FindView(byteRange)
	defer view.Release()
	cache.ClearMemory()
	for range 64 {
		clear(core.AcquireBuffer(core.BlockSize).Data)
	}
	require.Equal(t, source.data[byteRange.Offset:], slices.Concat(view.Slices...))
}
