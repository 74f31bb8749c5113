package readahead

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
)

const (
	maxSequenceCount = 256
	// maxWindowFileCount sustains 2,000 small files a second at a round trip of 250 ms.
	maxWindowFileCount = 512
)

// sequenceKey identifies the files of a directory that differ only in their frame
// number or, with an empty pattern, all of them in directory order.
type sequenceKey struct {
	directory core.InodeID
	pattern   string
}

// sequenceTable holds the predictors of the most recently read sequences.
type sequenceTable struct {
	mutex      sync.Mutex
	predictors *simplelru.LRU[sequenceKey, *sequence.Predictor]
	explorer   *sequence.Explorer
	companions sequence.Companions
}

// getPredictors returns the predictors of the sequences that link is part of, most specific first.
func (f *Fetcher) getPredictors(link core.Link) (predictors []*sequence.Predictor) {
	if link.Parent == 0 {
		return nil
	}
	table := &f.sequences
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.predictors == nil {
		stopPredictor := func(_ sequenceKey, predictor *sequence.Predictor) { predictor.Stop() }
		table.predictors, _ = simplelru.NewLRU(maxSequenceCount, stopPredictor) // It fails only for a size below 1.
	}
	keys := []sequenceKey{{link.Parent, sequence.GetPattern(link.Name)}}
	if keys[0].pattern != "" {
		keys = append(keys, sequenceKey{directory: link.Parent})
	}
	windows := sequence.Windows{InitialBytes: f.prefetches.InitialWindow, MaxBytes: f.prefetches.MaxWindow, MaxFileCount: maxWindowFileCount}
	for _, key := range keys {
		predictor, ok := table.predictors.Get(key)
		if !ok {
			predictor = sequence.NewPredictor(f.lifetime, directoryFetcher{f, link.Parent}, windows, key.pattern != "")
			table.predictors.Add(key, predictor)
		}
		predictors = append(predictors, predictor)
	}
	return predictors
}

// beginSequenceFile reports the first read of a file, whose reads footprint will record.
func (f *Fetcher) beginSequenceFile(file File, footprint *pattern.Footprint) (expected sequence.Expectation) {
	visit := sequence.Visit{Name: file.Link.Name, VersionID: file.Inode.GetVersion().GetId(), Footprint: footprint}
	for _, predictor := range f.getPredictors(file.Link) {
		if expected.IsKnown() {
			predictor.RecordFile(visit)
		} else {
			expected = f.sequences.companions.BeginFrame(predictor, visit)
		}
	}
	return expected
}

// predictPlayback reports that a file which no sequence predicted is being read from its start.
// Smaller frames than a chunk leave the link idle anyway.
func (f *Fetcher) predictPlayback(file File) {
	version := file.Inode.GetVersion()
	if predictors := f.getPredictors(file.Link); len(predictors) > 0 && version.GetSize() > core.MaxChunkSize && !f.isAtSite(version.GetChunks()[0]) {
		f.sequences.companions.PredictPlayback(predictors[0], file.Link.Name)
	}
}

// directoryFetcher implements sequence.Directory.
type directoryFetcher struct {
	fetcher   *Fetcher
	directory core.InodeID
}

// ListNames implements sequence.Directory.
func (d directoryFetcher) ListNames(ctx context.Context, afterName string, limit int) []string {
	names, err := d.fetcher.options.Namespace.ListNames(ctx, d.directory, afterName, limit)
	logFetchError(err)
	return names
}

func (d directoryFetcher) lookUpFiles(ctx context.Context, names []string) (files []File, versionIDs []uint64) {
	files, versionIDs, err := d.fetcher.options.Namespace.LookUpFiles(ctx, d.directory, names)
	logFetchError(err)
	return files, versionIDs
}

// LookUpVersions implements sequence.Directory.
func (d directoryFetcher) LookUpVersions(ctx context.Context, names []string) []uint64 {
	_, versionIDs := d.lookUpFiles(ctx, names)
	return versionIDs
}

// FetchFiles implements sequence.Directory. It fetches at most the largest
// window, in case the files are much larger than those read so far.
func (d directoryFetcher) FetchFiles(ctx context.Context, request sequence.FetchRequest) []uint64 {
	files, versionIDs := d.lookUpFiles(ctx, request.Names)
	budget := d.fetcher.prefetches.MaxWindow
	var fetchedBytes int64
	fetched := make([]File, 0, len(files))
	for _, file := range files {
		version := file.Inode.GetVersion()
		size := findWindowLimit(version, 0, maxWindowChunkCount/len(request.Names))
		if request.MaxBytes > 0 && fetchedBytes+size > request.MaxBytes {
			continue
		}
		ranges := []pattern.Range{{End: min(size, budget-fetchedBytes)}}
		if request.Parts != nil {
			ranges = request.Parts.ListRanges(int64(version.GetSize()))
		}
		byteCount := pattern.CountBytes(ranges)
		if byteCount > budget-fetchedBytes {
			continue
		}
		fetchedBytes += byteCount
		prefetchedFileCount.Inc()
		if byteCount*maxWindowFileCount <= d.fetcher.getMemoryWindow() || request.MaxBytes > 0 {
			d.fetcher.fetchToMemory(ctx, file.ListChunkRanges(ranges...))
		} else {
			d.fetcher.fetchToSite(ctx, file.ListChunkRanges(ranges...), &file)
			if request.Parts == nil {
				d.fetcher.upcoming.appendFile(ctx, file)
			}
		}
		fetched = append(fetched, file)
	}
	d.fetcher.options.Delegations.PreloadEntries(ctx, fetched)
	return versionIDs
}
