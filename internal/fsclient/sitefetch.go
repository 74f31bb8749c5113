package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

// FetchFilesToSite brings up to core.MaxQueryCount files of directory into the cache of the site's volumes, all at once, and returns when
// they are there. It calls onSlowFetch if that needs another site. Failures are left to the reads that need the bytes.
func (c *Client) FetchFilesToSite(ctx context.Context, directory core.InodeID, names []string, onSlowFetch func()) {
	entries, _ := directoryFetcher{c, directory}.lookUpFiles(ctx, names)
	defer time.AfterFunc(minRemoteReadDuration, onSlowFetch).Stop()
	var fetches sync.WaitGroup
	for _, entry := range entries {
		end := findWindowLimit(entry.Inode.GetVersion(), 0, maxWindowChunkCount/len(names))
		for _, byteRange := range listChunkRanges(entry, pattern.Range{End: end}) {
			if !c.isAtSite(byteRange.Chunk) {
				fetches.Go(func() { logFetchError(c.prefetchRange(ctx, byteRange, entry)) })
			}
		}
	}
	fetches.Wait()
}
