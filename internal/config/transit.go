package config

import (
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// GetTransitSites returns the sites that have a TransitFor.
func (c *Cluster) GetTransitSites() (sites core.LocationSet) {
	for _, site := range c.Sites {
		if site.TransitFor != "" {
			sites = sites.With(site.ID.Location())
		}
	}
	return sites
}

func (n *normalizer) normalizeTransitSite(site *Site, path Path) {
	site.TransitFor = strings.ToLower(site.TransitFor)
	if site.TransitFor != "" {
		neighbor, err := n.cluster.FindSite(site.TransitFor)
		n.requireNoError(err, path)
		n.requiref(neighbor.TransitFor == "", path, "transit_for names %s, which is itself a transit site", site.TransitFor)
	}
}
