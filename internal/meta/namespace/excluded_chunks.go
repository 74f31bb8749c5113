package namespace

import (
	"math"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file implements rule 2 of exclusion.go.

// ListExcludedChunks returns the chunks of a version that may have been deleted without site, for LocateChunks.
func (v *View) ListExcludedChunks(site core.SiteID, id core.InodeID, versionNumber uint64) (chunks []*pb.Chunk, _ error) {
	node := v.findInode(uint64(id))
	if node == nil || findExclusion(v.listChunkExclusions(node, versionNumber), uint32(site)) == nil {
		return finishRead(v, chunks, nil)
	}
	// A snapshot may show an expired version. A preserved extent counts as part of every version from its first.
	for _, e := range selectExtents(append(v.listExtentsSince(node, versionNumber), v.listAllPreservedExtents(node)...), versionNumber) {
		if !isInline(e.Chunk) && findExclusion(v.listChunkExclusions(node, e.getBirthVersion()), uint32(site)) != nil {
			chunks = append(chunks, &pb.Chunk{Id: e.Chunk.Id, Generation: e.Chunk.Generation})
		}
	}
	return finishRead(v, chunks, nil)
}

// LocateChunks runs at ownSite. It returns those of requested whose copies are known to stay until excludedSite
// has applied their drop or release, and pins them no more. An answer holds for as long as IsLocated says.
func (v *View) LocateChunks(ownSite, excludedSite core.SiteID, requested []*pb.Chunk) (located []*pb.Chunk, _ error) {
	for _, chunk := range requested {
		if _, err := core.ParseChunkID(chunk.GetId()); err != nil {
			return nil, err
		}
		if found := v.locateChunk(ownSite, excludedSite, chunk.GetId()); IsLocated(chunk, found) {
			located = append(located, &pb.Chunk{
				Id: chunk.GetId(), Locations: found.Locations & uint64(v.getActiveLocations()), Generation: found.Generation, BucketGeneration: found.BucketGeneration,
			})
		}
	}
	return finishRead(v, located, nil)
}

func (v *View) locateChunk(ownSite, excludedSite core.SiteID, id []byte) *pb.Chunk {
	indexed := v.findChunk(id)
	if indexed == nil {
		garbage := v.findGarbage(makeChunkSubject(id, everyLocation))
		if garbage == nil || findExclusion(garbage.Exclusions, uint32(excludedSite)) != nil {
			return nil
		}
		return &pb.Chunk{Locations: garbage.Locations, Generation: math.MaxUint32, BucketGeneration: garbage.Deletion.GetBucketGeneration()}
	}
	node := v.loadInode(indexed.Inode)
	for _, e := range v.listChunkExtents(node, id) {
		exclusions := v.listChunkExclusions(node, e.getBirthVersion())
		if exclusion := findExclusion(exclusions, uint32(excludedSite)); exclusion != nil {
			// A deletion that needs no report of ownSite may not know of the revocation.
			if !v.isRevoked(core.SiteID(node.ExcludedVersions.GetExcludingSite()), exclusion) || findExclusion(exclusions, uint32(ownSite)) != nil {
				return nil
			}
		}
	}
	return v.loadChunk(indexed)
}

// IsLocated reports whether located, an answer of LocateChunks or nil, holds for chunk. It does not once this site has applied a later drop.
func IsLocated(chunk, located *pb.Chunk) bool {
	return located != nil && located.Generation >= chunk.GetGeneration()
}

// RelocateChunk replaces the locations of chunk by those of located, if that has a drop which this site has yet to apply.
func RelocateChunk(chunk, located *pb.Chunk) {
	if located.GetGeneration() > chunk.Generation {
		chunk.Locations, chunk.BucketGeneration = located.Locations, located.BucketGeneration
	}
}
