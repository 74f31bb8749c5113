package fsclient

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxSequenceCount = 256
	// maxWindowFileCount sustains 2,000 small files a second at a round trip of 250 ms.
	maxWindowFileCount = 512
	// minPreloadCount restricts the preloading of entries, which costs the leader memory, to long scans of small files.
	minPreloadCount = 32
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
func (c *Client) getPredictors(link Link) (predictors []*sequence.Predictor) {
	if link.Parent == 0 {
		return nil
	}
	table := &c.sequences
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
	windows := sequence.Windows{InitialBytes: c.prefetches.InitialWindow, MaxBytes: c.prefetches.MaxWindow, MaxFileCount: maxWindowFileCount}
	for _, key := range keys {
		predictor, ok := table.predictors.Get(key)
		if !ok {
			predictor = sequence.NewPredictor(c.lifetime, directoryFetcher{c, link.Parent}, windows, key.pattern != "")
			table.predictors.Add(key, predictor)
		}
		predictors = append(predictors, predictor)
	}
	return predictors
}

// beginSequenceFile reports the first read of a file, whose reads footprint will record.
func (c *Client) beginSequenceFile(entry *Entry, footprint *pattern.Footprint) (expected sequence.Expectation) {
	visit := sequence.Visit{Name: entry.Link.Name, VersionID: entry.Inode.GetVersion().GetId(), Footprint: footprint}
	for _, predictor := range c.getPredictors(entry.Link) {
		if expected.IsKnown() {
			predictor.RecordFile(visit)
		} else {
			expected = c.sequences.companions.BeginFrame(predictor, visit)
		}
	}
	return expected
}

// predictPlayback reports that a file which no sequence predicted is being read from its start.
// Smaller frames than a chunk leave the link idle anyway.
func (c *Client) predictPlayback(entry *Entry) {
	version := entry.Inode.GetVersion()
	if predictors := c.getPredictors(entry.Link); len(predictors) > 0 && version.GetSize() > core.MaxChunkSize && !c.isAtSite(version.GetChunks()[0]) {
		c.sequences.companions.PredictPlayback(predictors[0], entry.Link.Name)
	}
}

// directoryFetcher implements sequence.Directory.
type directoryFetcher struct {
	client    *Client
	directory core.InodeID
}

// ListNames implements sequence.Directory.
func (d directoryFetcher) ListNames(ctx context.Context, afterName string, limit int) (names []string) {
	entries, _, err := d.client.List(ctx, d.directory, afterName, limit, false)
	logFetchError(err)
	for _, entry := range entries {
		names = append(names, string(entry.GetName()))
	}
	return names
}

// lookUpFiles returns the entries that exist and may be read at this site, and the version ID of each name.
func (d directoryFetcher) lookUpFiles(ctx context.Context, names []string) (entries []*Entry, versionIDs []uint64) {
	queries := make([]*pb.Query, len(names))
	for position, name := range names {
		queries[position] = Link{d.directory, name}.newLookupQuery()
	}
	answers, index, err := d.client.meta.Query(ctx, queries...)
	logFetchError(err)
	for position, answer := range answers {
		versionIDs = append(versionIDs, answer.GetInode().GetVersion().GetId())
		if entry, err := decodeEntry(Link{d.directory, names[position]}, answer, index); err == nil && d.client.checkResidency(entry.allowed, "") == nil {
			entries = append(entries, entry)
		}
	}
	return entries, versionIDs
}

// LookUpVersions implements sequence.Directory.
func (d directoryFetcher) LookUpVersions(ctx context.Context, names []string) []uint64 {
	_, versionIDs := d.lookUpFiles(ctx, names)
	return versionIDs
}

// FetchFiles implements sequence.Directory. It fetches at most the largest
// window, in case the files are much larger than those read so far.
func (d directoryFetcher) FetchFiles(ctx context.Context, request sequence.FetchRequest) []uint64 {
	entries, versionIDs := d.lookUpFiles(ctx, request.Names)
	budget := d.client.prefetches.MaxWindow
	var fetchedBytes int64
	var preloaded []*Entry
	for _, entry := range entries {
		version := entry.Inode.GetVersion()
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
		if byteCount*maxWindowFileCount <= d.client.getMemoryWindow() || request.MaxBytes > 0 {
			d.client.fetchToMemory(ctx, listChunkRanges(entry, ranges...))
		} else {
			d.client.fetchToSite(ctx, listChunkRanges(entry, ranges...), entry)
			if request.Parts == nil {
				d.client.upcoming.appendFile(ctx, entry)
			}
		}
		if isCacheable(entry.Inode) {
			preloaded = append(preloaded, entry)
		}
	}
	if d.client.entries != nil && len(preloaded) >= minPreloadCount {
		go d.client.entries.preloadEntries(ctx, preloaded)
	}
	return versionIDs
}
