package chunkcache

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

// blockRun is a load of consecutive blocks of one chunk. Both fields describe the part that is not yet loaded.
type blockRun struct {
	Range
	blocks []*block
}

// addBlock returns a block that both r and the caller hold.
func (r *blockRun) addBlock() *block {
	length := min(core.BlockSize, int(r.Chunk.GetLength())-r.Offset-r.Length)
	entry := &block{loaded: make(chan struct{}), buffer: core.AcquireBuffer(length)}
	entry.buffer.Retain()
	r.blocks, r.Length = append(r.blocks, entry), r.Length+length
	return entry
}

// completePrefix copies each block of data, so that one hot block does not retain the memory of its whole run.
func (r *blockRun) completePrefix(data []byte) {
	for blockData := range slices.Chunk(data, core.BlockSize) {
		copy(r.blocks[0].buffer.Data, blockData)
		close(r.blocks[0].loaded)
		r.blocks = r.blocks[1:]
	}
	r.Range = r.SkipBytes(len(data))
}

func (c *Cache) loadRun(run *blockRun) {
	defer releaseBlocks(run.blocks)
	if c.disk != nil {
		defer c.disk.BeginLoad(core.ChunkID(run.Chunk.GetId()))()
	}
	if blocks, ok := c.readFromDisk(run.Range); ok {
		loadedBytes.WithLabelValues("disk").Add(float64(len(blocks.Data)))
		run.completePrefix(blocks.Data)
		blocks.Buffer.Release()
		if run.Length == 0 {
			return
		}
	}
	missing := *run
	var loaded core.Blocks // It has data only if that is the whole run.
	defer func() { loaded.Buffer.Release() }()
	err := c.source.ReadRange(c.lifetime, missing.Range, func(piece core.Blocks) {
		run.completePrefix(piece.Data)
		loaded.Table = piece.Table
		if run.Length > 0 || piece.Buffer == nil {
			return
		}
		if len(piece.Buffer.Data) == missing.Length { // The earlier pieces are in the same memory.
			piece.Data = piece.Buffer.Data
		}
		if len(piece.Data) == missing.Length && piece.Buffer.Retain() {
			loaded = piece
		}
	})
	if err != nil {
		c.failRun(run, err)
		return
	}
	loadedBytes.WithLabelValues("network").Add(float64(missing.Length))
	c.writeToDisk(missing, loaded)
}

// failRun removes the run's blocks before their readers wake, so that a retry loads them again.
func (c *Cache) failRun(run *blockRun, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, block := range run.blocks {
		c.blocks.Remove(blockKey{core.ChunkID(run.Chunk.GetId()), run.Offset/core.BlockSize + position})
		block.err = err
		close(block.loaded)
	}
}
