package namespace

import "github.com/tallowmere/shotfs/internal/core"

// chooseOrigin returns the site at which placement keeps the next version. That is the writer's, unless
// all the added chunks were cloned at other sites: fetching them would move the bytes after all.
func (p *versionPlan) chooseOrigin() uint32 {
	version := p.effect.Version
	atWriter := core.NewLocationSet(core.Location(version.Origin), core.LocationInline)
	for _, chunk := range version.Chunks {
		if !chunk.New || core.GetLocations(chunk)&atWriter != 0 {
			return version.Origin
		}
	}
	if len(version.Chunks) > 0 && p.hasClusterVersion(core.ClusterVersion3) {
		for location := range (core.GetInstances(version) & p.getActiveLocations()).All() {
			if location.IsSite() {
				return uint32(location)
			}
		}
	}
	return version.Origin
}
