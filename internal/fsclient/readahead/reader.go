package readahead

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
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

// Reader follows the reads of one open file, and fetches what package pattern predicts from them. It is safe for concurrent use.
type Reader struct {
	fetcher *Fetcher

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

// NewReader returns a value, so that an open file needs no allocation for it.
func (f *Fetcher) NewReader() Reader { return Reader{fetcher: f} }

// RecordRead is called before each read of file's version.
func (r *Reader) RecordRead(file File, offset, length int64) {
	version := file.Inode.GetVersion()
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
		r.beginFile(file, read)
	}
	r.completeDeclinedRange(file, read)
	if r.footprint.RecordRead(read) {
		r.fetcher.exploreAroundFile(file)
	}
	switch positions := r.layout.ConvertToPositions(read); {
	case positions.Start == positions.End: // A hole.
	case r.expectedRanges != nil && r.expectedRanges.Contains(read):
		r.tracker.RecordExpectedRead(positions)
	default:
		r.fetchPrediction(file, r.tracker.RecordRead(positions, r.computeLimits(read), r.expected.IsWhole))
		if !r.isSequential && !r.expected.IsKnown() && r.tracker.IsSequentialFromStart() {
			r.isSequential = true
			r.fetcher.predictPlayback(file)
		}
	}
	if r.expected.IsWhole {
		r.fetcher.preloadSuccessors(file.Link, min(maxMemoryWindow, r.fetcher.getMemoryWindow())-(size-read.End))
	}
}

func (r *Reader) beginFile(file File, read pattern.Range) {
	size := int64(r.version.GetSize())
	r.footprint = pattern.NewFootprint(size)
	r.expected = r.fetcher.beginSequenceFile(file, r.footprint)
	r.expected.IsWhole = r.expected.IsWhole || read.Start == 0 && countFragments(r.version) >= minFragmentCount
	if !r.expected.IsWhole && r.expected.Parts != nil {
		r.expectedRanges = r.expected.Parts.ListRanges(size)
		r.fetcher.fetchToMemory(r.getContext(), file.ListChunkRanges(r.expectedRanges...))
	}
}

// computeLimits shortens the windows to maxWindowChunkCount chunks, if that many are near read.
func (r *Reader) computeLimits(read pattern.Range) pattern.Limits {
	limits := pattern.Limits{Size: r.layout.Size, NearWindow: min(maxMemoryWindow, r.fetcher.getMemoryWindow()), FarWindow: r.fetcher.prefetches.MaxWindow}
	limits.ForwardEnd = r.layout.ConvertToPositions(pattern.Range{End: findWindowLimit(r.version, read.End, maxWindowChunkCount)}).End
	if chunks := r.version.GetChunks(); len(chunks) > maxWindowChunkCount {
		first := min(findChunkAfter(chunks, read.End), len(chunks)-maxWindowChunkCount-1)
		span := r.layout.ConvertToPositions(pattern.Range{Start: int64(chunks[first].GetOffset()), End: int64(chunks[first+maxWindowChunkCount].GetOffset())})
		limits.FarWindow = min(limits.FarWindow, span.End-span.Start)
	}
	return limits
}

func (r *Reader) fetchPrediction(file File, prediction pattern.Prediction) {
	listPredictedRanges := func(predicted []pattern.Range) (ranges []chunkcache.Range) {
		for _, positions := range predicted {
			ranges = append(ranges, file.ListChunkRanges(r.layout.ConvertToOffsets(positions))...)
		}
		if prediction.IsBackward {
			slices.Reverse(ranges)
		}
		return ranges
	}
	if len(prediction.Near)+len(prediction.Far) > 0 {
		r.fetcher.fetchToMemory(r.getContext(), listPredictedRanges(prediction.Near))
		r.fetcher.fetchToSite(r.getContext(), listPredictedRanges(prediction.Far), nil)
	}
}

func (r *Reader) getContext() context.Context {
	if r.ctx == nil {
		r.ctx, r.cancel = context.WithCancel(r.fetcher.lifetime)
	}
	return r.ctx
}

// Stop cancels the fetches that have not finished.
func (r *Reader) Stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.footprint != nil {
		r.footprint.RecordClose()
	}
	if r.cancel != nil {
		r.cancel()
	}
}
