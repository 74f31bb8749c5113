// Package wan moves chunk bytes between a volume and the other sites or the bucket. It monitors each link, chooses routes,
// keeps connections open, and obtains the bandwidth of every piece from the link's coordinator. A transfer inside the site takes
// the same calls, and is not paced.
//
// It has no disk and no cache, and serves no request for a chunk. Its only call to the volume is the admitBucket of NewNetwork.
package wan

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	minPoolSize = peers.MinPoolSize
	maxPoolSize = 128
	// From manyPairCount pairs of volumes on, one connection for each is enough to start with.
	manyPairCount = 36
)

// Network is a volume's view of the other volumes, the bucket and the links to them.
type Network struct {
	*peers.Directory
	endpoint        *transport.Endpoint
	node            config.Node
	Self            *peers.Peer // Stands for this volume in local work. It is always healthy, and has no connections.
	SiteClient      *volumeclient.Client
	Bucket          *s3.Bucket // Nil if none was configured at the start, like the next two.
	urgentBucket    *s3.Bucket // Has its own connections, so probes and records never wait behind chunks.
	bucketMonitor   *peers.Monitor
	bucketReadCheck readCheck
	admitBucket     func(context.Context) error
	links           [core.LocationBucket + 1][2]Link // By location and direction.
	siteState       atomic.Pointer[pb.SiteState]     // Nil until a meta node has answered.
}

// NewNetwork returns the network of node. admitBucket must succeed before a chunk or a record is uploaded to the bucket.
func NewNetwork(endpoint *transport.Endpoint, node config.Node, admitBucket func(context.Context) error) (*Network, error) {
	n := &Network{endpoint: endpoint, node: node, admitBucket: admitBucket, SiteClient: volumeclient.New(endpoint, node.Site)}
	n.Self = &peers.Peer{Node: node, Monitor: peers.NewMonitor("volume "+node.Name, 0, func(context.Context) error { return nil })}
	n.Directory = n.SiteClient.GetDirectory()
	for location := range n.links {
		getBandwidth := func() float64 { return n.GetBandwidth(core.Location(location)) }
		for direction := range n.links[location] {
			n.links[location][direction].pacer = pacer.New(getBandwidth)
		}
	}
	if endpoint.Config().Bucket == nil {
		return n, nil
	}
	var err error
	n.Bucket, err = s3.OpenBucket(endpoint)
	if err != nil {
		return nil, err
	}
	n.urgentBucket, err = s3.OpenBucket(endpoint)
	if err != nil {
		return nil, err
	}
	roundTrip := endpoint.Config().GetLink(node.Site.Location(), core.LocationBucket).RoundTrip
	n.bucketMonitor = peers.NewMonitor("the bucket", time.Duration(roundTrip), n.probeBucket)
	return n, nil
}

// probeBucket has requests try the other locations too while the bucket's downloads are slow.
func (n *Network) probeBucket(ctx context.Context) error {
	err := n.urgentBucket.Probe(ctx)
	if err == nil && n.Bucket.HasSlowDownloads() {
		return peers.ErrDegraded
	}
	return err
}

// CloseConnections closes the connections to the volumes and to the bucket.
func (n *Network) CloseConnections() {
	n.SiteClient.Close()
	if n.Bucket != nil {
		n.Bucket.Close()
		n.urgentBucket.Close()
	}
}

// DescribeBucketProblem returns why the latest requests to the bucket failed, or "".
func (n *Network) DescribeBucketProblem() string {
	if n.Bucket == nil {
		return ""
	}
	if err := cmp.Or(n.Bucket.GetProblem(), n.urgentBucket.GetProblem()); err != nil {
		return strings.ToValidUTF8(err.Error(), "?")
	}
	return ""
}

// SetSiteState applies the latest answer of the meta nodes.
func (n *Network) SetSiteState(state *pb.SiteState) {
	n.SetNodeStates(state.GetNodeStates())
	n.siteState.Store(state)
}

// GetSiteState returns nil until a meta node has answered.
func (n *Network) GetSiteState() *pb.SiteState { return n.siteState.Load() }

// IsSelf reports whether peer is this volume.
func (n *Network) IsSelf(peer *peers.Peer) bool { return peer.Node.Name == n.node.Name }

// GetRemoteLocations returns the bucket and the other configured sites that are not retired.
func (n *Network) GetRemoteLocations() core.LocationSet {
	locations := n.endpoint.Config().GetLocations().Without(n.node.Site.Location())
	if n.Bucket == nil {
		locations = locations.Without(core.LocationBucket)
	}
	for _, site := range n.siteState.Load().GetSites() {
		if site.GetRetired() {
			locations = locations.Without(core.Location(site.GetId()))
		}
	}
	return locations
}

// GetSaveLocations is GetRemoteLocations without the sites that `site add` has not yet admitted.
func (n *Network) GetSaveLocations() core.LocationSet {
	locations := n.GetRemoteLocations()
	for _, site := range n.endpoint.Config().Sites {
		isSite := func(member *pb.SiteInfo) bool { return core.SiteID(member.GetId()) == site.ID }
		if members := n.siteState.Load().GetSites(); (site.Joined || len(members) > 0) && !slices.ContainsFunc(members, isSite) {
			locations = locations.Without(site.ID.Location())
		}
	}
	return locations
}

