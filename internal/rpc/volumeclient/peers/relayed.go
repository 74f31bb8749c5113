package peers

import "github.com/tallowmere/shotfs/internal/core"

// GetRelayedDirectory returns a Directory of site for a client, which reaches that site only through its own volumes.
// Its peers have no connections and are never probed, so they are at worst lagging.
func (d *Directory) GetRelayedDirectory(site core.SiteID) *Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.relayedBySite[site] == nil {
		d.relayedBySite[site] = NewDirectory(d.endpoint, site)
		d.relayedBySite[site].isRelayed = true
	}
	d.relayedBySite[site].clusterVersion.Store(d.clusterVersion.Load())
	return d.relayedBySite[site]
}
