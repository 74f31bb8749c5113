package protocol

import (
	"iter"

	"github.com/tallowmere/shotfs/internal/core"
)

// siteSet is a core.LocationSet that holds only sites.
type siteSet core.LocationSet

const allSites = siteSet(1<<(core.MaxSiteID+1) - 2)

// parseSiteSet converts a bit mask from the wire, ignoring bits that are not sites.
func parseSiteSet(mask uint64) siteSet { return siteSet(mask) & allSites }

func (s siteSet) with(site core.SiteID) siteSet { return s | 1<<site }

func (s siteSet) without(site core.SiteID) siteSet { return s &^ (1 << site) }

func (s siteSet) contains(site core.SiteID) bool { return s&(1<<site) != 0 }

// all yields the sites in ascending order.
func (s siteSet) all() iter.Seq[core.SiteID] {
	return func(yield func(core.SiteID) bool) {
		for location := range core.LocationSet(s).All() {
			if !yield(core.SiteID(location)) {
				return
			}
		}
	}
}
