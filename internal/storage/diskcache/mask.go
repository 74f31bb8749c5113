package diskcache

import (
	"math/bits"

	"github.com/tallowmere/shotfs/internal/core"
)

// BlockMask has one bit for each block of a chunk.
type BlockMask uint64

// NewBlockMask returns the blocks of the range that starts at offset, a multiple of core.BlockSize.
func NewBlockMask(offset, length int) BlockMask {
	blockCount := (length + core.BlockSize - 1) / core.BlockSize
	return (BlockMask(1)<<blockCount - 1) << (offset / core.BlockSize)
}

// GetFirstOffset returns the offset of the first block of m.
func (m BlockMask) GetFirstOffset() int { return bits.TrailingZeros64(uint64(m)) * core.BlockSize }

// GetRunLength returns the size of the consecutive blocks of m that start at offset.
func (m BlockMask) GetRunLength(offset int) int {
	return (^(m >> (offset / core.BlockSize))).GetFirstOffset()
}
