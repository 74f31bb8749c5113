package placement

import (
	"cmp"
	"context"
	"sync"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// peerClients are the clients of other sites' meta nodes, created on first use.
type peerClients struct {
	mutex        sync.Mutex
	clientBySite map[core.SiteID]*metaclient.Client
}

func (p *peerClients) getClient(endpoint *transport.Endpoint, site core.SiteID) *metaclient.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clientBySite[site] == nil {
		p.clientBySite[site] = metaclient.New(endpoint, site, metaclient.Options{})
	}
	return p.clientBySite[site]
}

func (p *peerClients) closeClients() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clientBySite {
		client.Close()
	}
}

// isOtherSite reports whether a request with the given site field must be passed on.
func (r *reconciler) isOtherSite(site uint32) bool { return site != 0 && core.SiteID(site) != r.site }

// getPeer returns the client for a request that names another site: that site's or, around a dead
// link, that of the site which relays its stream. A request that is being relayed takes no second relay.
func (r *reconciler) getPeer(ctx context.Context, site core.Location) (Client, error) {
	if !site.IsSite() || !r.getTopology().reachable.Contains(site) {
		return Client{}, core.Errorf(core.KindUnreachable, "site %s is unreachable", r.options.Endpoint.Config().GetLocationName(site))
	}
	nextHop := uint32(site)
	for _, peer := range r.options.GetPeerStatus() {
		if peer.GetSite() == uint32(site) && transport.GetPeerIdentity(ctx).Role != config.RoleMeta {
			nextHop = cmp.Or(peer.GetRelaySite(), nextHop)
		}
	}
	return NewClient(r.peers.getClient(r.options.Endpoint, core.SiteID(nextHop))), nil
}
