package namespace

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// minAbridgedChunkCount is that of a dense file of 16 GiB. Listing more would delay the other lookups of a batch.
	minAbridgedChunkCount = 4096
	sectorCacheSize       = 16384
)

// sectorCounts memoizes countSectors across Views, by inode, version ID and version number.
var sectorCounts, _ = lru.New[[3]uint64, uint64](sectorCacheSize) // It fails only for a size below 1.

// countSectors is core.CountSectors for the current version of node.
func (v *View) countSectors(node *inode) uint64 {
	key := [3]uint64{node.id, node.VersionId, node.VersionNumber}
	if count, isKnown := sectorCounts.Get(key); isKnown {
		return count
	}
	version := &pb.Version{}
	for _, current := range v.listCurrentExtents(node) {
		version.Chunks = append(version.Chunks, current.Chunk)
	}
	count := core.CountSectors(version)
	if v.err == nil {
		sectorCounts.Add(key, count)
	}
	return count
}
