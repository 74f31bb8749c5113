package stripe

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The table of a coded fragment is the chunk's checksum table, the checksums of
// the fragment's own blocks, and a digest of both with the chunk's ID and the Fragment.
const digestSize = 8

// GetTableSize returns the size in bytes of the table of each fragment of a chunk of chunkLength bytes.
func (l Layout) GetTableSize(chunkLength int) int {
	size := core.GetChecksumTableSize(chunkLength)
	if l.IsCoded() {
		size += core.GetChecksumTableSize(l.GetFragmentLength(chunkLength)) + digestSize
	}
	return size
}

// GetChunkTable returns the checksum table of chunk from the verified table of one of its fragments.
func GetChunkTable(chunk *pb.Chunk, fragmentTable core.ChecksumTable) core.ChecksumTable {
	return fragmentTable[:core.GetChecksumTableSize(int(chunk.GetLength()))]
}

func (f Fragment) computeDigest(chunk *pb.Chunk, checksums []byte) []byte {
	input := binary.BigEndian.AppendUint32(slices.Concat(chunk.GetId(), checksums), f.Pack())
	return binary.BigEndian.AppendUint64(nil, xxhash.Sum64(input))
}

// Verify checks that blocks is the length bytes at offset within fragment f of chunk. It fails with KindCorrupt.
func (f Fragment) Verify(chunk *pb.Chunk, blocks core.Blocks, offset, length int) error {
	if !f.IsCoded() {
		return blocks.Verify(chunk, offset, length)
	}
	tableSize := f.GetTableSize(int(chunk.GetLength()))
	if len(blocks.Table) != tableSize || len(blocks.Data) != length {
		return core.Errorf(core.KindCorrupt, "got %d bytes and a table of %d for %v, expected %d and %d", len(blocks.Data), len(blocks.Table), f, length, tableSize)
	}
	checksums, chunkTable := blocks.Table[:tableSize-digestSize], GetChunkTable(chunk, blocks.Table)
	if !bytes.HasSuffix(blocks.Table, f.computeDigest(chunk, checksums)) {
		return core.Errorf(core.KindCorrupt, "the checksum table is not that of %v of chunk %x", f, chunk.GetId())
	}
	if err := chunkTable.Verify(int(chunk.GetLength()), chunk.GetChecksum()); err != nil {
		return err
	}
	return checksums[len(chunkTable):].VerifyBlocks(offset, blocks.Data)
}
