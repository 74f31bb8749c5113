package readahead

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/proto/pb"
)

type countingCache struct {
	Cache
	preloadedBytes atomic.Int64
}

func (c *countingCache) Preload(_ context.Context, byteRange chunkcache.Range) error {
	c.preloadedBytes.Add(int64(byteRange.Length))
	return nil
}

func TestOnlyTheStartOfThePredictedFramesIsBroughtIntoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = core.MaxChunkSize + 1000
		version := &pb.Version{Size: size, Chunks: []*pb.Chunk{{Length: core.MaxChunkSize}, {Offset: core.MaxChunkSize, Length: size - core.MaxChunkSize}}}
		cache := &countingCache{}
		fetcher := &Fetcher{options: Options{Cache: cache}}
		var links []core.Link
		for index := range 4 {
			link := core.Link{Parent: core.RootInode, Name: fmt.Sprintf("f.%04d.exr", index)}
			fetcher.upcoming.appendFile(t.Context(), File{Link: link, Inode: &pb.Inode{Version: version}})
			links = append(links, link)
		}
		fetcher.preloadSuccessors(links[0], size+1)
		synctest.Wait()
		require.EqualValues(t, size+core.MaxChunkSize, cache.preloadedBytes.Load())
		last, _ := fetcher.upcoming.files.Peek(links[3])
		require.Zero(t, last.requestedEnd)
	})
}
