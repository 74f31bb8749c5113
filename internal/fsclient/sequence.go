package fsclient

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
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
	for _, key := range keys {
		predictor, ok := table.predictors.Get(key)
		if !ok {
			predictor = sequence.NewPredictor(c.lifetime, directoryFetcher{c, link.Parent}, key.pattern != "")
			table.predictors.Add(key, predictor)
		}
		predictors = append(predictors, predictor)
	}
	return predictors
}

// getMaxWindow returns how many files like entry may be fetched ahead.
func (c *Client) getMaxWindow(entry *Entry) int {
	return int(min(c.prefetches.MaxWindow/int64(entry.Inode.GetVersion().GetSize()), maxWindowFileCount))
}

// beginSequenceFile reports the first read of a file, and returns whether it is likely to be read whole.
func (c *Client) beginSequenceFile(entry *Entry) bool {
	for _, predictor := range c.getPredictors(entry.Link) {
		if c.sequences.companions.BeginFrame(predictor, entry.Link.Name, c.getMaxWindow(entry)) {
			return true
		}
	}
	return false
}

// finishSequenceFile reports that most of a file has been read.
func (c *Client) finishSequenceFile(entry *Entry) {
	c.exploreAroundFile(entry)
	for _, predictor := range c.getPredictors(entry.Link) {
		predictor.FinishFile(entry.Link.Name)
		c.sequences.companions.FinishFrame(predictor, entry.Link.Name, c.getMaxWindow(entry))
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

// FetchFiles implements sequence.Directory. It fetches at most MaxWindow
// bytes, in case the files are much larger than those read so far.
func (d directoryFetcher) FetchFiles(ctx context.Context, names []string) {
	queries := make([]*pb.Query, len(names))
	for position, name := range names {
		queries[position] = Link{d.directory, name}.newLookupQuery()
	}
	answers, index, err := d.client.meta.Query(ctx, queries...)
	logFetchError(err)
	budget := d.client.prefetches.MaxWindow
	var preloaded []*Entry
	for position, answer := range answers {
		entry, err := decodeEntry(Link{d.directory, names[position]}, answer, index)
		if err != nil || d.client.checkResidency(entry.allowed, "") != nil {
			continue
		}
		size := min(findWindowLimit(entry.Inode.GetVersion(), 0, maxWindowChunkCount/len(names)), budget)
		budget -= size
		prefetchedFileCount.Inc()
		if size*maxWindowFileCount <= d.client.getMemoryWindow() {
			d.client.fetchToMemory(ctx, entry, 0, size)
		} else {
			d.client.fetchToSite(ctx, entry, 0, size)
			d.client.upcoming.appendFile(ctx, entry)
		}
		if isCacheable(entry.Inode) {
			preloaded = append(preloaded, entry)
		}
	}
	if d.client.entries != nil && len(preloaded) >= minPreloadCount {
		go d.client.entries.preloadEntries(ctx, preloaded)
	}
}
