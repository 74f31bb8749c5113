package core

import "github.com/tallowmere/shotfs/proto/pb"

// NewChunk describes data as a new chunk at the given file offset, with a fresh
// ID and no location.
func NewChunk(offset uint64, data []byte) *pb.Chunk {
	id := NewChunkID()
	return &pb.Chunk{
		Id:       id[:],
		Offset:   offset,
		Length:   uint32(len(data)),
		Checksum: ComputeChecksumTable(data).Digest(),
		New:      true,
	}
}

// GetLocations returns the locations that chunk lists.
func GetLocations(chunk *pb.Chunk) LocationSet { return LocationSet(chunk.GetLocations()) }

// IsInline reports whether chunk carries its own bytes.
func IsInline(chunk *pb.Chunk) bool { return len(chunk.GetInlineData()) == int(chunk.GetLength()) }

// GetInstances returns the locations that hold every chunk of version. A version
// without chunks is wholly inside its record, and therefore inline.
func GetInstances(version *pb.Version) LocationSet {
	if len(version.GetChunks()) == 0 {
		return NewLocationSet(LocationInline)
	}
	instances := AllLocations
	for _, chunk := range version.GetChunks() {
		instances &= GetLocations(chunk)
	}
	return instances
}
