package chunkcache

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const testChunkSize = 10*core.BlockSize + 1

// countingSource serves the same bytes for every chunk.
type countingSource struct {
	data      []byte
	readBytes atomic.Int64
	err       error
	onRead    func()
}

func newCountingSource() *countingSource {
	source := &countingSource{data: coretest.GenerateData(testChunkSize)}
	return source
}

func (s *countingSource) ReadRange(_ context.Context, byteRange Range, consume func(core.Blocks)) error {
	s.readBytes.Add(int64(byteRange.Length))
	if s.onRead != nil {
		s.onRead()
	}
	if s.err == nil {
		consume(core.Blocks{Table: core.ComputeChecksumTable(s.data), Data: s.data[byteRange.Offset:][:byteRange.Length]})
	}
	return s.err
}

func (s *countingSource) openCache(t *testing.T, directory string, diskSize int64) *Cache {
	cache, err := Open(s, Options{MemorySize: core.MaxChunkSize, Directory: directory, DiskSize: diskSize})
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	return cache
}

func (s *countingSource) checkRead(ctx context.Context, cache *Cache, chunk *pb.Chunk, offset, length int) error {
	buffer := make([]byte, length)
	err := cache.Read(ctx, Range{Chunk: chunk, Offset: offset, Length: length}, buffer)
	if err == nil && !bytes.Equal(buffer, s.data[offset:][:length]) {
		return errors.New("the read returned wrong bytes")
	}
	return err
}

func listFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(t, err)
	return paths
}

func TestConcurrentReadersFetchOnlyTheirBlocksOnce(t *testing.T) {
	source := newCountingSource()
	cache, chunk := source.openCache(t, "", 0), core.NewChunk(0, source.data)
	var readers errgroup.Group
	for range 16 {
		readers.Go(func() error { return source.checkRead(t.Context(), cache, chunk, 3*core.BlockSize-1, 2) })
	}
	require.NoError(t, readers.Wait())
	require.EqualValues(t, 2*core.BlockSize, source.readBytes.Load())
	require.NoError(t, source.checkRead(t.Context(), cache, chunk, 0, testChunkSize))
	require.EqualValues(t, testChunkSize, source.readBytes.Load())
}

func TestFailureIsNotCached(t *testing.T) {
	source := newCountingSource()
	cache, chunk := source.openCache(t, "", 0), core.NewChunk(0, source.data)
	source.err = errors.New("unreachable")
	require.ErrorIs(t, source.checkRead(t.Context(), cache, chunk, 0, 1), source.err)
	source.err = nil
	require.NoError(t, source.checkRead(t.Context(), cache, chunk, 0, 1))
}

func TestDiskCacheSurvivesARestartAndDetectsCorruption(t *testing.T) {
	source, directory := newCountingSource(), t.TempDir()
	chunk := core.NewChunk(0, source.data)
	countFetchedBytesAfterRestart := func() int64 {
		cache := source.openCache(t, directory, 1<<30)
		defer cache.Close()
		require.NoError(t, source.checkRead(t.Context(), cache, chunk, 0, testChunkSize))
		return source.readBytes.Swap(0)
	}
	require.EqualValues(t, testChunkSize, countFetchedBytesAfterRestart())
	require.Zero(t, countFetchedBytesAfterRestart())

	path := listFiles(t, directory)[0]
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	stored[len(stored)/2] ^= 1
	require.NoError(t, os.WriteFile(path, stored, 0o600))
	require.NotZero(t, countFetchedBytesAfterRestart())
	require.Zero(t, countFetchedBytesAfterRestart())
}

func TestDiskCacheStaysWithinItsSize(t *testing.T) {
	source, directory := newCountingSource(), t.TempDir()
	cache := source.openCache(t, directory, 7*testChunkSize/2)
	for range 10 {
		require.NoError(t, source.checkRead(t.Context(), cache, core.NewChunk(0, source.data), 0, testChunkSize))
	}
	cache.Close()
	require.Len(t, listFiles(t, directory), 3)
	source.openCache(t, directory, 3*testChunkSize/2)
	require.Len(t, listFiles(t, directory), 1)
}

func TestLoadInFlightDoesNotRefillAPurgedCache(t *testing.T) {
	source, directory := newCountingSource(), t.TempDir()
	cache := source.openCache(t, directory, 2*testChunkSize)
	var purgeErr error
	source.onRead = func() {
		for _, id := range cache.ListChunks() {
			purgeErr = errors.Join(purgeErr, cache.Evict(id))
		}
	}
	require.NoError(t, source.checkRead(t.Context(), cache, core.NewChunk(0, source.data), 0, testChunkSize))
	cache.Close()
	require.NoError(t, purgeErr)
	require.Empty(t, listFiles(t, directory))
}

func TestLoadThatOutlivesAPurgeIsNotWrittenToDisk(t *testing.T) {
	source, directory := newCountingSource(), t.TempDir()
	cache := source.openCache(t, directory, 1<<30)
	source.onRead = func() {
		for _, id := range cache.ListChunks() {
			source.err = cache.Evict(id)
		}
	}
	require.NoError(t, source.checkRead(t.Context(), cache, core.NewChunk(0, source.data), 0, 1))
	cache.Close()
	require.Empty(t, listFiles(t, directory))
}
