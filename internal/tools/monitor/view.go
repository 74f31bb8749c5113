package monitor

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// View is a site whose namespace stands for a group of connected sites.
type View struct {
	Site config.Site
	// ConnectedSites include Site. The view lacks the latest changes of MissingSites.
	ConnectedSites, MissingSites []string
}

// SelectViews returns one view for each group of connected sites that serves, the largest group first.
// Within a group it prefers the first site that is not catching up.
func (p Probes) SelectViews(cluster *config.Cluster) []View {
	var candidates []View
	for _, site := range cluster.Sites {
		leader, found := p.FindLeader(site.ID)
		if !found || p.IsRetired(site.ID) || getMetaState(leader) != StateReady {
			continue
		}
		view := View{Site: site}
		for _, other := range cluster.Sites {
			if leader.getConnectedSites().Contains(other.ID.Location()) {
				view.ConnectedSites = append(view.ConnectedSites, other.Name)
			} else if !p.IsRetired(other.ID) {
				view.MissingSites = append(view.MissingSites, other.Name)
			}
		}
		candidates = append(candidates, view)
	}
	slices.SortStableFunc(candidates, func(a, b View) int {
		return cmp.Or(len(a.MissingSites)-len(b.MissingSites), cmp.Compare(p.getBacklog(a.Site.ID), p.getBacklog(b.Site.ID)))
	})
	var views []View
	for _, candidate := range candidates {
		if !slices.ContainsFunc(views, func(view View) bool { return slices.Contains(view.ConnectedSites, candidate.Site.Name) }) {
			views = append(views, candidate)
		}
	}
	return views
}

// getConnectedSites returns the site of a leader and the sites that it reaches, directly or through a relay.
func (p *Probe) getConnectedSites() core.LocationSet {
	sites := core.NewLocationSet(p.Node.Site.Location())
	for _, peer := range p.Meta.GetPeers() {
		if peer.GetReachable() {
			sites = sites.With(core.Location(peer.GetSite()))
		}
	}
	return sites
}

// getBacklog returns the number of records by which site is behind its most advanced peer.
func (p Probes) getBacklog(site core.SiteID) (recordCount uint64) {
	leader, _ := p.FindLeader(site)
	for _, peer := range leader.Meta.GetPeers() {
		recordCount = max(recordCount, peer.GetBacklogRecords())
	}
	return recordCount
}
