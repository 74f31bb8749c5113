package tracker

import (
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/diskcache"
)

// DigestTable holds the digests of a chunk's blocks, so that each is computed once
// for all referrals. The zero value is empty and safe for concurrent use.
type DigestTable struct {
	mutex     sync.Mutex
	known     diskcache.BlockMask
	digests   []byte // Those of known blocks never change.
	checksums core.ChecksumTable
}

// getDigestsSize returns the size of the digests of the first byteCount bytes of a chunk.
func getDigestsSize(byteCount int) int {
	return (byteCount + core.BlockSize - 1) / core.BlockSize * core.BlockDigestSize
}

// AddBlocks computes the missing digests of verified blocks that start at offset.
func (t *DigestTable) AddBlocks(offset int, blocks core.Blocks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.digests == nil {
		t.digests, t.checksums = make([]byte, getDigestsSize(core.MaxChunkSize)), slices.Clone(blocks.Table)
	}
	for block := range slices.Chunk(blocks.Data, core.BlockSize) {
		if mask := diskcache.NewBlockMask(offset, len(block)); t.known&mask == 0 {
			copy(t.digests[getDigestsSize(offset):], core.ComputeBlockDigests(block))
			t.known |= mask
		}
		offset += core.BlockSize
	}
}

// GetRange returns the digests of a run of blocks and the chunk's checksums, or nil
// unless all have been added. The caller must not modify them.
func (t *DigestTable) GetRange(offset, length int) (digests []byte, checksums core.ChecksumTable) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.digests == nil || diskcache.NewBlockMask(offset, length)&^t.known != 0 {
		return nil, nil
	}
	return t.digests[getDigestsSize(offset):getDigestsSize(offset+length)], t.checksums
}
