// Package store keeps the durable chunk copies of one volume.
package store

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Stamp says under which authority a copy was stored. See pb.ChunkStamp.
type Stamp struct {
	Lease      core.LeaseID
	Generation uint32
}

// Covers reports whether s protects a copy from deletion at least as long as other.
func (s Stamp) Covers(other Stamp) bool {
	if s.Generation != other.Generation {
		return s.Generation > other.Generation
	}
	return s.Lease == 0 || other.Lease != 0
}

// Info describes a stored copy.
type Info struct {
	ID       core.ChunkID
	Length   uint32
	Checksum uint64
	Stamp    Stamp
}

// DescribeChunk returns the chunk with the generation of the copy's stamp, and without locations.
func (i Info) DescribeChunk() *pb.Chunk {
	return &pb.Chunk{Id: i.ID[:], Length: i.Length, Checksum: i.Checksum, Generation: i.Stamp.Generation}
}

// EncodeStamp returns the wire form of the copy's ID and stamp.
func (i Info) EncodeStamp() *pb.ChunkStamp {
	return &pb.ChunkStamp{Id: i.ID[:], Lease: uint64(i.Stamp.Lease), Generation: i.Stamp.Generation}
}

// Copy is a whole, verified chunk in memory, with the stamp to store it under.
type Copy struct {
	Info
	core.Blocks
}

// Deletion removes the copy of ID if Condition holds for its stamp. Evaluating
// the condition and removing the copy are atomic with respect to Put.
type Deletion struct {
	ID        core.ChunkID
	Condition func(Stamp) bool
}

// Usage is the disk space that the copies occupy, and their number.
type Usage struct {
	Bytes      int64
	ChunkCount int64
}

// A record is a recordHeader, the checksum table and the data.
type recordHeader struct {
	Magic [8]byte
	Info  Info
	// InfoChecksum keeps replayRecords from indexing a copy under a corrupt ID or stamp.
	InfoChecksum uint32
}

func newRecordHeader(info Info) recordHeader {
	return recordHeader{recordMagic, info, crc32.ChecksumIEEE(encodeFixed(nil, info))}
}

// recordAlignment is the block size of the underlying file system. A record either starts
// at a block and has its blocks to itself, or shares one block with others of its group.
const recordAlignment = 4096

var (
	recordMagic      = [8]byte{'s', 'h', 'o', 't', 'c', 'h', 'k', formatVersion}
	recordHeaderSize = binary.Size(recordHeader{})
)

// getRecordSize returns the disk space of the copy's record.
func (i Info) getRecordSize() int64 {
	size := int64(recordHeaderSize+core.GetChecksumTableSize(int(i.Length))) + int64(i.Length)
	if size < recordAlignment {
		return size
	}
	return roundUpToBlock(size)
}

func roundUpToBlock(size int64) int64 {
	return (size + recordAlignment - 1) / recordAlignment * recordAlignment
}

// mergeWith returns the Info that results from storing i over existing.
func (i Info) mergeWith(existing Info) (Info, error) {
	if existing.Length != i.Length || existing.Checksum != i.Checksum {
		return Info{}, core.Errorf(core.KindExists, "chunk %v is already stored with different content", i.ID)
	}
	if existing.Stamp.Covers(i.Stamp) {
		return existing, nil
	}
	return i, nil
}

// encodeFixed appends value, which must have a fixed size, to prefix.
func encodeFixed(prefix []byte, value any) []byte {
	encoded, err := binary.Append(prefix, binary.BigEndian, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func decodeFixed(encoded []byte, value any) error {
	if _, err := binary.Decode(encoded, binary.BigEndian, value); err != nil {
		return core.Errorf(core.KindCorrupt, "decode %T from %d bytes: %w", value, len(encoded), err)
	}
	return nil
}

// readRecord returns a verified range of the record at position. An I/O error has
// KindCorrupt too: an unreadable sector needs the same repair as a flipped bit.
func readRecord(file io.ReaderAt, position int64, info Info, offset, length int) (core.Blocks, error) {
	if offset < 0 || length < 0 || length > int(info.Length)-offset {
		return core.Blocks{}, core.Errorf(core.KindInvalid, "offset %d and length %d exceed chunk %v of %d bytes", offset, length, info.ID, info.Length)
	}
	blocks := core.Blocks{Table: make([]byte, core.GetChecksumTableSize(int(info.Length))), Data: make([]byte, length)}
	position += int64(recordHeaderSize)
	_, err := file.ReadAt(blocks.Table, position)
	if err == nil {
		_, err = file.ReadAt(blocks.Data, position+int64(len(blocks.Table)+offset))
	}
	if err == nil {
		err = blocks.Verify(info.DescribeChunk(), offset, length)
	}
	if err != nil {
		return core.Blocks{}, core.Errorf(core.KindCorrupt, "copy of chunk %v: %w", info.ID, err)
	}
	return blocks, nil
}
