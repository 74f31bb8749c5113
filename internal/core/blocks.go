package core

import "github.com/tallowmere/shotfs/proto/pb"

// Blocks is a run of whole blocks of a chunk, with the table that verifies it.
type Blocks struct {
	Table  ChecksumTable
	Data   []byte
	Buffer *Buffer // The memory under Data, if it can be reused.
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

// ValidateChunk checks the ID and the length in a caller's description of a chunk.
func ValidateChunk(chunk *pb.Chunk) error {
	if _, err := ParseChunkID(chunk.GetId()); err != nil {
		return err
	}
	if chunk.GetLength() == 0 || chunk.GetLength() > MaxChunkSize {
		return Errorf(KindInvalid, "chunk %x has length %d, expected 1 to %d", chunk.GetId(), chunk.GetLength(), MaxChunkSize)
	}
	return nil
}

// ValidateBlockRange checks that offset and length select a run of whole blocks of a valid chunk.
func ValidateBlockRange(chunk *pb.Chunk, offset, length int) error {
	if end, chunkLength := offset+length, int(chunk.GetLength()); offset%BlockSize != 0 || end > chunkLength || end%BlockSize != 0 && end != chunkLength {
		return Errorf(KindInvalid, "offset %d and length %d are not a run of the blocks of a chunk of %d bytes", offset, length, chunkLength)
	}
	return ValidateChunk(chunk)
}
