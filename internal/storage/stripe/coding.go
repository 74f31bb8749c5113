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

// Encode returns the fragments of chunk, by index. content is all of the chunk, and the data fragments that need no padding
// share its memory and its Buffer. The others share a new Buffer, which the caller holds through the last fragment.
func (l Layout) Encode(chunk *pb.Chunk, content core.Blocks) ([]core.Blocks, error) {
	if !l.IsCoded() {
		return []core.Blocks{content}, nil
	}
	encoder, err := l.getEncoder()
	if err != nil {
		return nil, err
	}
	length := l.GetFragmentLength(len(content.Data))
	sharedCount := len(content.Data) / length
	added := core.AcquireBuffer((l.GetWidth() - sharedCount) * length)
	paddedCount := int(l.DataCount) - sharedCount
	clear(added.Data[copy(added.Data, content.Data[sharedCount*length:]) : paddedCount*length])
	shards := slices.AppendSeq(slices.Collect(slices.Chunk(content.Data[:sharedCount*length], length)), slices.Chunk(added.Data, length))
	if err := encoder.Encode(shards); err != nil {
		return nil, err
	}
	fragments, tableSize := make([]core.Blocks, len(shards)), core.GetChecksumTableSize(length)
	for index, shard := range shards {
		var table core.ChecksumTable
		if index < sharedCount && length%core.BlockSize == 0 { // Its blocks are blocks of the chunk.
			table = content.Table[index*tableSize:][:tableSize]
		} else {
			table = core.ComputeChecksumTable(shard)
		}
		checksums := slices.Concat(content.Table, table)
		fragments[index] = core.Blocks{Table: append(checksums, l.GetFragment(index).computeDigest(chunk, checksums)...), Data: shard, Buffer: added}
		if index < sharedCount {
			fragments[index].Buffer = content.Buffer
		}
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
