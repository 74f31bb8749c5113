package namespace

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A site excludes a peer that is cut off, so that deletion need not wait for it. An exclusion is an interval of the
// excluding site's own stream: one record begins it, and a later one ends it. Two rules follow from the records alone.
//
//  1. A chunk that the site adds and releases within the interval is deleted without the excluded site's reports.
//  2. While the excluded site has applied a part of the interval, it shows no version with a chunk from that interval.
//
// By the end of the interval the excluded site has applied every such release, so it never shows a deleted chunk, and never pins one.
// That holds however much it has imported without reporting it, by whatever route, and whatever the timeouts are.
//
// Inline bytes follow neither rule: they are part of the stream, which the excluded site still needs.

// GetExcludedSites returns the sites that site excludes, as far as this site has applied its stream.
func (v *View) GetExcludedSites(site core.SiteID) (core.LocationSet, error) {
	var excluded core.LocationSet
	for _, exclusion := range v.listExclusions(site) {
		excluded = excluded.With(core.Location(exclusion.Site))
	}
	return finishRead(v, excluded, nil)
}

// listExclusions returns none for a retired site, because its retirement depends on the last of its records.
func (v *View) listExclusions(site core.SiteID) []*pb.Exclusion {
	if stored := v.findSite(site); !stored.GetInfo().GetRetired() {
		return stored.GetExclusions()
	}
	return nil
}

// GetExclusionID returns zero unless another site excludes site. The ID changes with the exclusions.
func (v *View) GetExclusionID(site core.SiteID) (id uint64, err error) {
	for _, other := range v.loadSettings().Sites {
		if len(other.Exclusions) > 0 {
			id += findExclusion(v.listExclusions(core.SiteID(other.Info.GetId())), uint32(site)).GetPosition()
		}
	}
	return finishRead(v, id, nil)
}

func findExclusion(exclusions []*pb.Exclusion, site uint32) *pb.Exclusion {
	if index := slices.IndexFunc(exclusions, func(exclusion *pb.Exclusion) bool { return exclusion.Site == site }); index >= 0 {
		return exclusions[index]
	}
	return nil
}

func (p *planner) planExcludedSites(request *pb.ExcludedSites) error {
	if err := p.requireClusterVersion("the exclusion of a site", core.ClusterVersion5); err != nil {
		return err
	}
	sites := core.LocationSet(request.GetSites()) & p.getActiveSites().Without(p.site.Location())
	current, err := p.GetExcludedSites(p.site)
	if sites != current {
		p.addEffect(&pb.Effect{Change: &pb.Effect_SetExcludedSites{SetExcludedSites: &pb.ExcludedSites{Sites: uint64(sites)}}})
	}
	return err
}

func (t *transaction) setExcludedSites(effect *pb.ExcludedSites) {
	stored := t.loadSite(t.record.Site)
	previous := stored.Exclusions
	stored.Exclusions = nil
	for site := range core.LocationSet(effect.GetSites()).All() {
		exclusion := findExclusion(previous, uint32(site))
		if exclusion == nil {
			exclusion = &pb.Exclusion{Site: uint32(site), Position: t.record.Position}
		}
		stored.Exclusions = append(stored.Exclusions, exclusion)
	}
	t.writeSettings()
	t.result.ControlChanged = true
}

// updateExcludedVersions accounts for version, which the current record adds to node. Removing a range is always safe: the record
// follows every release that relied on it. So a site is not excluded from a version that its client wrote, or that its volumes hold.
func (t *transaction) updateExcludedVersions(node *inode, version *pb.Version) {
	previous := node.ExcludedVersions
	node.ExcludedVersions = nil
	for _, exclusion := range t.listExclusions(core.SiteID(t.record.Site)) {
		isHeld := func(chunk *pb.Chunk) bool {
			return chunk.New && core.GetLocations(chunk).Contains(core.Location(exclusion.Site))
		}
		if exclusion.Site == t.record.Origin || slices.ContainsFunc(version.GetChunks(), isHeld) {
			continue
		}
		added := &pb.ExcludedRange{Exclusion: exclusion, FirstVersion: version.GetNumber()}
		for _, existing := range previous.GetRanges() {
			if previous.ExcludingSite == t.record.Site && existing.Exclusion.GetSite() == exclusion.Site && existing.Exclusion.GetPosition() == exclusion.Position {
				added = existing
			}
		}
		node.ExcludedVersions = &pb.ExcludedVersions{ExcludingSite: t.record.Site, Ranges: append(node.ExcludedVersions.GetRanges(), added)}
	}
}

// findSitesExcludedFrom returns the sites that are excluded from a chunk of node that version birthVersion added.
func (v *View) findSitesExcludedFrom(node *inode, birthVersion uint64) (sites core.LocationSet) {
	exclusions := v.listExclusions(core.SiteID(node.ExcludedVersions.GetExcludingSite()))
	for _, excluded := range node.ExcludedVersions.GetRanges() {
		site := excluded.Exclusion.GetSite()
		if birthVersion >= excluded.FirstVersion && findExclusion(exclusions, site).GetPosition() == excluded.Exclusion.GetPosition() {
			sites = sites.With(core.Location(site))
		}
	}
	return sites
}

// findSitesExcludedFromGarbage implements rule 1 for garbage of the current record.
func (t *transaction) findSitesExcludedFromGarbage(garbage *pb.StoredGarbage) core.LocationSet {
	if len(t.listExclusions(core.SiteID(t.record.Site))) == 0 || core.LocationSet(garbage.Locations).Contains(core.LocationInline) {
		return 0
	}
	node := t.findInode(garbage.Inode)
	if node == nil || node.ExcludedVersions.GetExcludingSite() != t.record.Site {
		return 0
	}
	return t.findSitesExcludedFrom(node, garbage.FirstVersion)
}

// IsVersionHidden implements rule 2: it reports whether site must not show a version, because one of its chunks may have been deleted.
func (v *View) IsVersionHidden(site core.SiteID, id core.InodeID, versionNumber uint64) (bool, error) {
	node := v.findInode(uint64(id))
	if node == nil || !v.findSitesExcludedFrom(node, versionNumber).Contains(site.Location()) {
		return finishRead(v, false, nil)
	}
	// A snapshot may show an expired version. A preserved extent counts as part of every version from its first.
	extents := append(v.listExtentsSince(node, versionNumber), v.listAllPreservedExtents(node)...)
	return finishRead(v, slices.ContainsFunc(selectExtents(extents, versionNumber), func(e extent) bool {
		return !isInline(e.Chunk) && v.findSitesExcludedFrom(node, e.getBirthVersion()).Contains(site.Location())
	}), nil)
}
