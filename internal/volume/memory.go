package volume

import (
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
)

// Limits of the chunk bytes in memory. Each stage has its own, because a stage waits for later stages on
// other volumes: sharing one could deadlock. These stages wait for no link; the others scale with computeLinkMemory.
const (
	siteStoreMemoryLimit = 256 << 20
	nodeStoreMemoryLimit = 128 << 20
	fragmentMemoryLimit  = 2 * certificateShareSize // Of the fragments from clients.
	assemblyMemoryLimit  = 512 << 20
	stragglerMemoryLimit = 128 << 20 // Of acknowledged stripes whose last fragment is still being stored.
	rebuildMemoryLimit   = maintenance.MaxConcurrentMoves * core.MaxChunkSize
)

// A volume sends presyncWindowSize bytes of pre-synced chunks to its site's disks at once, so a disk's queue has on
// average at most twice that. It must fit the receiver's limit, or a fragment stream would stop with saves on it.
const (
	presyncWindowSize       = 96 << 20
	presyncStoreMemoryLimit = 3 * presyncWindowSize
)

const (
	minLinkMemory = 128 << 20
	// The stages that wait for links take 9.75 times the link memory, and so at most 31% of the machine's.
	linkMemoryDivisor = 32
)

// computeLinkShare returns one volume's share of twice the bytes that fill all the links of site.
func computeLinkShare(cluster *config.Cluster, site core.SiteID) int64 {
	return 2 * pacer.ComputeWindows(cluster, site).Sum / int64(max(len(cluster.ListNodes(site, config.RoleVolume)), 1))
}

// computeLinkMemory is computeLinkShare within the limits of a machine.
func computeLinkMemory(cluster *config.Cluster, site core.SiteID, machineMemory int64) int64 {
	return max(min(computeLinkShare(cluster, site), machineMemory/linkMemoryDivisor), minLinkMemory)
}

// minStripeWindow covers the time that a save spends at disks and processors instead of on a link.
const minStripeWindow = 4 * core.MaxChunkSize

// computeStripeWindow returns the bytes of the saves that one volume lets their writers send at once. It is no more
// than fills the links, so that an overload queues at the writers, where it costs nothing and can be overtaken.
func computeStripeWindow(cluster *config.Cluster, site core.SiteID, linkMemory int64) int {
	return int(min(computeLinkShare(cluster, site), 2*linkMemory)) + minStripeWindow
}
