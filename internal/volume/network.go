package volume

import (
	"cmp"
	"context"
	"iter"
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
	heartbeatInterval = time.Second
	minPoolSize       = peers.MinPoolSize
	maxPoolSize       = 128
	// From manyPairCount pairs of volumes on, one connection for each is enough to start with.
	manyPairCount = 36
)

// network is a volume's view of the other volumes, the bucket and the links to them.
type network struct {
	*peers.Directory
	endpoint        *transport.Endpoint
	node            config.Node
	self            *peers.Peer // Stands for this volume in local work. It is always healthy, and has no connections.
	siteClient      *volumeclient.Client
	bucket          *s3.Bucket // Nil if none was configured at the start, like the next two.
	urgentBucket    *s3.Bucket // Has its own connections, so probes and records never wait behind chunks.
	bucketMonitor   *peers.Monitor
	bucketReadCheck readCheck
	admitBucket     func(context.Context) error // Must succeed before a chunk or a record is uploaded.
	links           [core.LocationBucket + 1]link
	siteState       atomic.Pointer[pb.SiteState] // Nil until a meta node has answered.
}

func newNetwork(endpoint *transport.Endpoint, node config.Node) (*network, error) {
	n := &network{endpoint: endpoint, node: node, siteClient: volumeclient.New(endpoint, node.Site)}
	n.self = &peers.Peer{Node: node, Monitor: peers.NewMonitor("volume "+node.Name, 0, func(context.Context) error { return nil })}
	n.Directory = n.siteClient.GetDirectory()
	for location := range n.links {
		getBandwidth := func() float64 { return n.getBandwidth(core.Location(location)) }
		for direction := range n.links[location] {
			n.links[location][direction].pacer = pacer.New(getBandwidth)
		}
	}
	if endpoint.Config().Bucket == nil {
		return n, nil
	}
	var err error
	n.bucket, err = s3.OpenBucket(endpoint)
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
func (n *network) probeBucket(ctx context.Context) error {
	err := n.urgentBucket.Probe(ctx)
	if err == nil && n.bucket.HasSlowDownloads() {
		return peers.ErrDegraded
	}
	return err
}

func (n *network) closeConnections() {
	n.siteClient.Close()
	if n.bucket != nil {
		n.bucket.Close()
		n.urgentBucket.Close()
	}
}

// describeBucketProblem returns why the latest requests to the bucket failed, or "".
func (n *network) describeBucketProblem() string {
	if n.bucket == nil {
		return ""
	}
	if err := cmp.Or(n.bucket.GetProblem(), n.urgentBucket.GetProblem()); err != nil {
		return strings.ToValidUTF8(err.Error(), "?")
	}
	return ""
}

func (n *network) setSiteState(state *pb.SiteState) {
	n.SetNodeStates(state.GetNodeStates())
	n.siteState.Store(state)
}

func (n *network) isSelf(peer *peers.Peer) bool { return peer.Node.Name == n.node.Name }

// getRemoteLocations returns the bucket and the other configured sites that are not retired.
func (n *network) getRemoteLocations() core.LocationSet {
	locations := n.endpoint.Config().GetLocations().Without(n.node.Site.Location())
	if n.bucket == nil {
		locations = locations.Without(core.LocationBucket)
	}
	for _, site := range n.siteState.Load().GetSites() {
		if site.GetRetired() {
			locations = locations.Without(core.Location(site.GetId()))
		}
	}
	return locations
}

// getSaveLocations is getRemoteLocations without the sites that `site add` has not yet admitted.
func (n *network) getSaveLocations() core.LocationSet {
	locations := n.getRemoteLocations()
	for _, site := range n.endpoint.Config().Sites {
		isSite := func(member *pb.SiteInfo) bool { return core.SiteID(member.GetId()) == site.ID }
		if members := n.siteState.Load().GetSites(); (site.Joined || len(members) > 0) && !slices.ContainsFunc(members, isSite) {
			locations = locations.Without(site.ID.Location())
		}
	}
	return locations
}

// getForeignTransitSites returns the transit sites of other sites.
func (n *network) getForeignTransitSites() (sites core.LocationSet) {
	for _, site := range n.endpoint.Config().Sites {
		if site.TransitFor != "" && site.TransitFor != n.endpoint.Config().GetLocationName(n.node.Site.Location()) {
			sites = sites.With(site.ID.Location())
		}
	}
	return sites
}

// countVolumes returns the number of volumes that share the work of site. It is at least 1.
func (n *network) countVolumes(site core.SiteID) int { return max(len(n.List(site)), 1) }

// warmPools opens this volume's share of twice the connections that fill the link to site.
// More would each carry too little to open their windows or to recover quickly from a loss.
func (n *network) warmPools(ctx context.Context, site core.SiteID) {
	volumes := n.List(site)
	pairCount := len(volumes) * n.countVolumes(n.node.Site)
	initialSize := minPoolSize
	if pairCount >= manyPairCount {
		initialSize = 1
	}
	bandwidthDelayProduct := n.getBandwidth(site.Location()) * n.getWANRoundTrip(site).Seconds()
	for _, peer := range volumes {
		pairWindow := 2 * int(bandwidthDelayProduct) / pairCount
		poolSize := min(max(pairWindow/peers.ConnectionWindow, initialSize), maxPoolSize)
		// The first probe includes the handshakes, so its round trip would oversize the pool.
		if !peer.HasRoundTripSamples() {
			poolSize = initialSize
		}
		if !n.isSelf(peer) {
			if err := peer.Bulk.Warm(poolSize); err != nil {
				slog.Warn("cannot create a bulk connection", "volume", peer.Node.Name, "error", err)
			}
			n.primePool(ctx, peer, pairWindow/poolSize)
		}
	}
}

func (n *network) listMonitors(location core.Location) []*peers.Monitor {
	if location == core.LocationBucket {
		return []*peers.Monitor{n.bucketMonitor}
	}
	var monitors []*peers.Monitor
	for _, peer := range n.List(core.SiteID(location)) {
		monitors = append(monitors, peer.Monitor)
	}
	return monitors
}

// isReachable reports whether anything at location answers over the direct link.
func (n *network) isReachable(location core.Location) bool {
	return slices.ContainsFunc(n.listMonitors(location), func(monitor *peers.Monitor) bool { return !monitor.IsSilent() })
}

func (n *network) getReachableLocations() (reachable core.LocationSet) {
	for location := range n.getRemoteLocations().All() {
		if n.isReachable(location) {
			reachable = reachable.With(location)
		}
	}
	return reachable
}

// getRoundTrip returns the shortest known round trip to location, or zero.
func (n *network) getRoundTrip(location core.Location) time.Duration {
	return n.findShortestRoundTrip(location, (*peers.Monitor).GetRoundTrip)
}

// getWANRoundTrip returns the lowest recent round trip to site, or zero for this site. The current
// one rises with the load, to which the handshakes and the priming of a larger pool would add.
func (n *network) getWANRoundTrip(site core.SiteID) time.Duration {
	if site == n.node.Site {
		return 0
	}
	return n.findShortestRoundTrip(site.Location(), (*peers.Monitor).GetMinRoundTrip)
}

func (n *network) findShortestRoundTrip(location core.Location, getRoundTrip func(*peers.Monitor) time.Duration) (shortest time.Duration) {
	for _, monitor := range n.listMonitors(location) {
		if roundTrip := getRoundTrip(monitor); roundTrip > 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}

// route is one way to send a request to a remote location.
type route struct {
	location core.Location
	peer     *peers.Peer // The volume to call; nil for direct access to the bucket.
	scope    pb.VolumeScope
}

// getFirstHop returns the far end of the link that r starts with. It is this site for a local relay.
func (r route) getFirstHop() core.Location {
	if r.peer == nil {
		return r.location
	}
	return r.peer.Node.Site.Location()
}

// listDirectRoutes yields the best volume of each location, then the second best
// of each, and so on: a silent volume may mean that its whole site is cut off.
func (n *network) listDirectRoutes(locations []core.Location, key []byte) iter.Seq[route] {
	return func(yield func(route) bool) {
		rankings := make([][]*peers.Peer, len(locations))
		for rank, hasMore := 0, true; hasMore; rank++ {
			hasMore = false
			for index, location := range locations {
				if rank == 0 && location.IsSite() {
					rankings[index] = peers.AvoidLagging(n.RankByHealth(core.SiteID(location), key))
				} else if rank == 0 {
					rankings[index] = []*peers.Peer{nil}
				}
				if rank < len(rankings[index]) && !yield(route{location, rankings[index][rank], scopeSite}) {
					return
				}
				hasMore = hasMore || rank+1 < len(rankings[index])
			}
		}
	}
}

// listRelayRoutes returns a route through each site in allowed, this one included,
// that reports a working link to location, nearest first.
func (n *network) listRelayRoutes(location core.Location, key []byte, allowed core.LocationSet) []route {
	var routes []route
	sites := n.getRemoteLocations().With(n.node.Site.Location()).Without(location).Without(core.LocationBucket)
	for site := range (sites & allowed).All() {
		volumes := n.Rank(core.SiteID(site), key)
		index := slices.IndexFunc(volumes, func(peer *peers.Peer) bool { return !n.isSelf(peer) && canRelay(peer, location) })
		if index >= 0 {
			routes = append(routes, route{location, volumes[index], scopeRelay})
		}
	}
	peers.SortByCost(routes, func(r route) time.Duration { return r.peer.GetRoundTrip() })
	return routes
}

func canRelay(peer *peers.Peer, location core.Location) bool {
	return !peer.IsSilent() && core.LocationSet(peer.GetStatus().GetReachableLocations()).Contains(location)
}

// listRoutes yields the direct routes, and then the relays.
func (n *network) listRoutes(locations []core.Location, key []byte, allowed core.LocationSet) iter.Seq[route] {
	return func(yield func(route) bool) {
		for r := range n.listDirectRoutes(locations, key) {
			if !yield(r) {
				return
			}
		}
		for _, location := range locations {
			for _, r := range n.listRelayRoutes(location, key, allowed) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// hedgeRoutes returns the result of call on the first route that succeeds.
func hedgeRoutes[Result any](ctx context.Context, n *network, routes iter.Seq[route], call func(context.Context, route) (Result, error)) (Result, error) {
	return peers.Hedge(ctx, func(yield func(peers.Attempt[Result]) bool) {
		for r := range routes {
			attempt := peers.Attempt[Result]{Monitor: n.bucketMonitor, Run: func(ctx context.Context) (result Result, err error) {
				if r.scope == scopeRelay && (n.isReachable(r.location) || !canRelay(r.peer, r.location)) {
					return result, core.Errorf(core.KindChunkMissing, "a relay through volume %s would not help", r.peer.Node.Name)
				}
				return call(ctx, r)
			}}
			if r.peer != nil {
				attempt.Monitor = r.peer.Monitor
			}
			if !yield(attempt) {
				return
			}
		}
	})
}

// callUnlessDown returns the error of call, or KindUnreachable once the far end of r is down.
func (n *network) callUnlessDown(ctx context.Context, r route, call func(context.Context) error) error {
	_, err := hedgeRoutes(ctx, n, slices.Values([]route{r}), func(ctx context.Context, _ route) (struct{}, error) { return struct{}{}, call(ctx) })
	return err
}
