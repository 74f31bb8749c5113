package fsclient

import (
	"context"
	"iter"
	"log/slog"
	"sort"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/prefetch"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A run of adjacent reads becomes sequential at this length: sooner from the
	// start of the file, where a tile reader reads only its header.
	minRunLengthFromStart = 256 << 10
	minRunLength          = 2 << 20
	// The window is this many times the length of the run so far.
	windowFactorFromStart = 64
	windowFactor          = 2
	// maxReorderDistance is how far the kernel's concurrent read-ahead requests
	// may be from the end of a sequential run and still continue it.
	maxReorderDistance = 4 << 20

	// maxMemoryWindow is how far ahead they are brought into the client's memory.
	maxMemoryWindow = 32 << 20
	// maxWindowChunkCount bounds both windows in a file of small chunks.
	maxWindowChunkCount = content.MaxConcurrentReadCount

	// A file with this many more chunks than its size needs was built by appends, so it is no tiled image.
	minFragmentCount = 8
)

// readAhead follows the reads of one open file. Until they form a long enough
// run it fetches nothing, so that a tile reader moves only the blocks that it reads.
type readAhead struct {
	mutex              sync.Mutex
	runStart, runEnd   int64
	memoryEnd, siteEnd int64 // Where the requested windows end.
	readBytes          int64
	// expectsWholeFile holds for the next file of a sequence, and for a log that is read from its start.
	expectsWholeFile bool
	ctx              context.Context // Bounds the fetches; created by the first.
	cancel           context.CancelFunc
}

// recordRead is called before each read of entry's version.
func (r *readAhead) recordRead(client *Client, entry *Entry, offset, length int64) {
	size := int64(entry.Inode.GetVersion().GetSize())
	end := min(offset+length, size)
	if offset >= end {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readBytes == 0 {
		r.expectsWholeFile = client.beginSequenceFile(entry) || offset == 0 && countFragments(entry.Inode.GetVersion()) >= minFragmentCount
	}
	if threshold := size - size/4; r.readBytes < threshold && r.readBytes+end-offset >= threshold {
		client.finishSequenceFile(entry)
	}
	r.readBytes += end - offset
	if window := r.extendRun(offset, end, client.prefetches.MaxWindow); window > 0 && end < size {
		r.requestWindows(client, entry, window)
	}
	if r.expectsWholeFile {
		client.preloadSuccessors(entry.Link, min(maxMemoryWindow, client.getMemoryWindow())-(size-end))
	}
}

// extendRun records a read and returns how many bytes to fetch beyond the run.
func (r *readAhead) extendRun(offset, end, maxWindow int64) (window int64) {
	tolerance := min(r.runEnd-r.runStart, maxReorderDistance)
	if tolerance < minRunLengthFromStart/2 {
		tolerance = 0
	}
	if offset < r.runStart || offset > r.runEnd+tolerance {
		r.runStart, r.runEnd = offset, offset
		if isRequested := offset <= r.memoryEnd && offset >= r.memoryEnd-maxMemoryWindow; !isRequested {
			r.memoryEnd, r.siteEnd = 0, 0
		}
	}
	r.runEnd = max(r.runEnd, end)
	switch length := r.runEnd - r.runStart; {
	case r.expectsWholeFile:
		return maxWindow
	case r.runStart == 0 && length >= minRunLengthFromStart:
		return min(windowFactorFromStart*length, maxWindow)
	case length >= minRunLength:
		return min(windowFactor*length, maxWindow)
	}
	return 0
}

func (r *readAhead) requestWindows(client *Client, entry *Entry, window int64) {
	if r.ctx == nil {
		r.ctx, r.cancel = context.WithCancel(client.lifetime)
	}
	memoryEnd, siteEnd := roundUpToChunk(r.runEnd+min(window, maxMemoryWindow, client.getMemoryWindow())), roundUpToChunk(r.runEnd+window)
	limit := findWindowLimit(entry.Inode.GetVersion(), r.runEnd, maxWindowChunkCount)
	memoryEnd, siteEnd = min(memoryEnd, limit), min(siteEnd, limit)
	client.fetchToMemory(r.ctx, entry, max(r.memoryEnd, r.runEnd), memoryEnd)
	client.fetchToSite(r.ctx, entry, max(r.siteEnd, memoryEnd), siteEnd)
	r.memoryEnd, r.siteEnd = max(r.memoryEnd, memoryEnd), max(r.siteEnd, siteEnd)
}

func roundUpToChunk(offset int64) int64 {
	return (offset + core.MaxChunkSize - 1) / core.MaxChunkSize * core.MaxChunkSize
}

// stop cancels the fetches that have not finished.
func (r *readAhead) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cancel != nil {
		r.cancel()
	}
}

