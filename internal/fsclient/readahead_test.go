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
func (c *testClient) countFetchedBytes() *atomic.Int64 {
	source := &countingSource{Source: c.reader}
	cache, err := chunkcache.Open(source, chunkcache.Options{MemorySize: DefaultMemoryCacheSize})
	require.NoError(c.t, err)
	c.cache = cache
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
