package volume

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/proto/pb"
)

// fetchTimeout ends a fetch whose sources answer heartbeats but never deliver.
// It is long because a fetch may legitimately queue for a saturated link.
const fetchTimeout = 5 * time.Minute

// fetchKind selects the memory budget of a fetch.
type fetchKind int

const (
	fetchOnDemand fetchKind = iota
	fetchInBackground
	fetchViaPrimary
	fetchKindCount
)

func (r chunkRange) getFetchKind() fetchKind {
	switch {
	case r.viaPrimary:
		return fetchViaPrimary
	case r.class == classDemand:
		return fetchOnDemand
	}
	return fetchInBackground
}

// fetchKey identifies the fetches that a request may join. A request that was
// forwarded here never joins a fetch that this volume forwards: two volumes that
// each consider the other the primary would wait for each other.
type fetchKey struct {
	id         core.ChunkID
	length     uint32
	checksum   uint64
	viaPrimary bool
}

func (r chunkRange) getFetchKey() fetchKey {
	return fetchKey{r.getID(), r.chunk.GetLength(), r.chunk.GetChecksum(), r.viaPrimary}
}

// fetchSources holds the inputs that select the sources of a fetch.
type fetchSources struct {
	locations, allowed core.LocationSet
	bucketGeneration   uint32
}

func (r chunkRange) getSources() fetchSources {
	return fetchSources{r.getLocations(), r.allowed, r.chunk.GetBucketGeneration()}
}

// fetch is the transfer of at most one piece, shared by all who need it.
type fetch struct {
	chunkRange
	*transferPriority
	done      chan struct{} // Closed once blocks and err are set. Neither is if a batch left the chunk out.
	blocks    core.Blocks
	err       error
	cacheOnce sync.Once
	endLoad   func()
	userCount atomic.Int32 // Its own goroutine, and each caller of startFetches that got it.
}

// endUse lets the buffer of f be reused once its other users are done too.
func (f *fetch) endUse() {
	if f.userCount.Add(-1) == 0 {
		f.blocks.Buffer.Release()
	}
}

// transferPriority is shared by the fetches that one transfer serves.
type transferPriority struct {
	classMutex   sync.Mutex
	urgentClass  pb.TrafficClass // The most urgent class of any request that has joined.
	classChanged core.Signal
}

// promoteTo makes the transfer at least as urgent as class.
func (p *transferPriority) promoteTo(class pb.TrafficClass) {
	p.classMutex.Lock()
	defer p.classMutex.Unlock()
	if class < p.urgentClass {
		p.urgentClass = class
		p.classChanged.Broadcast()
	}
}

func (f *fetch) hasBlocks() bool { return f.err == nil && len(f.blocks.Data) > 0 }

// getPromotedRange returns the fetch's range with its current class.
func (f *fetch) getPromotedRange() chunkRange {
	f.classMutex.Lock()
	defer f.classMutex.Unlock()
	r := f.chunkRange
	r.class = f.urgentClass
	return r
}

// waitForPrefix returns the part of r that f covers. r must start within f. If f has no
// result, or fails with other sources than r has, it returns no blocks and no error: r may succeed.
func (f *fetch) waitForPrefix(ctx context.Context, r chunkRange) (core.Blocks, error) {
	select {
	case <-f.done:
	case <-ctx.Done():
		return core.Blocks{}, ctx.Err()
	}
	if f.err != nil {
		if f.getSources() == r.getSources() {
			return core.Blocks{}, f.err
		}
		return core.Blocks{}, nil
	}
	data := f.blocks.Data[r.offset-f.offset:]
	data = data[:min(len(data), r.length)]
	readBytes.WithLabelValues("fetch").Add(float64(len(data)))
	f.blocks.Buffer.Retain()
	return core.Blocks{Table: f.blocks.Table, Data: data, Buffer: f.blocks.Buffer}, nil
}

// fetcher coalesces requests so that each block is transferred once.
//
// Invariant: a fetch leaves fetchesByKey only after its blocks are on disk, so
// under mutex a block that has been fetched is always found in one or the other.
type fetcher struct {
	lifetime     context.Context
	disk         *disk
	getPieceSize func() int
	download     func(context.Context, *fetch) (core.Blocks, error)
	memory       [fetchKindCount]*pacer.Budget
	goroutines   sync.WaitGroup

	mutex        sync.Mutex
	fetchesByKey map[fetchKey][]*fetch
}

// newFetcher returns a fetcher that holds at most memoryLimit bytes for each fetchKind.
func newFetcher(d *disk, memoryLimit int64, getPieceSize func() int, download func(context.Context, *fetch) (core.Blocks, error)) *fetcher {
	f := &fetcher{disk: d, getPieceSize: getPieceSize, download: download, fetchesByKey: map[fetchKey][]*fetch{}}
	for kind := range f.memory {
		f.memory[kind] = pacer.NewBudget(int(memoryLimit))
	}
	return f
}

