package volume

import (
	"context"
	"iter"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

// A fetch requests each fragment of another site's stripe from its holder, so that the bytes do not cross that site's
// network first. Any volume serves any piece, so a wrong guess of the layout or the holder only costs that hop.

// minFetchedFragmentLength is the length from which a fragment is worth a call and a grant of its own.
const minFetchedFragmentLength = 256 << 10

// guessRemoteLayout returns the layout that location gives to the chunk of r, or the zero Layout.
func (n *network) guessRemoteLayout(location core.Location, r chunkRange) stripe.Layout {
	if !location.IsSite() || r.chunk.GetLength() < stripe.MinChunkLength || !n.UsesGroups() || !n.endpoint.Config().UsesErasureCoding() {
		return stripe.Layout{}
	}
	return stripe.ChooseLayout(len(peers.SelectMachines(n.List(core.SiteID(location)))))
}

// selectFetchLayout returns the layout at whose fragments a fetch of r is divided, or the zero Layout.
func (n *network) selectFetchLayout(r chunkRange) stripe.Layout {
	locations := r.getLocations() & n.getRemoteLocations()
	if r.viaPrimary || locations == 0 || r.getLocations().Contains(n.node.Site.Location()) || r.length <= core.BlockSize {
		return stripe.Layout{}
	}
	layout := n.guessRemoteLayout(n.sortByDelay(locations, 0, inbound)[0], r)
	if layout.GetFragmentLength(int(r.chunk.GetLength())) < minFetchedFragmentLength {
		return stripe.Layout{}
	}
	return layout
}

func (s *server) startFetches(ctx context.Context, r chunkRange) ([]*fetch, error) {
	r.sourceLayout = s.network.selectFetchLayout(r)
	return s.fetcher.startFetches(ctx, r)
}

// splitAtFragments is splitIntoPieces whose pieces each have blocks that start in one fragment of layout.
func (r chunkRange) splitAtFragments(blocks diskcache.BlockMask, pieceSize int, layout stripe.Layout) (pieces []chunkRange, byteCount int64) {
	for blocks != 0 {
		offset, maxLength := blocks.GetFirstOffset(), pieceSize
		_, runLength := layout.LocateBlock(int(r.chunk.GetLength()), offset)
		if layout.IsCoded() && runLength < pieceSize+minFetchedFragmentLength { // The remainder would be too short for a call.
			maxLength = min(runLength, maxPieceSize)
		}
		run := blocks & diskcache.NewBlockMask(offset, runLength)
		runPieces, runBytes := r.splitIntoPieces(run, maxLength)
		pieces, byteCount, blocks = append(pieces, runPieces...), byteCount+runBytes, blocks&^run
	}
	return pieces, byteCount
}

// findRemoteHolder returns the volume of location that should have the first block of r. It returns nil if that
// volume lags or is suspected: another one then restores the block inside its site, without a further round trip.
func (n *network) findRemoteHolder(location core.Location, r chunkRange) *peers.Peer {
	layout := n.guessRemoteLayout(location, r)
	if !layout.IsCoded() {
		return nil
	}
	fragment, _ := layout.LocateBlock(int(r.chunk.GetLength()), r.offset)
	holder := n.NewSitePlacer(core.SiteID(location), n.IsInactive).SelectHolders(r.chunk.GetId(), layout)[fragment.Index]
	if holder == nil || holder.GetCondition() != peers.ConditionGood {
		return nil
	}
	return holder
}

// preferHolders swaps the first direct route to each site with the one to the holder of the first block of piece.
func (n *network) preferHolders(routes iter.Seq[route], piece chunkRange) iter.Seq[route] {
	return func(yield func(route) bool) {
		var seen core.LocationSet
		replacements := map[*peers.Peer]*peers.Peer{}
		for r := range routes {
			if r.scope == scopeSite && !seen.Contains(r.location) {
				seen = seen.With(r.location)
				if holder := n.findRemoteHolder(r.location, piece); holder != nil {
					replacements[r.peer], replacements[holder] = holder, r.peer
				}
			}
			if replacement := replacements[r.peer]; replacement != nil && r.scope == scopeSite {
				r.peer = replacement
			}
			if !yield(r) {
				return
			}
		}
	}
}