// GetForeignTransitSites returns the transit sites of other sites.
func (n *Network) GetForeignTransitSites() (sites core.LocationSet) {
	for _, site := range n.endpoint.Config().Sites {
		if site.TransitFor != "" && site.TransitFor != n.endpoint.Config().GetLocationName(n.node.Site.Location()) {
			sites = sites.With(site.ID.Location())
		}
	}
	return sites
}

// CountVolumes returns the number of volumes that share the work of site. It is at least 1.
func (n *Network) CountVolumes(site core.SiteID) int { return max(len(n.List(site)), 1) }

// warmPools opens this volume's share of twice the connections that fill the link to site.
// More would each carry too little to open their windows or to recover quickly from a loss.
func (n *Network) warmPools(ctx context.Context, site core.SiteID) {
	volumes := n.List(site)
	pairCount := len(volumes) * n.CountVolumes(n.node.Site)
	initialSize := minPoolSize
	if pairCount >= manyPairCount {
		initialSize = 1
	}
	bandwidthDelayProduct := n.GetBandwidth(site.Location()) * n.getWANRoundTrip(site).Seconds()
	for _, peer := range volumes {
		pairWindow := 2 * int(bandwidthDelayProduct) / pairCount
		poolSize := min(max(pairWindow/peers.ConnectionWindow, initialSize), maxPoolSize)
		// The first probe includes the handshakes, so its round trip would oversize the pool.
		if !peer.HasRoundTripSamples() {
			poolSize = initialSize
		}
		if !n.IsSelf(peer) {
			if err := peer.Bulk.Warm(poolSize); err != nil {
				slog.Warn("cannot create a bulk connection", "volume", peer.Node.Name, "error", err)
			}
			n.primePool(ctx, peer, pairWindow/poolSize)
		}
	}
}

// ListMonitors returns the monitor of the bucket, or those of the volumes of a site.
func (n *Network) ListMonitors(location core.Location) []*peers.Monitor {
	if location == core.LocationBucket {
		return []*peers.Monitor{n.bucketMonitor}
	}
	var monitors []*peers.Monitor
	for _, peer := range n.List(core.SiteID(location)) {
		monitors = append(monitors, peer.Monitor)
	}
	return monitors
}

// IsReachable reports whether anything at location answers over the direct link.
func (n *Network) IsReachable(location core.Location) bool {
	return slices.ContainsFunc(n.ListMonitors(location), func(monitor *peers.Monitor) bool { return !monitor.IsSilent() })
}

// GetReachableLocations returns the remote locations for which IsReachable holds.
func (n *Network) GetReachableLocations() (reachable core.LocationSet) {
	for location := range n.GetRemoteLocations().All() {
		if n.IsReachable(location) {
			reachable = reachable.With(location)
		}
	}
	return reachable
}

// GetRoundTrip returns the shortest known round trip to location, or zero.
func (n *Network) GetRoundTrip(location core.Location) time.Duration {
	return n.findShortestRoundTrip(location, (*peers.Monitor).GetRoundTrip)
}

// getWANRoundTrip returns the lowest recent round trip to site, or zero for this site. The current
// one rises with the load, to which the handshakes and the priming of a larger pool would add.
func (n *Network) getWANRoundTrip(site core.SiteID) time.Duration {
	if site == n.node.Site {
		return 0
	}
	return n.findShortestRoundTrip(site.Location(), (*peers.Monitor).GetMinRoundTrip)
}

func (n *Network) findShortestRoundTrip(location core.Location, getRoundTrip func(*peers.Monitor) time.Duration) (shortest time.Duration) {
	for _, monitor := range n.ListMonitors(location) {
		if roundTrip := getRoundTrip(monitor); roundTrip > 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}

// IsUnavailable reports whether peer is draining, removed or lost, and so is the holder of no chunk.
func (n *Network) IsUnavailable(peer *peers.Peer) bool {
	return n.IsInactive(peer) || n.IsLost(peer)
}

// IsLost reports whether peer has been silent for longer than a reboot, so that its copies are replaced.
func (n *Network) IsLost(peer *peers.Peer) bool {
	return peer.IsSilentFor(time.Duration(n.endpoint.Config().RepairDelay))
}

// GetOutageDuration returns how long nothing at any of locations has answered.
func (n *Network) GetOutageDuration(locations core.LocationSet) time.Duration {
	var durations []time.Duration
	for location := range locations.All() {
		for _, monitor := range n.ListMonitors(location) {
			durations = append(durations, monitor.GetOutageDuration())
		}
	}
	if len(durations) == 0 {
		return 0
	}
	return slices.Min(durations)
}

// IsCutOff reports whether a volume of another location is down, and no volume of this site reaches any. A lagging one may not know yet.
func (n *Network) IsCutOff() (hasOutage bool) {
	for location := range n.GetRemoteLocations().All() {
		if n.IsReachable(location) {
			return false
		}
		hasOutage = hasOutage || slices.ContainsFunc(n.ListMonitors(location), (*peers.Monitor).IsDown)
	}
	return hasOutage && !slices.ContainsFunc(n.List(n.node.Site), func(peer *peers.Peer) bool {
		return !peer.IsSilent() && !peer.IsLagging() && peer.GetStatus().GetReachableLocations() != 0
	})
}
