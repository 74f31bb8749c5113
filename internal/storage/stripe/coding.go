package stripe

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var encoderByLayout sync.Map

// getEncoder uses the library's default matrix, which is therefore part of the stored format.
func (l Layout) getEncoder() (reedsolomon.Encoder, error) {
	if cached, ok := encoderByLayout.Load(l); ok {
		return cached.(reedsolomon.Encoder), nil
	}
	encoder, err := reedsolomon.New(int(l.DataCount), int(l.ParityCount), reedsolomon.WithMaxGoroutines(1))
	if err == nil {
		encoderByLayout.Store(l, encoder)
	}
	return encoder, err
}

// Encode returns the fragments of chunk, by index. They share memory with content, which is all of the chunk.
func (l Layout) Encode(chunk *pb.Chunk, content core.Blocks) ([]core.Blocks, error) {
	if !l.IsCoded() {
		return []core.Blocks{content}, nil
	}
	encoder, err := l.getEncoder()
	if err != nil {
		return nil, err
	}
	length, remaining := l.GetFragmentLength(len(content.Data)), content.Data
	shards := make([][]byte, l.GetWidth())
	for index := range shards {
		if len(remaining) >= length {
			shards[index], remaining = remaining[:length:length], remaining[length:]
		} else {
			shards[index] = make([]byte, length)
			remaining = remaining[copy(shards[index], remaining):]
		}
	}
	if err := encoder.Encode(shards); err != nil {
		return nil, err
	}
	fragments := make([]core.Blocks, len(shards))
	for index, shard := range shards {
		checksums := slices.Concat(content.Table, core.ComputeChecksumTable(shard))
		fragments[index] = core.Blocks{Table: append(checksums, l.GetFragment(index).computeDigest(chunk, checksums)...), Data: shard}
	}
	return fragments, nil
}

// Reconstruct returns the run of length bytes of whole blocks at offset within the data fragment f, from the
// same run of other fragments. It fails with KindCorrupt if any of them is not of the same stripe.
func (f Fragment) Reconstruct(chunk *pb.Chunk, blocksByIndex map[uint8]core.Blocks, offset, length int) ([]byte, error) {
	encoder, err := f.getEncoder()
	if err != nil {
		return nil, err
	}
	shards, isRequired := make([][]byte, f.GetWidth()), make([]bool, f.GetWidth())
	for index, blocks := range blocksByIndex {
		if err := f.GetFragment(int(index)).Verify(chunk, blocks, offset, length); err != nil {
			return nil, err
		}
		shards[index] = blocks.Data
	}
	isRequired[f.Index] = true
	if err := encoder.ReconstructSome(shards, isRequired); err != nil {
		return nil, core.Errorf(core.KindChunkMissing, "reconstruct %v of chunk %x from %d fragments: %w", f, chunk.GetId(), len(blocksByIndex), err)
	}
	return shards[f.Index], nil
}

// CanRestore reports whether fragments, which may repeat and mix layouts, suffice to restore their chunk.
func CanRestore(fragments []Fragment) bool {
	countByLayout := map[Layout]int{}
	for position, f := range fragments {
		if !slices.Contains(fragments[:position], f) {
			countByLayout[f.Layout]++
		}
		if countByLayout[f.Layout] == f.GetRequiredCount() {
			return true
		}
	}
	return false
}
