package diskcache

import (
	"math/bits"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CountBytes returns the size of the cached blocks of chunk. It does not mark the chunk as used.
func (c *Cache) CountBytes(chunk *pb.Chunk) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, list := range c.index.lists {
		if found, ok := list.Peek(core.ChunkID(chunk.GetId())); ok && found.Checksum == chunk.GetChecksum() && found.Length == chunk.GetLength() {
			overhang := max(bits.Len64(uint64(found.Blocks))*core.BlockSize-int(found.Length), 0)
			return bits.OnesCount64(uint64(found.Blocks))*core.BlockSize - overhang
		}
	}
	return 0
}
