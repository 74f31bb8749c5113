package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestGrowingFileUploadsLittleAndKeepsFewChunks(t *testing.T) {
	const commitCount, step = 2000, 3000
	data := coretest.GenerateData(commitCount * step)
	buffer := NewPool(t.TempDir(), 1<<30).NewBuffer(&memoryStore{}, nil)
	var uploadedBytes, maxChunkCount int
	for size := 0; size < len(data); size += step {
		require.NoError(t, buffer.WriteAt(t.Context(), data[size:size+step], int64(size)))
		buffer.ExpectGrowth()
		require.NoError(t, buffer.CompactSegments(t.Context()))
		version, err := buffer.BuildVersion(t.Context(), Target{})
		require.NoError(t, err)
		for _, chunk := range version.GetChunks() {
			if chunk.GetNew() {
				uploadedBytes += int(chunk.GetLength())
			}
		}
		maxChunkCount = max(maxChunkCount, len(version.GetChunks()))
		buffer.MarkCommitted(version)
	}
	requireContent(t, buffer, data)
	t.Logf("uploaded %.1f times the size, in at most %d chunks", float64(uploadedBytes)/float64(len(data)), maxChunkCount)
	require.Less(t, uploadedBytes, 10*len(data))
	require.Less(t, maxChunkCount, 24)
}
