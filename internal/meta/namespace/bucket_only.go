package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// isArchived reports whether stored locations, retired sites included, are those of an archived chunk. Nothing but
// planArchival leaves only the bucket: a commit needs a second location or the writer's site, and so does any other drop.
func isArchived(stored core.LocationSet) bool {
	return stored == core.NewLocationSet(core.LocationBucket)
}

// isProtected reports whether a chunk with the stored locations needs no further one.
func isProtected(stored core.LocationSet) bool {
	return stored.SurvivesSiteLoss() || isArchived(stored)
}

// planArchival drops every location but the bucket from the chunks of change. The generation of each
// identifies the object that was verified. It skips those of droppedIDs, and adds the others to it.
func (p *planner) planArchival(node *inode, change *pb.LocationChange, droppedIDs map[string]bool) {
	isConfirmed := core.LocationSet(change.GetConfirmedLocations()).Contains(core.LocationBucket)
	if !isConfirmed || !p.hasClusterVersion(core.ClusterVersion5) || !p.getObjective(node, p.now).IsBucketOnly() {
		return
	}
	var dropped core.LocationSet
	locationsByID := map[string]core.LocationSet{}
	p.filterLocationChange(node, change, func(chunk *pb.Chunk) bool {
		// A deferred copy is applied at different points of the stream by its own site and by the others, so no drop may precede it.
		if locations := core.GetLocations(chunk); locations.Contains(core.LocationBucket) && !droppedIDs[string(chunk.Id)] && !p.hasKey(makeBacklogKey(chunk.Id)) {
			locationsByID[string(chunk.Id)], droppedIDs[string(chunk.Id)] = locations, true
			dropped |= locations
		}
		return false
	})
	for location := range dropped.Without(core.LocationBucket).All() {
		drop := p.filterLocationChange(node, &pb.LocationChange{Location: uint32(location), Chunks: change.Chunks}, func(chunk *pb.Chunk) bool {
			isListed := locationsByID[string(chunk.Id)].Contains(location)
			locationsByID[string(chunk.Id)] = locationsByID[string(chunk.Id)].Without(location)
			return isListed
		})
		p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_DropLocation{DropLocation: drop}})
	}
}
