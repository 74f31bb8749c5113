package fanout

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
)

// readFragments reads byteRange. If a stripe cannot be read directly, it reads the blocks of each
// fragment with a request of their own, concurrently, so that they cross the LAN once.
func (r *Reader) readFragments(ctx context.Context, byteRange chunkcache.Range, consume func(core.Blocks)) error {
	layout := r.volumes.GetExpectedLayout(byteRange.Chunk)
	if !layout.IsCoded() {
		return r.readRun(ctx, byteRange, consume)
	}
	if blocks, ok := r.volumes.ReadDirectly(ctx, newVolumeRequest(byteRange)); ok {
		defer blocks.Buffer.Release()
		consume(blocks)
		return nil
	}
	reads, ctx := errgroup.WithContext(ctx)
	var queues []chan core.Blocks
	var lengths []int
	for byteRange.Length > 0 {
		run := byteRange
		_, runLength := layout.LocateBlock(int(run.Chunk.GetLength()), run.Offset)
		run.Length = min(run.Length, runLength)
		queue := make(chan core.Blocks, run.Length/core.BlockSize+1) // Each piece has at least one block.
		reads.Go(func() error {
			defer close(queue)
			return r.readRun(ctx, run, func(piece core.Blocks) { queue <- core.Blocks{Table: piece.Table, Data: bytes.Clone(piece.Data)} })
		})
		queues, lengths, byteRange = append(queues, queue), append(lengths, run.Length), byteRange.SkipBytes(run.Length)
	}
	for index, queue := range queues {
		for piece := range queue {
			consume(piece)
			lengths[index] -= len(piece.Data)
		}
		if lengths[index] > 0 {
			break // That read has failed, and later pieces would have the wrong offset.
		}
	}
	return reads.Wait()
}
