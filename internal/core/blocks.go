package core

import "github.com/tallowmere/shotfs/proto/pb"

// Blocks is a run of whole blocks of a chunk, with the table that verifies it.
type Blocks struct {
	Table ChecksumTable
	Data  []byte
}

// Verify checks that b is the length bytes at offset within chunk.
func (b Blocks) Verify(chunk *pb.Chunk, offset, length int) error {
	if len(b.Data) != length {
		return Errorf(KindCorrupt, "got %d bytes of chunk %x, expected %d", len(b.Data), chunk.GetId(), length)
	}
	if err := b.Table.Verify(int(chunk.GetLength()), chunk.GetChecksum()); err != nil {
		return err
	}
	return b.Table.VerifyBlocks(offset, b.Data)
}
