package chunkcache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestEvictedBlockIsNotReusedWhileItIsRead(t *testing.T) {
	source := newCountingSource()
	cache, err := Open(source, Options{MemorySize: 3 * core.BlockSize, Directory: t.TempDir(), DiskSize: 2 * testChunkSize})
	require.NoError(t, err)
	defer cache.Close()
	chunks := []*pb.Chunk{core.NewChunk(0, source.data), core.NewChunk(0, source.data), core.NewChunk(0, source.data)}
	require.NoError(t, source.checkRead(t.Context(), cache, chunks[0], 0, 1))
	prefix, _, err := cache.ReadCachedPrefix(t.Context(), Range{Chunk: chunks[0], Length: core.BlockSize})
	require.NoError(t, err)

	var readers errgroup.Group
	for seed := range uint64(8) {
		readers.Go(func() (err error) {
			random := rand.New(rand.NewPCG(seed, 0))
			for count := 0; count < 100 && err == nil; count++ {
				offset := random.IntN(testChunkSize)
				err = source.checkRead(t.Context(), cache, chunks[random.IntN(len(chunks))], offset, 1+random.IntN(testChunkSize-offset))
			}
			return err
		})
	}
	require.NoError(t, readers.Wait())
	require.Equal(t, source.data[:core.BlockSize], prefix)
}
