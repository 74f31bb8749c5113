package fsclient

import (
	"context"
	"log/slog"
	"slices"
	"sort"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/internal/fsclient/prefetch"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxMemoryWindow is how far ahead of a reader chunks are brought into the client's memory.
	maxMemoryWindow = 32 << 20
	// maxWindowChunkCount bounds the windows in a file of small chunks.
	maxWindowChunkCount = content.MaxConcurrentReadCount

	// A file with this many more chunks than its size needs was built by appends, so it is no tiled image.
	minFragmentCount = 8
)

// readAhead follows the reads of one open file, and fetches what package pattern predicts from them.
type readAhead struct {
	mutex     sync.Mutex
	footprint *pattern.Footprint // Nil before the first read.
	tracker   pattern.Tracker
	version   *pb.Version // That of layout.
	layout    pattern.Layout
	// expected is whole for the next file of a sequence, and for a log that is read from its start.
	expected       sequence.Expectation
	expectedRanges content.RangeSet // The parts of expected.
	isSequential   bool             // The file has been read sequentially from its start.
	declined       []declinedRange
	denseCount     int             // The declined ranges that were needed after all.
	ctx            context.Context // Bounds the fetches; created by the first.
	cancel         context.CancelFunc
}

// recordRead is called before each read of entry's version.
func (r *readAhead) recordRead(client *Client, entry *Entry, offset, length int64) {
	version := entry.Inode.GetVersion()
	size := int64(version.GetSize())
	read := pattern.Range{Start: offset, End: min(offset+length, size)}
	if read.Start >= read.End {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.version != version {
		r.version, r.layout = version, pattern.NewLayout(version)
	}
	if r.footprint == nil {
		r.beginFile(client, entry, read)
	}
	r.completeDeclinedRange(client, entry, read)
	if r.footprint.RecordRead(read) {
		client.exploreAroundFile(entry)
	}
	switch positions := r.layout.ConvertToPositions(read); {
	case positions.Start == positions.End: // A hole.
	case r.expectedRanges != nil && r.expectedRanges.Contains(read):
		r.tracker.RecordExpectedRead(positions)
	default:
		r.fetchPrediction(client, entry, r.tracker.RecordRead(positions, r.computeLimits(client, read), r.expected.IsWhole))
		if !r.isSequential && !r.expected.IsKnown() && r.tracker.IsSequentialFromStart() {
			r.isSequential = true
			client.predictPlayback(entry)
		}
	}
	if r.expected.IsWhole {
		client.preloadSuccessors(entry.Link, min(maxMemoryWindow, client.getMemoryWindow())-(size-read.End))
	}
}

func (r *readAhead) beginFile(client *Client, entry *Entry, read pattern.Range) {
	size := int64(r.version.GetSize())
	r.footprint = pattern.NewFootprint(size)
	r.expected = client.beginSequenceFile(entry, r.footprint)
	r.expected.IsWhole = r.expected.IsWhole || read.Start == 0 && countFragments(r.version) >= minFragmentCount
	if !r.expected.IsWhole && r.expected.Parts != nil {
		r.expectedRanges = r.expected.Parts.ListRanges(size)
		client.fetchToMemory(r.getContext(client), listChunkRanges(entry, r.expectedRanges...))
	}
}

// computeLimits shortens the windows to maxWindowChunkCount chunks, if that many are near read.
func (r *readAhead) computeLimits(client *Client, read pattern.Range) pattern.Limits {
	limits := pattern.Limits{Size: r.layout.Size, NearWindow: min(maxMemoryWindow, client.getMemoryWindow()), FarWindow: client.prefetches.MaxWindow}
	limits.ForwardEnd = r.layout.ConvertToPositions(pattern.Range{End: findWindowLimit(r.version, read.End, maxWindowChunkCount)}).End
	if chunks := r.version.GetChunks(); len(chunks) > maxWindowChunkCount {
		first := min(findChunkAfter(chunks, read.End), len(chunks)-maxWindowChunkCount-1)
		span := r.layout.ConvertToPositions(pattern.Range{Start: int64(chunks[first].GetOffset()), End: int64(chunks[first+maxWindowChunkCount].GetOffset())})
		limits.FarWindow = min(limits.FarWindow, span.End-span.Start)
	}
	return limits
}

func (r *readAhead) fetchPrediction(client *Client, entry *Entry, prediction pattern.Prediction) {
	listPredictedRanges := func(predicted []pattern.Range) (ranges []chunkcache.Range) {
		for _, positions := range predicted {
			ranges = append(ranges, listChunkRanges(entry, r.layout.ConvertToOffsets(positions))...)
		}
		if prediction.IsBackward {
			slices.Reverse(ranges)
		}
		return ranges
	}
	if len(prediction.Near)+len(prediction.Far) > 0 {
		client.fetchToMemory(r.getContext(client), listPredictedRanges(prediction.Near))
		client.fetchToSite(r.getContext(client), listPredictedRanges(prediction.Far), nil)
	}
}

func (r *readAhead) getContext(client *Client) context.Context {
	if r.ctx == nil {
		r.ctx, r.cancel = context.WithCancel(client.lifetime)
	}
	return r.ctx
}

// stop cancels the fetches that have not finished.
func (r *readAhead) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.footprint != nil {
		r.footprint.RecordClose()
	}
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

// listChunkRanges returns the parts of stored chunks within ranges of entry's version.
func listChunkRanges(entry *Entry, ranges ...pattern.Range) (chunkRanges []chunkcache.Range) {
	chunks := entry.Inode.GetVersion().GetChunks()
	for _, r := range ranges {
		for _, chunk := range chunks[max(findChunkAfter(chunks, r.Start)-1, 0):] {
			offset, end := max(r.Start-int64(chunk.GetOffset()), 0), min(r.End-int64(chunk.GetOffset()), int64(chunk.GetLength()))
			if end <= 0 {
				break
			}
			if offset < end && !isInline(chunk) {
				chunkRanges = append(chunkRanges, chunkcache.Range{Chunk: chunk, Allowed: entry.allowed, Offset: int(offset), Length: int(end - offset)})
			}
		}
	}
	return chunkRanges
}

func (c *Client) isAtSite(chunk *pb.Chunk) bool {
	return core.GetLocations(chunk).Contains(c.options.Site.Location())
}

// fetchToMemory starts loading ranges into the memory cache.
func (c *Client) fetchToMemory(ctx context.Context, ranges []chunkcache.Range) {
	for _, byteRange := range ranges {
		go func() { logFetchError(c.cache.Preload(ctx, byteRange)) }()
	}
}

// fetchToSite queues ranges to be brought over the WAN into the volumes' cache. unopened is the entry of their file, or nil if that is open.
func (c *Client) fetchToSite(ctx context.Context, ranges []chunkcache.Range, unopened *Entry) {
	var transfers []prefetch.Transfer
	for _, r := range ranges {
		if !c.isAtSite(r.Chunk) {
			transfers = append(transfers, prefetch.Transfer{Sources: core.GetLocations(r.Chunk), Length: int64(r.Length), Run: func(ctx context.Context) {
				logFetchError(c.prefetchRange(ctx, r, unopened))
			}})
		}
	}
	c.prefetches.AddTransfers(ctx, transfers)
}

// prefetchRange runs a transfer of fetchToSite. A purge waits only for open files, so a new residency rule may exclude unopened by now.
func (c *Client) prefetchRange(ctx context.Context, r chunkcache.Range, unopened *Entry) error {
	if unopened != nil {
		if err := c.recheckResidency(ctx, unopened); err != nil {
			return err
		}
	}
	return c.volumes.PrefetchRange(ctx, r.Chunk, r.Allowed, r.Offset, r.Length)
}

// logFetchError only logs: the read that needs the bytes fetches them again and reports its own error.
func logFetchError(err error) {
	if err != nil {
		slog.Debug("read-ahead failed", "error", err)
	}
}
