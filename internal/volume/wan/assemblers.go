package wan

import (
	"context"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A few volumes at the far end of a link assemble its chunks, so that the connections to them are few and stay in use.
const (
	minAssemblerCount = 4
	// assemblerRate, in bytes per second, is what each is given of a full link.
	assemblerRate = 100e6
)

// listAssemblers returns the volumes of site to which this site's volumes forward fragments. Those agree on them as far as they agree on their conditions.
func (n *Network) listAssemblers(site core.SiteID) []*peers.Peer {
	volumes := slices.DeleteFunc(n.Rank(site, []byte{byte(n.node.Site)}), func(peer *peers.Peer) bool { return n.IsInactive(peer) || peer.IsSuspected() })
	if punctual := slices.DeleteFunc(slices.Clone(volumes), (*peers.Peer).IsLagging); 2*len(punctual) >= len(volumes) {
		volumes = punctual
	}
	return volumes[:min(n.CountAssemblers(site), len(volumes))]
}

// CountAssemblers returns how many volumes it takes to fill the link to site.
func (n *Network) CountAssemblers(site core.SiteID) int {
	return max(int(math.Ceil(n.GetBandwidth(site.Location())/assemblerRate)), minAssemblerCount)
}

// SelectAssembler returns the least loaded of listAssemblers, or nil. It prefers one that keeps a fragment of chunk, and so sends one less.
func (n *Network) SelectAssembler(site core.SiteID, chunk *pb.Chunk) *peers.Peer {
	assemblers := n.listAssemblers(site)
	if len(assemblers) == 0 {
		return nil
	}
	first, _ := stripe.ParseFragment(assemblers[0].GetStatus().GetStripeLayout()) // A wrong layout only makes the choice worse.
	holders := n.NewSitePlacer(site, n.IsInactive).SelectHolders(chunk.GetId(), first.Layout)
	peers.SortByCost(assemblers, func(peer *peers.Peer) int64 {
		if index := slices.Index(holders, peer); index >= 0 {
			return peer.AssemblyBytes.Load() + int64(index) // Ties go to different volumes for different chunks.
		}
		return peer.AssemblyBytes.Load() + core.MaxChunkSize
	})
	return assemblers[0]
}

// connectAssemblers spares the first fragments for site a handshake and, by sending padding, TCP's slow start.
func (n *Network) connectAssemblers(ctx context.Context, site core.SiteID) {
	if n.siteState.Load().GetClusterVersion() < core.ClusterVersion5 || !n.GetLayout().IsCoded() {
		return
	}
	for _, peer := range n.listAssemblers(site) {
		if !peer.HasRoundTripSamples() || !peer.Fragments.Connect() || !n.needsPriming(peer) {
			continue
		}
		go func() {
			if n.AcquirePieces(ctx, site.Location(), classRepair, core.ChunkID{}, volumeclient.PieceSize) == nil {
				// Without the padding, the first fragment is only slower.
				peer.Fragments.Send(ctx, &pb.FragmentHeader{}, core.Blocks{Data: padding[:volumeclient.PieceSize]}, func(fragmentstream.Step, error) {})
			}
		}()
	}
}
