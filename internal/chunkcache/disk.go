package chunkcache

import (
	"errors"
	"log/slog"

	"github.com/tallowmere/shotfs/internal/core"
)

// maxPendingWriteBytes bounds the memory that waits for a slow disk. Further blocks are not cached.
const maxPendingWriteBytes = 64 << 20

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

// writeToDisk stores the consecutive pieces that make up byteRange. A failure only leaves them uncached.
func (c *Cache) writeToDisk(byteRange Range, pieces []core.Blocks) {
	if c.disk == nil || !c.writeBudget.TryAcquire(int64(byteRange.Length)) {
		return
	}
	defer c.writeBudget.Release(int64(byteRange.Length))
	var err error
	for _, piece := range pieces {
		err = errors.Join(err, c.disk.Write(byteRange.Chunk, byteRange.Offset, piece))
		byteRange = byteRange.SkipBytes(len(piece.Data))
	}
	if err := errors.Join(err, c.disk.Trim(c.diskSize)); err != nil {
		slog.Debug("cannot write to the disk cache", "error", err)
	}
}
