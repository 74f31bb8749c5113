// Package chunkcache caches blocks of chunks in a client's memory and on its
// disk. Chunks are immutable, so nothing is ever invalidated.
package chunkcache

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Source reads a verified range of a chunk.
type Source interface {
	Read(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, offset, length int) ([]byte, error)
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

type blockKey struct {
	chunk core.ChunkID
	index int
}

// block is cached or being loaded. Its data and err are immutable once loaded is closed.
type block struct {
	loaded chan struct{}
	data   []byte
	err    error
}

// Cache is safe for concurrent use. Concurrent reads of one block share one load.
type Cache struct {
	source        Source
	disk          *diskCache // Nil without a directory.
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
	blocks, err := simplelru.NewLRU[blockKey, *block](int(max(options.MemorySize/core.BlockSize, 1)), nil)
	if err != nil {
		return nil, err
	}
	cache := &Cache{source: source, blocks: blocks, preloadBudget: semaphore.NewWeighted(options.MemorySize / 2)}
	if options.Directory != "" {
		if cache.disk, err = openDiskCache(options.Directory, options.DiskSize); err != nil {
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
	offset := byteRange.Offset % core.BlockSize
	for _, block := range blocks {
		if err := block.wait(ctx); err != nil {
			return err
		}
		buffer, offset = buffer[copy(buffer, block.data[offset:]):], 0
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

// ListChunks returns the chunks that have a block on disk.
func (c *Cache) ListChunks() []core.ChunkID {
	if c.disk == nil {
		return nil
	}
	return c.disk.listChunks()
}

// Evict removes a chunk from memory and disk.
func (c *Cache) Evict(id core.ChunkID) {
	c.mutex.Lock()
	for index := range blocksPerChunk {
		c.blocks.Remove(blockKey{id, index})
	}
	c.mutex.Unlock()
	if c.disk != nil {
		c.disk.evict(id)
	}
}

func (b *block) wait(ctx context.Context) error {
	select {
	case <-b.loaded:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// requestBlocks returns the blocks of byteRange, and starts one load for each run of missing ones.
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
			if len(runs) == 0 || runs[len(runs)-1].getEndIndex() != index {
				runs = append(runs, &blockRun{id: id, chunk: byteRange.Chunk, allowed: byteRange.Allowed, firstIndex: index, loaded: make(chan struct{})})
			}
			entry = runs[len(runs)-1].addBlock()
			c.blocks.Add(blockKey{id, index}, entry)
		}
		blocks = append(blocks, entry)
	}
	for _, run := range runs {
		c.loads.Go(func() { c.loadRun(run) })
	}
	return blocks, nil
}

// blockRun is a load of consecutive blocks of one chunk.
type blockRun struct {
	id         core.ChunkID
	chunk      *pb.Chunk
	allowed    core.LocationSet
	firstIndex int
	blocks     []*block
	loaded     chan struct{}
}

func (r *blockRun) getEndIndex() int { return r.firstIndex + len(r.blocks) }

func (r *blockRun) addBlock() *block {
	entry := &block{loaded: r.loaded}
	r.blocks = append(r.blocks, entry)
	return entry
}

func (c *Cache) loadRun(run *blockRun) {
	offset := run.firstIndex * core.BlockSize
	length := min(run.getEndIndex()*core.BlockSize, int(run.chunk.GetLength())) - offset
	if c.disk != nil {
		if data, ok := c.disk.read(run.id, offset, length); ok {
			loadedBytes.WithLabelValues("disk").Add(float64(length))
			run.complete(data)
			return
		}
	}
	data, err := c.source.Read(c.lifetime, run.chunk, run.allowed, offset, length)
	if err != nil {
		c.failRun(run, err)
		return
	}
	loadedBytes.WithLabelValues("volume").Add(float64(length))
	run.complete(data)
	if c.disk != nil {
		c.disk.write(run.id, offset, data)
	}
}

// complete copies each block, so that one hot block does not retain the memory of its whole run.
func (r *blockRun) complete(data []byte) {
	for position, blockData := range slices.Collect(slices.Chunk(data, core.BlockSize)) {
		r.blocks[position].data = bytes.Clone(blockData)
	}
	close(r.loaded)
}

// failRun removes the run's blocks before their readers wake, so that a retry loads them again.
func (c *Cache) failRun(run *blockRun, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, block := range run.blocks {
		block.err = err
		c.blocks.Remove(blockKey{run.id, run.firstIndex + position})
	}
	close(run.loaded)
}
