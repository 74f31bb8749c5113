package core

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// BlockSize is the unit in which chunks are checksummed and ranges are read.
const BlockSize = 64 << 10

const blockChecksumSize = 8

// ChecksumTable is the little-endian XXH64 of each block of a chunk. A version
// stores only the table's Digest, so a reader verifies a range by checking the
// table against the digest and the blocks against the table.
type ChecksumTable []byte

// GetChecksumTableSize returns the size in bytes of the table of a chunk of chunkLength bytes.
func GetChecksumTableSize(chunkLength int) int {
	return (chunkLength + BlockSize - 1) / BlockSize * blockChecksumSize
}

// ComputeChecksumTable returns the table of a whole chunk.
func ComputeChecksumTable(data []byte) ChecksumTable {
	table := make(ChecksumTable, 0, GetChecksumTableSize(len(data)))
	for block := range slices.Chunk(data, BlockSize) {
		table = binary.LittleEndian.AppendUint64(table, xxhash.Sum64(block))
	}
	return table
}

// Digest returns the value of pb.Chunk.Checksum.
func (t ChecksumTable) Digest() uint64 { return xxhash.Sum64(t) }

// Verify checks that t is the table of a chunk with the given length and checksum.
func (t ChecksumTable) Verify(chunkLength int, checksum uint64) error {
	if len(t) != GetChecksumTableSize(chunkLength) || t.Digest() != checksum {
		return Errorf(KindCorrupt, "checksum table does not match checksum %016x of a chunk of %d bytes", checksum, chunkLength)
	}
	return nil
}

// VerifyBlocks checks data, which must start at offset, a multiple of
// BlockSize, and end at a block boundary or at the end of the chunk.
func (t ChecksumTable) VerifyBlocks(offset int, data []byte) error {
	if offset < 0 || offset%BlockSize != 0 || GetChecksumTableSize(offset+len(data)) > len(t) {
		return Errorf(KindCorrupt, "range of %d bytes at offset %d is not a run of the chunk's blocks", len(data), offset)
	}
	for block := range slices.Chunk(data, BlockSize) {
		if xxhash.Sum64(block) != binary.LittleEndian.Uint64(t[GetChecksumTableSize(offset):]) {
			return Errorf(KindCorrupt, "checksum mismatch in the block at offset %d", offset)
		}
		offset += BlockSize
	}
	return nil
}

// BlockDigestSize is the size of each digest of ComputeBlockDigests.
const BlockDigestSize = sha256.Size

// ComputeBlockDigests returns the SHA-256 of each block of data. Unlike checksums,
// which can be forged, digests verify bytes from an untrusted source.
func ComputeBlockDigests(data []byte) (digests []byte) {
	for block := range slices.Chunk(data, BlockSize) {
		digest := sha256.Sum256(block)
		digests = append(digests, digest[:]...)
	}
	return digests
}
