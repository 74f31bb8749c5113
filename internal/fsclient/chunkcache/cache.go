// Package chunkcache caches blocks of chunks in a client's memory and on its
// disk. Chunks are immutable, so nothing is ever invalidated.
package chunkcache

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Source provides the blocks that are not cached.
type Source interface {
	// ReadRange passes a run of whole blocks to consume, verified, in order and in one or more pieces.
	// It may reuse the data of a piece once consume has returned, unless that retains the piece's Buffer.
	// If the Buffer of the last piece has the length of the run, it has the whole run.
	ReadRange(ctx context.Context, byteRange Range, consume func(core.Blocks)) error
}

// Options configure a Cache.
type Options struct {
	MemorySize int64
	Directory  string // Empty disables the disk cache.
	DiskSize   int64
}

// Range is a run of bytes of a chunk that may be read from the Allowed locations.
type Range struct {
	Chunk          *pb.Chunk
	Allowed        core.LocationSet
	Offset, Length int
}

// SkipBytes returns r without its first byteCount bytes.
func (r Range) SkipBytes(byteCount int) Range {
	r.Offset, r.Length = r.Offset+byteCount, r.Length-byteCount
	return r
}

type blockKey struct {
	chunk core.ChunkID
	index int
}

// block is cached or being loaded. Its bytes and err are immutable once loaded is closed.
type block struct {
	loaded chan struct{}
	// The index of the Cache, the load and each reader hold buffer. Reusing it spares the page faults of a growing heap.
	buffer *core.Buffer
	err    error
}

// Cache is safe for concurrent use. Concurrent reads of one block share one load.
type Cache struct {
	source    Source
	disk      *diskcache.Cache // Nil without a directory.
	directory string
	diskSize  int64
	// evictorCount is the number of RetryWithEviction calls that have found the disk full. They suspend caching on disk.
	evictorCount  atomic.Int32
	evictionMutex sync.Mutex
	writeBudget   *semaphore.Weighted
	directWrites  *semaphore.Weighted
	preloadBudget *semaphore.Weighted

	// Loads run under lifetime, so that a canceled reader does not fail the others.
	lifetime context.Context
	cancel   context.CancelFunc
	loads    sync.WaitGroup

	mutex  sync.Mutex
	blocks *simplelru.LRU[blockKey, *block]
}

// Open returns a cache in front of source, with the blocks that options.Directory already holds.
func Open(source Source, options Options) (*Cache, error) {
	blocks, err := simplelru.NewLRU[blockKey, *block](int(max(options.MemorySize/core.BlockSize, 1)), func(_ blockKey, evicted *block) { evicted.buffer.Release() })
	if err != nil {
		return nil, err
	}
	cache := &Cache{
		source: source, blocks: blocks, directory: options.Directory, diskSize: options.DiskSize,
		directWrites: semaphore.NewWeighted(maxDirectWriteCount),
		writeBudget:  semaphore.NewWeighted(maxPendingWriteBytes), preloadBudget: semaphore.NewWeighted(options.MemorySize / 2),
	}
	if options.Directory != "" {
		cache.disk, err = diskcache.Open(options.Directory)
		if err != nil {
			return nil, err
		}
		if err := cache.disk.Trim(cache.getDiskLimit()); err != nil {
			return nil, err
		}
	}
	cache.lifetime, cache.cancel = context.WithCancel(context.Background())
	return cache, nil
}

// Close cancels the loads in progress and waits for them.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.loads.Wait()
}

// Read copies byteRange into buffer, whose length must be byteRange.Length.
func (c *Cache) Read(ctx context.Context, byteRange Range, buffer []byte) error {
	blocks, err := c.requestBlocks(byteRange)
	if err != nil {
		return err
	}
	defer releaseBlocks(blocks)
	offset := byteRange.Offset % core.BlockSize
	for _, block := range blocks {
		if err := block.waitUntilLoaded(ctx); err != nil {
			return err
		}
		buffer, offset = buffer[copy(buffer, block.buffer.Data[offset:]):], 0
	}
	return nil
}

// Preload brings byteRange into memory. It does nothing while preloads of half
// the memory size are in progress, because more would evict each other.
func (c *Cache) Preload(ctx context.Context, byteRange Range) error {
	if !c.preloadBudget.TryAcquire(int64(byteRange.Length)) {
		return nil
	}
	defer c.preloadBudget.Release(int64(byteRange.Length))
	return c.Read(ctx, byteRange, nil)
}

// ReadCachedPrefix returns a non-empty prefix of a valid run of whole blocks, which the caller must
// not modify. It waits only for a load of the first block that is in progress, and starts none.
func (c *Cache) ReadCachedPrefix(ctx context.Context, byteRange Range) (data []byte, wasLoading bool, err error) {
	c.mutex.Lock()
	entry, ok := c.blocks.Peek(blockKey{core.ChunkID(byteRange.Chunk.GetId()), byteRange.Offset / core.BlockSize})
	if ok {
		entry.buffer.Retain() // It is never released, because the caller may use the bytes at any later time.
	}
	c.mutex.Unlock()
	wasLoading = ok && !core.IsClosed(entry.loaded)
	if ok && entry.waitUntilLoaded(ctx) == nil {
		return entry.buffer.Data, wasLoading, nil
	}
	if blocks, ok := c.readFromDisk(byteRange); ok {
		return blocks.Data, wasLoading, nil
	}
	return nil, wasLoading, core.Errorf(core.KindChunkMissing, "the block at offset %d is not cached", byteRange.Offset)
}

// Evict removes a chunk from memory and disk.
func (c *Cache) Evict(id core.ChunkID) error {
	c.mutex.Lock()
	for index := range core.MaxChunkSize / core.BlockSize {
		c.blocks.Remove(blockKey{id, index})
	}
	c.mutex.Unlock()
	if c.disk == nil {
		return nil
	}
	return c.disk.Remove(id)
}

// ClearMemory removes every block from memory.
func (c *Cache) ClearMemory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks.Purge()
}

func (b *block) waitUntilLoaded(ctx context.Context) error {
	select {
	case <-b.loaded:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func releaseBlocks(blocks []*block) {
	for _, block := range blocks {
		block.buffer.Release()
	}
}

// requestBlocks returns the blocks of byteRange, which the caller holds, and starts one load for each run of missing ones.
func (c *Cache) requestBlocks(byteRange Range) ([]*block, error) {
	id, err := core.ParseChunkID(byteRange.Chunk.GetId())
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.lifetime.Err(); err != nil {
		return nil, err
	}
	var blocks []*block
	var runs []*blockRun
	for index := byteRange.Offset / core.BlockSize; index*core.BlockSize < byteRange.Offset+byteRange.Length; index++ {
		entry, ok := c.blocks.Get(blockKey{id, index})
		if !ok {
			if len(runs) == 0 || runs[len(runs)-1].Offset+runs[len(runs)-1].Length != index*core.BlockSize {
				runs = append(runs, &blockRun{Range: Range{Chunk: byteRange.Chunk, Allowed: byteRange.Allowed, Offset: index * core.BlockSize}})
			}
			entry = runs[len(runs)-1].addBlock()
			c.blocks.Add(blockKey{id, index}, entry)
		}
		entry.buffer.Retain()
		blocks = append(blocks, entry)
	}
	for _, run := range runs {
		c.loads.Go(func() { c.loadRun(run) })
	}
	return blocks, nil
}
