package pacer

import (
	"cmp"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// assumedRoundTrip stands for that of a link without round_trip.
const assumedRoundTrip = 250 * time.Millisecond

// Windows are the bandwidth-delay products of a site's links, in bytes: what must be in flight to fill them.
type Windows struct{ Largest, Sum int64 }

// ComputeWindows returns the Windows of the configured links of site.
func ComputeWindows(cluster *config.Cluster, site core.SiteID) (windows Windows) {
	for location := range cluster.GetLocations().Without(site.Location()).All() {
		product := ComputeWindow(cluster.GetLink(site.Location(), location))
		windows = Windows{Largest: max(windows.Largest, product), Sum: windows.Sum + product}
	}
	return windows
}

// ComputeWindow returns the bandwidth-delay product of link, in bytes.
func ComputeWindow(link config.Link) int64 {
	return int64(float64(link.Bandwidth) * cmp.Or(time.Duration(link.RoundTrip), assumedRoundTrip).Seconds())
}
