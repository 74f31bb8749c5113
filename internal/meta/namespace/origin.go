package namespace

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// chooseOrigin returns the site at which placement keeps the next version. That is the writer's, unless it
// lacks some of the added chunks and another site has cloned them all: fetching them would move the bytes after all.
func (p *versionPlan) chooseOrigin() uint32 {
	version := p.effect.Version
	holders := core.GetInstances(version)
	isReusedOrInline := func(chunk *pb.Chunk) bool { return !chunk.New || isInline(chunk) }
	if holders.Contains(core.Location(version.Origin)) || slices.ContainsFunc(version.Chunks, isReusedOrInline) || !p.hasClusterVersion(core.ClusterVersion3) {
		return version.Origin
	}
	for location := range (holders & p.getActiveLocations()).All() {
		if location.IsSite() {
			return uint32(location)
		}
	}
	return version.Origin
}