// getMemoryWindow returns how many unread bytes the memory cache can hold without evicting them.
func (c *Client) getMemoryWindow() int64 { return c.options.MemoryCacheSize / 4 }

// countFragments returns how many more chunks version has than its size needs.
func countFragments(version *pb.Version) int {
	return len(version.GetChunks()) - int((version.GetSize()+core.MaxChunkSize-1)/core.MaxChunkSize)
}

// findChunkAfter returns the index of the first chunk that starts after offset.
func findChunkAfter(chunks []*pb.Chunk, offset int64) int {
	return sort.Search(len(chunks), func(index int) bool { return int64(chunks[index].GetOffset()) > offset })
}

// findWindowLimit returns the end of the longest range of version in which at most chunkCount chunks start after start.
func findWindowLimit(version *pb.Version, start int64, chunkCount int) int64 {
	chunks := version.GetChunks()
	if index := findChunkAfter(chunks, start) + chunkCount; index < len(chunks) {
		return int64(chunks[index].GetOffset())
	}
	return int64(version.GetSize())
}

// listRanges yields the parts of stored chunks between two offsets of entry's version.
func listRanges(entry *Entry, start, end int64) iter.Seq[chunkcache.Range] {
	return func(yield func(chunkcache.Range) bool) {
		chunks := entry.Inode.GetVersion().GetChunks()
		for _, chunk := range chunks[max(findChunkAfter(chunks, start)-1, 0):] {
			offset, stop := max(start-int64(chunk.GetOffset()), 0), min(end-int64(chunk.GetOffset()), int64(chunk.GetLength()))
			if stop <= 0 {
				return
			}
			if offset < stop && !isInline(chunk) && !yield(chunkcache.Range{Chunk: chunk, Allowed: entry.allowed, Offset: int(offset), Length: int(stop - offset)}) {
				return
			}
		}
	}
}

// fetchToMemory starts loading a range of a file into the memory cache.
func (c *Client) fetchToMemory(ctx context.Context, entry *Entry, start, end int64) {
	for byteRange := range listRanges(entry, start, end) {
		go func() { logFetchError(c.cache.Preload(ctx, byteRange)) }()
	}
}

// fetchToSite queues a range of a file to be brought over the WAN into the volumes' cache.
func (c *Client) fetchToSite(ctx context.Context, entry *Entry, start, end int64) {
	var transfers []prefetch.Transfer
	for r := range listRanges(entry, start, end) {
		if sources := core.GetLocations(r.Chunk); !sources.Contains(c.options.Site.Location()) {
			transfers = append(transfers, prefetch.Transfer{Sources: sources, Length: int64(r.Length), Run: func(ctx context.Context) {
				logFetchError(c.volumes.PrefetchRange(ctx, r.Chunk, r.Allowed, r.Offset, r.Length))
			}})
		}
	}
	c.prefetches.AddTransfers(ctx, transfers)
}

// logFetchError only logs: the read that needs the bytes fetches them again and reports its own error.
func logFetchError(err error) {
	if err != nil {
		slog.Debug("read-ahead failed", "error", err)
	}
}
