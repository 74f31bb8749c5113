package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestOnlyFramesUseBurstMemory(t *testing.T) {
	pool, data := NewPool(t.TempDir(), core.MaxChunkSize), make([]byte, core.MaxChunkSize-1)
	pool.AllowBursts(2 * core.MaxChunkSize)
	isSpilledAt := func(offset int64) bool {
		buffer := pool.NewBuffer(&memoryStore{}, nil)
		t.Cleanup(buffer.Close)
		require.NoError(t, buffer.WriteAt(t.Context(), data, offset))
		return buffer.local.spillFile != nil
	}
	require.False(t, isSpilledAt(maxFrameSize))
	require.True(t, isSpilledAt(maxFrameSize))
	require.False(t, isSpilledAt(0))
	require.True(t, isSpilledAt(0))
}
