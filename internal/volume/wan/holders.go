package wan

import (
	"iter"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// GuessRemoteLayout returns the layout that location gives to chunk, or the zero Layout.
func (n *Network) GuessRemoteLayout(location core.Location, chunk *pb.Chunk) stripe.Layout {
	if !location.IsSite() || chunk.GetLength() < stripe.MinChunkLength || !n.UsesGroups() || !n.endpoint.Config().UsesErasureCoding() {
		return stripe.Layout{}
	}
	return stripe.ChooseLayout(len(peers.SelectMachines(n.List(core.SiteID(location)))))
}

// findRemoteHolder returns the volume of location that should have the first block of r. It returns nil if that
// volume lags or is suspected: another one then restores the block inside its site, without a further round trip.
func (n *Network) findRemoteHolder(location core.Location, r Range) *peers.Peer {
	layout := n.GuessRemoteLayout(location, r.Chunk)
	if !layout.IsCoded() {
		return nil
	}
	fragment, _ := layout.LocateBlock(int(r.Chunk.GetLength()), r.Offset)
	holder := n.NewSitePlacer(core.SiteID(location), n.IsInactive).SelectHolders(r.Chunk.GetId(), layout)[fragment.Index]
	if holder == nil || holder.GetCondition() != peers.ConditionGood {
		return nil
	}
	return holder
}

// PreferHolders swaps the first direct route to each site with the one to the holder of the first block of piece.
func (n *Network) PreferHolders(routes iter.Seq[Route], piece Range) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		var seen core.LocationSet
		replacements := map[*peers.Peer]*peers.Peer{}
		for r := range routes {
			if r.Scope == scopeSite && !seen.Contains(r.Location) {
				seen = seen.With(r.Location)
				if holder := n.findRemoteHolder(r.Location, piece); holder != nil {
					replacements[r.Peer], replacements[holder] = holder, r.Peer
				}
			}
			if replacement := replacements[r.Peer]; replacement != nil && r.Scope == scopeSite {
				r.Peer = replacement
			}
			if !yield(r) {
				return
			}
		}
	}
}
