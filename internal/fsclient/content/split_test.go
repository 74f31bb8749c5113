package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestSmallOverwritesOfALargeFileUploadSmallChunks(t *testing.T) {
	for name, memorySize := range map[string]int64{"Memory": 256 << 20, "SpillFile": 1} {
		t.Run(name, func(t *testing.T) {
			pool, store, source := NewPool(t.TempDir(), memorySize), &memoryStore{}, rand.NewChaCha8([32]byte{})
			buffer, model := pool.NewBuffer(store, nil), make([]byte, minSplitFileSize)
			defer buffer.Close()
			// commitWrite returns the lengths of the new chunks.
			commitWrite := func(offset, length int) (lengths []int) {
				_, _ = source.Read(model[offset : offset+length]) // It never fails.
				require.NoError(t, buffer.WriteAt(t.Context(), model[offset:offset+length], int64(offset)))
				version, err := buffer.BuildVersion(t.Context(), Target{})
				require.NoError(t, err)
				for _, chunk := range version.GetChunks() {
					if chunk.GetNew() {
						lengths = append(lengths, int(chunk.GetLength()))
					}
				}
				buffer.MarkCommitted(version)
				requireContent(t, pool.NewBuffer(store, version), model)
				return lengths
			}
			require.Len(t, commitWrite(0, len(model)), len(model)/core.MaxChunkSize)
			require.Equal(t, []int{core.MaxChunkSize}, commitWrite(0, 1<<20), "a large overwrite splits nothing")
			require.Len(t, commitWrite(core.MaxChunkSize+8192, 4096), core.MaxChunkSize/splitChunkSize)
			require.Equal(t, []int{splitChunkSize}, commitWrite(core.MaxChunkSize+3<<20, 4096))
			require.Equal(t, []int{splitChunkSize, splitChunkSize}, commitWrite(core.MaxChunkSize+splitChunkSize-1, 4096))
		})
	}
}
