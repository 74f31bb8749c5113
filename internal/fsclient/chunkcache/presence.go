package chunkcache

import "github.com/tallowmere/shotfs/internal/core"

// HasPrefix reports whether the first block of byteRange is in memory, being loaded or on disk.
func (c *Cache) HasPrefix(byteRange Range) bool {
	c.mutex.Lock()
	isInMemory := c.blocks.Contains(blockKey{core.ChunkID(byteRange.Chunk.GetId()), byteRange.Offset / core.BlockSize})
	c.mutex.Unlock()
	return isInMemory || c.disk != nil && c.disk.GetBlocks(byteRange.Chunk).GetRunLength(byteRange.Offset) > 0
}
