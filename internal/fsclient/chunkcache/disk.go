package chunkcache

import (
	"errors"
	"log/slog"

	"github.com/tallowmere/shotfs/internal/core"
)

// maxPendingWriteBytes bounds the memory that waits for a slow disk. Further blocks are not cached.
const maxPendingWriteBytes = 64 << 20

// The kernel already caches what an application has read, so large runs bypass the page
// cache. Only when the disk falls behind by maxDirectWriteCount does the page cache absorb them.
const (
	minDirectWriteLength = 1 << 20
	maxDirectWriteCount  = 4
)

// ListChunks returns the chunks that have a block on disk.
func (c *Cache) ListChunks() []core.ChunkID {
	if c.disk == nil {
		return nil
	}
	return c.disk.ListChunks()
}

// readFromDisk returns a non-empty prefix of a run of whole blocks, or false.
func (c *Cache) readFromDisk(byteRange Range) (core.Blocks, bool) {
	if c.disk == nil {
		return core.Blocks{}, false
	}
	return c.disk.Read(byteRange.Chunk, byteRange.Offset, byteRange.Length)
}

// writeToDisk stores a run whose blocks have all been loaded, from the data of loaded if it has any. A failure only leaves them uncached.
func (c *Cache) writeToDisk(run blockRun, loaded core.Blocks) {
	if c.disk == nil || c.evictorCount.Load() > 0 || !c.writeBudget.TryAcquire(int64(run.Length)) {
		return
	}
	defer c.writeBudget.Release(int64(run.Length))
	if loaded.Data == nil {
		buffer := core.AcquireBuffer(run.Length)
		defer buffer.Release()
		for index, block := range run.blocks {
			copy(buffer.Data[index*core.BlockSize:], block.buffer.Data)
		}
		loaded.Data = buffer.Data
	}
	write := c.disk.Write
	if run.Length >= minDirectWriteLength && c.directWrites.TryAcquire(1) {
		defer c.directWrites.Release(1)
		write = c.disk.WriteUncached
	}
	err := write(run.Chunk, run.Offset, loaded)
	if err := errors.Join(err, c.disk.Trim(c.getDiskLimit())); err != nil {
		slog.Debug("cannot write to the disk cache", "error", err)
	}
}
