// Package store keeps the durable chunk copies of one volume. A copy is a whole chunk or a fragment of its stripe.
package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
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

// Key identifies a copy. A volume has several of one chunk while they move or change their layout.
type Key struct {
	ID       core.ChunkID
	Fragment stripe.Fragment
}

func (k Key) String() string { return fmt.Sprintf("%v of chunk %v", k.Fragment, k.ID) }

// Info describes a stored copy. Length and Checksum are those of the whole chunk.
type Info struct {
	ID       core.ChunkID
	Length   uint32
	Checksum uint64
	Stamp    Stamp
	Fragment stripe.Fragment
}

// storedInfo is Info without Fragment, which is in the index key and in the record's magic number.
type storedInfo struct {
	ID       core.ChunkID
	Length   uint32
	Checksum uint64
	Stamp    Stamp
}

func (i Info) omitFragment() storedInfo { return storedInfo{i.ID, i.Length, i.Checksum, i.Stamp} }

func (i storedInfo) addFragment(fragment stripe.Fragment) Info {
	return Info{i.ID, i.Length, i.Checksum, i.Stamp, fragment}
}

// GetKey returns the copy's identity.
func (i Info) GetKey() Key { return Key{i.ID, i.Fragment} }

// GetDataLength returns the number of bytes in the copy.
func (i Info) GetDataLength() int { return i.Fragment.GetFragmentLength(int(i.Length)) }

// DescribeChunk returns the chunk with the generation of the copy's stamp, and without locations.
func (i Info) DescribeChunk() *pb.Chunk {
	return &pb.Chunk{Id: i.ID[:], Length: i.Length, Checksum: i.Checksum, Generation: i.Stamp.Generation}
}

// EncodeStamp returns the wire form of the copy's ID and stamp.
func (i Info) EncodeStamp() *pb.ChunkStamp {
	return &pb.ChunkStamp{Id: i.ID[:], Lease: uint64(i.Stamp.Lease), Generation: i.Stamp.Generation}
}

// Copy is a verified chunk or fragment in memory, with the stamp to store it under.
type Copy struct {
	Info
	core.Blocks
	// IsPresync lets other requests overtake its Put.
	IsPresync bool
}

// Deletion removes each copy of ID for whose stamp Condition holds. Evaluating
// the condition and removing the copy are atomic with respect to Put.
type Deletion struct {
	ID        core.ChunkID
	Condition func(Stamp) bool
	Fragment  *stripe.Fragment // If set, the other copies stay.
}

// NewExactDeletion deletes a copy only if it still has the stamp for which the deletion was decided.
func NewExactDeletion(id core.ChunkID, expected Stamp) Deletion {
	return Deletion{ID: id, Condition: func(stamp Stamp) bool { return stamp == expected }}
}

// Usage is the disk space that the copies occupy, and their number.
type Usage struct {
	Bytes      int64
	ChunkCount int64
	Fragments  FragmentUsage
}

// FragmentUsage describes the copies that are coded.
type FragmentUsage struct {
	Bytes        int64
	LogicalBytes int64 // Each fragment counts an equal share of its chunk's length.
}

// A record is a recordHeader, the checksum table and the data.
type recordHeader struct {
	Magic [8]byte
	Info  storedInfo
	// InfoChecksum keeps replayRecords from indexing a copy under a corrupt ID or stamp.
	InfoChecksum uint32
}

func newRecordHeader(info Info) recordHeader {
	header := recordHeader{recordMagic, info.omitFragment(), crc32.ChecksumIEEE(encodeFixed(nil, info.omitFragment()))}
	if f := info.Fragment; f.IsCoded() {
		header.Magic = [8]byte{'f', 'r', 'a', 'g', f.DataCount, f.ParityCount, f.Index, byte(core.ClusterVersion3)}
	}
	return header
}

// decodeInfo is the inverse of newRecordHeader. The record's checksum table verifies the fragment.
func (h recordHeader) decodeInfo() (info Info, isValid bool) {
	var fragment stripe.Fragment
	if h.Magic != recordMagic {
		fragment.DataCount, fragment.ParityCount, fragment.Index = h.Magic[4], h.Magic[5], h.Magic[6]
	}
	info = h.Info.addFragment(fragment)
	return info, fragment.IsValid() && h == newRecordHeader(info) && info.Length <= core.MaxChunkSize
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
	size := int64(recordHeaderSize + i.Fragment.GetTableSize(int(i.Length)) + i.GetDataLength())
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
func readRecord(file io.ReaderAt, position int64, info Info, offset, length int, prefersDirect bool) (core.Blocks, error) {
	if offset < 0 || length < 0 || length > info.GetDataLength()-offset {
		return core.Blocks{}, core.Errorf(core.KindInvalid, "offset %d and length %d exceed the %d bytes of %v", offset, length, info.GetDataLength(), info.GetKey())
	}
	blocks := core.Blocks{Table: make([]byte, info.Fragment.GetTableSize(int(info.Length)))}
	position += int64(recordHeaderSize)
	_, err := file.ReadAt(blocks.Table, position)
	if err == nil {
		blocks.Data, blocks.Buffer, err = readData(file, position+int64(len(blocks.Table)+offset), length, prefersDirect)
	}
	if err == nil {
		err = info.Fragment.Verify(info.DescribeChunk(), blocks, offset, length)
	}
	if err != nil {
		return core.Blocks{}, core.Errorf(core.KindCorrupt, "%v: %w", info.GetKey(), err)
	}
	return blocks, nil
}
