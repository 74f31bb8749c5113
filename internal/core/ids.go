// Package core defines the vocabulary that all other packages share:
// identifiers, locations, vectors, checksums, limits and error kinds.
package core

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	mathrand "math/rand/v2"
	"time"
)

// SiteID identifies a site. IDs run from 1 to MaxSiteID and are never reused.
type SiteID uint32

// MaxSiteID is the highest valid SiteID.
const MaxSiteID SiteID = 61

// SiteShift is the bit position of the allocating site in an InodeID or a LeaseID.
const SiteShift = 56

// InodeID identifies a file or directory for its whole life, at every site.
type InodeID uint64

// RootInode is the root directory of the namespace.
const RootInode InodeID = 1

// LeaseID identifies one client process. Zero means no lease.
type LeaseID uint64

// Site returns the site that granted the lease.
func (id LeaseID) Site() SiteID { return SiteID(id >> SiteShift) }

// ChunkID identifies a chunk. It is unguessable, so knowing it is the
// permission to read the chunk.
type ChunkID [16]byte

// NewChunkID returns 32 bits of time, in units of 64 ms, followed by 96 random bits. Chunks that
// were saved together are then adjacent in every index, which turns the random reads and
// compactions of placement and sweeps into nearly sequential ones. No result depends on the time.
func NewChunkID() ChunkID {
	var id ChunkID
	copy(id[:], GetChunkIDPrefix(time.Now()))
	_, _ = rand.Read(id[4:]) // crypto/rand.Read never returns an error.
	return id
}

// GetChunkIDPrefix returns the first bytes of the IDs that are drawn at drawTime. They repeat after 8.7 years.
func GetChunkIDPrefix(drawTime time.Time) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, placementGroupOffset), uint32(drawTime.UnixMilli()/64))
}

// PlacementGroup is one of 65,536 classes of chunks. From cluster version 5, a site stores all chunks of one on the same volumes.
type PlacementGroup [2]byte

// placementGroupOffset is where the random bits of a ChunkID start.
const placementGroupOffset = 4

// GetGroup returns the first 16 random bits of id. The other 80, or 60 with a Show, keep it unguessable.
func (id ChunkID) GetGroup() PlacementGroup { return PlacementGroup(id[placementGroupOffset:]) }

// NewChunkIDInGroup is NewChunkID for a given group.
func NewChunkIDInGroup(group PlacementGroup) ChunkID {
	id := NewChunkID()
	copy(id[placementGroupOffset:], group[:])
	return id
}

// GetShard returns a uniformly distributed byte of id.
func (id ChunkID) GetShard() byte { return id[len(id)-1] }

// ParseChunkID converts the wire form of a ChunkID.
func ParseChunkID(encoded []byte) (ChunkID, error) {
	if len(encoded) != len(ChunkID{}) {
		return ChunkID{}, Errorf(KindInvalid, "chunk ID has %d bytes, expected %d", len(encoded), len(ChunkID{}))
	}
	return ChunkID(encoded), nil
}

func (id ChunkID) String() string { return hex.EncodeToString(id[:]) }

// NewVersionID returns a random, nonzero value for pb.Version.Id.
func NewVersionID() uint64 { return max(mathrand.Uint64(), 1) }
