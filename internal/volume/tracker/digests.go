package tracker

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
)

// digestTable holds the digests of a chunk's blocks, so that each block is read and hashed once for all referrals.
type digestTable struct {
	computing *semaphore.Weighted // Held while digests are added.
	known     atomic.Uint64       // The diskcache.BlockMask of the digests that are final.
	digests   []byte
	checksums core.ChecksumTable
}

// getDigestsSize returns the size of the digests of the first byteCount bytes of a chunk.
func getDigestsSize(byteCount int) int {
	return (byteCount + core.BlockSize - 1) / core.BlockSize * core.BlockDigestSize
}

// HasDigests reports whether GetDigests needs no read for blocks.
func (t *digestTable) HasDigests(blocks diskcache.BlockMask) bool {
	return uint64(blocks)&^t.known.Load() == 0
}

// GetDigests returns the digests of a non-empty run of blocks and the chunk's checksums, which the caller
// must not modify. If any digest is missing it calls readRange, which passes the verified run to consume, in order.
func (t *digestTable) GetDigests(ctx context.Context, offset, length int, readRange func(consume func(core.Blocks) error) error) ([]byte, core.ChecksumTable, error) {
	if err := t.computing.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer t.computing.Release(1)
	if !t.HasDigests(diskcache.NewBlockMask(offset, length)) {
		nextOffset := offset
		if err := readRange(func(blocks core.Blocks) error {
			t.addBlocks(nextOffset, blocks)
			nextOffset += len(blocks.Data)
			return nil
		}); err != nil {
			return nil, nil, err
		}
	}
	return t.digests[getDigestsSize(offset):getDigestsSize(offset+length)], t.checksums, nil
}

func (t *digestTable) addBlocks(offset int, blocks core.Blocks) {
	if t.digests == nil {
		t.digests, t.checksums = make([]byte, getDigestsSize(core.MaxChunkSize)), slices.Clone(blocks.Table)
	}
	for block := range slices.Chunk(blocks.Data, core.BlockSize) {
		if mask := diskcache.NewBlockMask(offset, len(block)); !t.HasDigests(mask) {
			copy(t.digests[getDigestsSize(offset):], core.ComputeBlockDigests(block))
			t.known.Or(uint64(mask))
		}
		offset += core.BlockSize
	}
}
