package readahead

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

// FetchFilesToSite brings up to core.MaxQueryCount files of directory into the cache of the site's volumes, all at once, and returns when
// they are there. It calls onSlowFetch if that needs another site. Failures are left to the reads that need the bytes.
func (f *Fetcher) FetchFilesToSite(ctx context.Context, directory core.InodeID, names []string, onSlowFetch func()) {
	files, _ := directoryFetcher{f, directory}.lookUpFiles(ctx, names)
	defer time.AfterFunc(minRemoteReadDuration, onSlowFetch).Stop()
	var fetches sync.WaitGroup
	for _, file := range files {
		end := findWindowLimit(file.Inode.GetVersion(), 0, maxWindowChunkCount/len(names))
		for _, byteRange := range file.ListChunkRanges(pattern.Range{End: end}) {
			if !f.isAtSite(byteRange.Chunk) {
				fetches.Go(func() { logFetchError(f.PrefetchRange(ctx, byteRange, &file)) })
			}
		}
	}
	fetches.Wait()
}
