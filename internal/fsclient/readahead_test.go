package fsclient

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/readahead"
	"github.com/tallowmere/shotfs/test/harness"
	"github.com/tallowmere/shotfs/test/inprocess"
)

type countingSource struct {
	chunkcache.Source
	readBytes atomic.Int64
}

func (s *countingSource) ReadRange(ctx context.Context, byteRange chunkcache.Range, consume func(core.Blocks)) error {
	s.readBytes.Add(int64(byteRange.Length))
	return s.Source.ReadRange(ctx, byteRange, consume)
}

// countFetchedBytes gives the client an empty cache and returns the count of the bytes that it fetches.
// Only files that are opened later read ahead into that cache.
func (c *testClient) countFetchedBytes() *atomic.Int64 {
	source := &countingSource{Source: c.reader}
	cache, err := chunkcache.Open(source, chunkcache.Options{MemorySize: DefaultMemoryCacheSize})
	require.NoError(c.t, err)
	c.cache = cache
	c.readAhead = c.newReadAheadFetcher()
	return &source.readBytes
}

func waitForCount(t *testing.T, counter *atomic.Int64, expected int64) {
	harness.WaitUntil(t, func() error {
		if count := counter.Load(); count != expected {
			return fmt.Errorf("the count is %d, expected %d", count, expected)
		}
		return nil
	})
}

func TestOnlyASequentialReaderFetchesAhead(t *testing.T) {
	const size, tileCount = 3 * core.MaxChunkSize, 12
	f := newFixture(t)
	f.writer.writeFile("texture", coretest.GenerateData(size))
	readBlocks := func(client *testClient, stride int64) *atomic.Int64 {
		fetchedBytes, file := client.countFetchedBytes(), client.openFile("texture", OpenOptions{})
		for index := range int64(tileCount) {
			_, err := file.ReadAt(t.Context(), make([]byte, core.BlockSize), index*stride)
			require.NoError(t, err)
		}
		return fetchedBytes
	}
	tileBytes := readBlocks(f.remote, size/tileCount)
	waitForCount(t, readBlocks(f.neighbor, core.BlockSize), size)
	require.EqualValues(t, tileCount*core.BlockSize, tileBytes.Load())
}

func TestTwoFramesStartReadAheadThatServesNoStaleFrame(t *testing.T) {
	const size, frameCount = 100_000, 6
	f := newFixture(t)
	data := coretest.GenerateData(size)
	for index := range frameCount {
		f.writer.writeFile(fmt.Sprintf("f.%04d.exr", index), data)
	}
	fetchedBytes := f.remote.countFetchedBytes()
	f.remote.requireContent("f.0000.exr", data)
	f.remote.requireContent("f.0001.exr", data)
	waitForCount(t, fetchedBytes, size*frameCount)

	data = coretest.GenerateData(size)
	f.writer.writeFile("f.0002.exr", data)
	f.remote.requireContent("f.0002.exr", data)
}

// BenchmarkIdleClient includes the server's side of each connection.
func BenchmarkIdleClient(b *testing.B) {
	cluster := inprocess.StartCluster(b, 1, "lon", "van")
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	initialMemory := measureMemory()
	for b.Loop() {
		client, err := Connect(b.Context(), Options{Endpoint: cluster.NewEndpoint("lon-mount")})
		require.NoError(b, err)
		require.NoError(b, client.Barrier(b.Context()))
		b.Cleanup(func() { client.Close() })
	}
	b.ReportMetric((measureMemory()-initialMemory)/float64(b.N), "bytes/client")
}

func TestTwoExtentsOfASparseFileFetchTheOthers(t *testing.T) {
	const extentCount = 8
	f, data := newFixture(t), coretest.GenerateData(core.BlockSize)
	getOffset := func(index int64) int64 { return (index*index + 1) * 2 * core.MaxChunkSize }
	f.writer.writeFile("sparse", nil)
	written := f.writer.openFile("sparse", OpenOptions{Write: true})
	for index := range int64(extentCount) {
		require.NoError(t, written.WriteAt(t.Context(), data, getOffset(index)))
	}
	require.NoError(t, written.Sync(t.Context()))
	fetchedBytes, file := f.neighbor.countFetchedBytes(), f.neighbor.openFile("sparse", OpenOptions{})
	for index := range int64(2) {
		_, err := file.ReadAt(t.Context(), make([]byte, len(data)), getOffset(index))
		require.NoError(t, err)
	}
	waitForCount(t, fetchedBytes, extentCount*core.BlockSize)
}

func TestOnlyAnIsolatedRemoteReadAroundOfAPageFaultIsDeclined(t *testing.T) {
	const length, offset = 1 << 20, 20<<20 + core.BlockSize
	f := newFixture(t)
	f.writer.writeFile("volume", coretest.GenerateData(readahead.MinReadAroundFileSize))
	isPageFault := func() bool { return true }
	require.False(t, f.neighbor.openFile("volume", OpenOptions{}).DeclineReadAround(offset, length, isPageFault), "the site holds the file")

	fetchedBytes, file := f.remote.countFetchedBytes(), f.remote.openFile("volume", OpenOptions{})
	for _, chunk := range file.base.Inode.GetVersion().GetChunks() { // The off-site copy is at this site.
		chunk.Locations = uint64(core.GetLocations(chunk).Without(f.remote.options.Site.Location()))
	}
	require.False(t, file.DeclineReadAround(offset, length, func() bool { return false }))
	require.True(t, file.DeclineReadAround(offset, length, isPageFault))
	readPage := func(offset int64) {
		_, err := file.ReadAt(t.Context(), make([]byte, 4096), offset)
		require.NoError(t, err)
	}
	readPage(offset + length/2)
	require.EqualValues(t, core.BlockSize, fetchedBytes.Load())
	require.False(t, file.DeclineReadAround(offset+length/2, length, isPageFault), "a read is near it")
	readPage(offset)
	waitForCount(t, fetchedBytes, length)
}
