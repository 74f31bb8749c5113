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
//  2. While the excluded site has applied a part of the interval, it shows a chunk from that interval only once a peer has located it.
//
// By the end of the interval the excluded site has applied every such release, so it never shows a deleted chunk, and never pins one.
// That holds however much it has imported without reporting it, by whatever route, and whatever the timeouts are.
//
// A peer locates a chunk by naming the copies whose deletion will wait for the excluded site. It knows them once it has applied the
// end of the interval, or a revocation, which any site that reaches the excluded one emits. Whoever deletes a chunk
// has a report of that peer which covers the release, and has applied all that the peer had, so it knows of the revocation.
//
// Inline bytes follow neither rule: they are part of the stream, which the excluded site still needs.

// ExclusionState describes the exclusions that have not ended, from the perspective of one site.
type ExclusionState struct {
	Excluded  core.LocationSet // By that site.
	Revoked   core.LocationSet // The subset of Excluded whose exclusions are revoked.
	Revocable core.LocationSet // Excluded by another site, and not revoked.
}

// GetExclusionState returns the ExclusionState of site.
func (v *View) GetExclusionState(site core.SiteID) (state ExclusionState, err error) {
	for _, stored := range v.loadSettings().Sites {
		excluding := core.SiteID(stored.Info.GetId())
		for _, exclusion := range v.listExclusions(excluding) {
			excluded, isRevoked := core.Location(exclusion.Site), v.isRevoked(excluding, exclusion)
			if excluding == site {
				state.Excluded = state.Excluded.With(excluded)
			}
			if excluding == site && isRevoked {
				state.Revoked = state.Revoked.With(excluded)
			} else if excluding != site && !isRevoked {
				state.Revocable = state.Revocable.With(excluded)
			}
		}
	}
	return finishRead(v, state, nil)
}

func (v *View) isRevoked(excluding core.SiteID, exclusion *pb.Exclusion) bool {
	return exclusion.Position <= core.Vector(v.findSite(core.SiteID(exclusion.Site)).GetRevocationVector()).Get(excluding)
}

// listExclusions returns none for a retired site, because its retirement depends on the last of its records.
func (v *View) listExclusions(site core.SiteID) []*pb.Exclusion {
	if stored := v.findSite(site); !stored.GetInfo().GetRetired() {
		return stored.GetExclusions()
	}
	return nil
}

// IsExcluded reports whether another site excludes site.
func (v *View) IsExcluded(site core.SiteID) (bool, error) {
	return finishRead(v, slices.ContainsFunc(v.loadSettings().Sites, func(other *pb.StoredSite) bool {
		return !other.Info.GetRetired() && findExclusion(other.Exclusions, uint32(site)) != nil
	}), nil)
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
	peers := uint64(p.getActiveSites().Without(p.site.Location()))
	current, err := p.GetExclusionState(p.site)
	effect := &pb.ExcludedSites{Sites: request.GetSites() & peers, RevokedSites: request.GetRevokedSites() & peers & uint64(current.Revocable)}
	if effect.Sites != uint64(current.Excluded) || effect.RevokedSites != 0 {
		p.addEffect(&pb.Effect{Change: &pb.Effect_SetExcludedSites{SetExcludedSites: effect}})
	}
	return err
}

// planRevocationOfAll belongs to a retirement and a recovery. The state that was lost may have had a revocation on which an excluded site relies.
func (p *planner) planRevocationOfAll() error {
	current, err := p.GetExclusionState(p.site)
	if slices.ContainsFunc(p.loadSettings().Sites, func(stored *pb.StoredSite) bool { return len(stored.Exclusions) > 0 }) {
		effect := &pb.ExcludedSites{Sites: uint64(current.Excluded), RevokedSites: uint64(p.getActiveSites())}
		p.addEffect(&pb.Effect{Change: &pb.Effect_SetExcludedSites{SetExcludedSites: effect}})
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
	for site := range core.LocationSet(effect.GetRevokedSites()).All() {
		revoked := t.loadSite(uint32(site))
		revoked.RevocationVector = core.Vector(revoked.RevocationVector).Max(t.record.Dependencies)
	}
	t.writeSettings()
	t.result.ControlChanged = true
}

// addVersionWithExclusions is addVersion that updates the excluded ranges of node. Removing a range is always safe: the record
// follows every release that relied on it. So a site is not excluded from a version that its client wrote, or that its volumes hold.
func (t *transaction) addVersionWithExclusions(node *inode, effect *pb.VersionEffect) {
	previous, version := node.ExcludedVersions, effect.GetVersion()
	node.ExcludedVersions = nil // The intermediate version of a live file has no retention, so its release waits for every site.
	t.addVersion(node, effect)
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

// listChunkExclusions returns the exclusions that cover a chunk of node that version birthVersion added, and have not ended.
func (v *View) listChunkExclusions(node *inode, birthVersion uint64) (covering []*pb.Exclusion) {
	exclusions := v.listExclusions(core.SiteID(node.ExcludedVersions.GetExcludingSite()))
	for _, excluded := range node.ExcludedVersions.GetRanges() {
		if birthVersion >= excluded.FirstVersion && findExclusion(exclusions, excluded.Exclusion.GetSite()).GetPosition() == excluded.Exclusion.GetPosition() {
			covering = append(covering, excluded.Exclusion)
		}
	}
	return covering
}

// listGarbageExclusions implements rule 1 for garbage of the current record.
func (t *transaction) listGarbageExclusions(garbage *pb.StoredGarbage) []*pb.Exclusion {
	if len(t.listExclusions(core.SiteID(t.record.Site))) == 0 || core.LocationSet(garbage.Locations).Contains(core.LocationInline) {
		return nil
	}
	node := t.findInode(garbage.Inode)
	if node == nil || node.ExcludedVersions.GetExcludingSite() != t.record.Site {
		return nil
	}
	return t.listChunkExclusions(node, garbage.FirstVersion)
}

// findSitesExcludedFromGarbage returns the sites for which the deletion of garbage need not wait.
func (v *View) findSitesExcludedFromGarbage(garbage *pb.StoredGarbage) (sites core.LocationSet) {
	for _, exclusion := range garbage.Exclusions {
		if !v.isRevoked(core.SiteID(garbage.Site), exclusion) {
			sites = sites.With(core.Location(exclusion.Site))
		}
	}
	return sites
}
