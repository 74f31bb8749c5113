package wan

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	scopeRelay = pb.VolumeScope_VOLUME_SCOPE_RELAY
	scopeSite  = pb.VolumeScope_VOLUME_SCOPE_SITE
	scopeNode  = pb.VolumeScope_VOLUME_SCOPE_NODE
)

// Route is one way to send a request to a remote location.
type Route struct {
	Location core.Location
	Peer     *peers.Peer // The volume to call; nil for direct access to the bucket.
	Scope    pb.VolumeScope
}

// getFirstHop returns the far end of the link that r starts with. It is this site for a local relay.
func (r Route) getFirstHop() core.Location {
	if r.Peer == nil {
		return r.Location
	}
	return r.Peer.Node.Site.Location()
}

// ListDirectRoutes yields the best volume of each location, then the second best
// of each, and so on: a silent volume may mean that its whole site is cut off.
func (n *Network) ListDirectRoutes(locations []core.Location, key []byte) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		rankings := make([][]*peers.Peer, len(locations))
		for rank, hasMore := 0, true; hasMore; rank++ {
			hasMore = false
			for index, location := range locations {
				if rank == 0 && location.IsSite() {
					rankings[index] = peers.AvoidLagging(n.RankByHealth(core.SiteID(location), key))
				} else if rank == 0 {
					rankings[index] = []*peers.Peer{nil}
				}
				if rank < len(rankings[index]) && !yield(Route{location, rankings[index][rank], scopeSite}) {
					return
				}
				hasMore = hasMore || rank+1 < len(rankings[index])
			}
		}
	}
}

// listRelayRoutes returns a route through each site in allowed, this one included,
// that reports a working link to location, nearest first.
func (n *Network) listRelayRoutes(location core.Location, key []byte, allowed core.LocationSet) []Route {
	var routes []Route
	sites := n.GetRemoteLocations().With(n.node.Site.Location()).Without(location).Without(core.LocationBucket)
	for site := range (sites & allowed).All() {
		volumes := n.Rank(core.SiteID(site), key)
		index := slices.IndexFunc(volumes, func(peer *peers.Peer) bool { return !n.IsSelf(peer) && canRelay(peer, location) })
		if index >= 0 {
			routes = append(routes, Route{location, volumes[index], scopeRelay})
		}
	}
	peers.SortByCost(routes, func(r Route) time.Duration { return r.Peer.GetRoundTrip() })
	return routes
}

func canRelay(peer *peers.Peer, location core.Location) bool {
	return !peer.IsSilent() && core.LocationSet(peer.GetStatus().GetReachableLocations()).Contains(location)
}

// ListRoutes yields the direct routes, and then the relays.
func (n *Network) ListRoutes(locations []core.Location, key []byte, allowed core.LocationSet) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for r := range n.ListDirectRoutes(locations, key) {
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

// HedgeRoutes returns the result of call on the first route that succeeds.
func HedgeRoutes[Result any](ctx context.Context, n *Network, routes iter.Seq[Route], call func(context.Context, Route) (Result, error)) (Result, error) {
	return peers.Hedge(ctx, func(yield func(peers.Attempt[Result]) bool) {
		for r := range routes {
			attempt := peers.Attempt[Result]{Monitor: n.bucketMonitor, Run: func(ctx context.Context) (result Result, err error) {
				if r.Scope == scopeRelay && (n.IsReachable(r.Location) || !canRelay(r.Peer, r.Location)) {
					return result, core.Errorf(core.KindChunkMissing, "a relay through volume %s would not help", r.Peer.Node.Name)
				}
				return call(ctx, r)
			}}
			if r.Peer != nil {
				attempt.Monitor = r.Peer.Monitor
			}
			if !yield(attempt) {
				return
			}
		}
	})
}

// CallUnlessDown returns the error of call, or KindUnreachable once the far end of r is down.
func (n *Network) CallUnlessDown(ctx context.Context, r Route, call func(context.Context) error) error {
	_, err := HedgeRoutes(ctx, n, slices.Values([]Route{r}), func(ctx context.Context, _ Route) (struct{}, error) { return struct{}{}, call(ctx) })
	return err
}
