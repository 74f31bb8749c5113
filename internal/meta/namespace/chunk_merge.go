package namespace

import (
	"bytes"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// mergeChunks adds merge, which may be nil, to the append of suffix, and returns the number of chunks that this eliminates.
// A merge that does not apply, usually because another client's came first, is ignored: it must not fail the append.
func (p *versionPlan) mergeChunks(merge *pb.ChunkMerge, suffix *pb.Version) (eliminatedCount int) {
	requested := merge.GetChunk()
	if requested == nil || !p.hasClusterVersion(core.ClusterVersion4) || !p.isValidMergedChunk(requested, suffix) {
		return 0
	}
	var removedOffsets []uint64
	end := requested.Offset
	for _, id := range merge.ReplacedIds {
		replaced := p.findExtent(p.node, currentVersion, end).GetChunk()
		if replaced == nil || !bytes.Equal(replaced.Id, id) || isInline(replaced) {
			return 0
		}
		removedOffsets, end = append(removedOffsets, end), end+uint64(replaced.Length)
	}
	if end != requested.Offset+uint64(requested.Length) || p.addChunk(requested, requested.Offset) != nil {
		return 0
	}
	p.effect.RemovedOffsets = removedOffsets
	return len(removedOffsets) - 1
}

// isValidMergedChunk rules out each failure of addChunk that follows a change of the plan.
func (p *versionPlan) isValidMergedChunk(chunk *pb.Chunk, suffix *pb.Version) bool {
	hasSameID := func(other *pb.Chunk) bool { return bytes.Equal(other.Id, chunk.Id) }
	if validateVersion(&pb.Version{Id: suffix.Id, Size: p.node.Size, Chunks: []*pb.Chunk{chunk}}) != nil ||
		isInline(chunk) || p.findChunk(chunk.Id) != nil || slices.ContainsFunc(suffix.Chunks, hasSameID) {
		return false
	}
	locations := core.GetLocations(chunk) & p.getActiveLocations()
	return locations.SurvivesSiteLoss() || p.objective.SiteDurability && locations != 0
}