// startFetches returns fetches, joined or new, for all the blocks of r that are not cached.
// Only new fetches reserve memory, so many readers of one chunk do not limit the link. They
// reserve it together: piece by piece, all waiting chunks would take turns and arrive late.
func (f *fetcher) startFetches(ctx context.Context, r chunkRange) ([]*fetch, error) {
	var fetches []*fetch
	memory, missing, pieceSize := f.memory[r.getFetchKind()], r.getBlocks(), f.getPieceSize()
	for reservedBytes := int64(0); ; {
		f.mutex.Lock()
		fetches, missing = f.joinFetches(r, fetches, missing)
		pieces, byteCount := r.splitAtFragments(missing, pieceSize, r.sourceLayout)
		if byteCount <= reservedBytes {
			for _, piece := range pieces {
				fetches = append(fetches, f.startFetch(piece))
			}
			f.mutex.Unlock()
			memory.Release(int(reservedBytes - byteCount))
			return fetches, ctx.Err()
		}
		f.mutex.Unlock()
		memory.Release(int(reservedBytes))
		if err := memory.AcquireForChunk(ctx, classDemand, r.getID(), int(byteCount)); err != nil {
			return nil, err
		}
		reservedBytes = byteCount
	}
}

// splitIntoPieces returns blocks, a subset of r's, as runs of at most pieceSize bytes, and their total length.
func (r chunkRange) splitIntoPieces(blocks diskcache.BlockMask, pieceSize int) (pieces []chunkRange, byteCount int64) {
	for blocks != 0 {
		offset := blocks.GetFirstOffset()
		piece := r.skipBytes(offset - r.offset).limitLength(min(blocks.GetRunLength(offset), pieceSize))
		pieces, byteCount, blocks = append(pieces, piece), byteCount+int64(piece.length), blocks&^piece.getBlocks()
	}
	return pieces, byteCount
}

// joinFetches appends the running fetches that overlap missing, and returns the
// blocks that are neither in those nor in the cache.
func (f *fetcher) joinFetches(r chunkRange, fetches []*fetch, missing diskcache.BlockMask) ([]*fetch, diskcache.BlockMask) {
	for _, running := range f.fetchesByKey[r.getFetchKey()] {
		if running.getBlocks()&missing != 0 {
			running.promoteTo(r.class)
			running.userCount.Add(1)
			fetches = append(fetches, running)
			missing &^= running.getBlocks()
		}
	}
	return fetches, missing &^ f.disk.cache.GetBlocks(r.chunk)
}

func (f *fetcher) addFetch(piece chunkRange, priority *transferPriority) *fetch {
	added := &fetch{chunkRange: piece, transferPriority: priority, done: make(chan struct{}), endLoad: f.disk.cache.BeginLoad(piece.getID())}
	added.userCount.Add(1)
	f.fetchesByKey[piece.getFetchKey()] = append(f.fetchesByKey[piece.getFetchKey()], added)
	return added
}

// startFetch takes over the memory reserved for piece. The fetch outlives the request that started it.
func (f *fetcher) startFetch(piece chunkRange) *fetch {
	started := f.addFetch(piece, &transferPriority{urgentClass: piece.class})
	started.userCount.Add(1)
	f.goroutines.Go(func() {
		defer started.endUse()
		defer f.memory[piece.getFetchKind()].Release(piece.length)
		f.runFetch(started)
	})
	return started
}

// claimFetch returns a fetch of the single block r that the caller must perform and pass to
// completeFetch. It returns nil if the block is cached or being fetched.
func (f *fetcher) claimFetch(r chunkRange, priority *transferPriority) *fetch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, missing := f.joinFetches(r, nil, r.getBlocks()); missing == 0 {
		return nil
	}
	return f.addFetch(r, priority)
}

// completeFetch wakes the waiters. A fetch that has blocks stays until removeFetch.
func (f *fetcher) completeFetch(finished *fetch) {
	if !finished.hasBlocks() {
		f.removeFetch(finished) // Before the waiters wake: their retry must not join this fetch.
	}
	close(finished.done)
}

func (f *fetcher) runFetch(running *fetch) {
	ctx, cancel := context.WithTimeout(f.lifetime, fetchTimeout)
	defer cancel()
	running.blocks, running.err = f.download(ctx, running)
	f.completeFetch(running)
	if !running.hasBlocks() {
		failedFetches.Inc()
		return
	}
	if running.retainUntil == nil {
		f.cacheResult(running)
	} else {
		<-running.retainUntil
	}
	f.removeFetch(running)
}

// cacheResult returns once the blocks of a successful fetch have been written to the cache.
func (f *fetcher) cacheResult(finished *fetch) {
	finished.cacheOnce.Do(func() { f.disk.cacheBlocks(finished.chunk, finished.offset, finished.blocks) })
}

func (f *fetcher) removeFetch(finished *fetch) {
	defer finished.endLoad()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := finished.getFetchKey()
	f.fetchesByKey[key] = slices.DeleteFunc(f.fetchesByKey[key], func(other *fetch) bool { return other == finished })
	if len(f.fetchesByKey[key]) == 0 {
		delete(f.fetchesByKey, key)
	}
}
