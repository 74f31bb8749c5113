package bench

import (
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

// ListDevSites returns the mounts and round trips of a dev cluster. Every mount must be running.
func ListDevSites(cluster *devcluster.Cluster) ([]Site, error) {
	mountPointsBySite := map[string][]string{}
	for _, process := range cluster.ListProcesses() {
		if process.MountPoint == "" {
			continue
		}
		if process.State != devcluster.StateRunning {
			return nil, core.Errorf(core.KindUnavailable, "mount %s is %s: start it with shotfs dev up", process.Name, process.State)
		}
		mountPointsBySite[process.Site] = append(mountPointsBySite[process.Site], process.MountPoint)
	}
	return ListSites(cluster.Config(), mountPointsBySite), nil
}

// ListSites returns the sites of configuration, with their round trips.
func ListSites(configuration *config.Cluster, mountPointsBySite map[string][]string) []Site {
	var sites []Site
	for _, site := range configuration.Sites {
		roundTrips := map[string]time.Duration{}
		for _, other := range configuration.Sites {
			if other.ID != site.ID {
				roundTrips[other.Name] = time.Duration(configuration.GetLink(core.Location(site.ID), core.Location(other.ID)).RoundTrip)
			}
		}
		sites = append(sites, Site{
			Name: site.Name, Directories: mountPointsBySite[site.Name], RoundTrips: roundTrips, SpanAddresses: listSpanAddresses(configuration, site.ID),
		})
	}
	return sites
}
