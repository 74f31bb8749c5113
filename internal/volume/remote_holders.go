package volume

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/wan"
)

// A fetch requests each fragment of another site's stripe from its holder, so that the bytes do not cross that site's
// network first. Any volume serves any piece, so a wrong guess of the layout or the holder only costs that hop.

// minFetchedFragmentLength is the length from which a fragment is worth a call and a grant of its own.
const minFetchedFragmentLength = 256 << 10

// selectFetchLayout returns the layout at whose fragments a fetch of r is divided, or the zero Layout.
func (s *server) selectFetchLayout(r chunkRange) stripe.Layout {
	locations := r.getLocations() & s.network.GetRemoteLocations()
	if r.viaPrimary || locations == 0 || r.getLocations().Contains(s.location) || r.length <= core.BlockSize {
		return stripe.Layout{}
	}
	layout := s.network.GuessRemoteLayout(s.network.SortByDelay(locations, 0, wan.Inbound)[0], r.chunk)
	if layout.GetFragmentLength(int(r.chunk.GetLength())) < minFetchedFragmentLength {
		return stripe.Layout{}
	}
	return layout
}

func (s *server) startFetches(ctx context.Context, r chunkRange) ([]*fetch, error) {
	r.sourceLayout = s.selectFetchLayout(r)
	return s.fetcher.startFetches(ctx, r)
}

// splitAtFragments is splitIntoPieces whose pieces each have blocks that start in one fragment of layout.
func (r chunkRange) splitAtFragments(blocks diskcache.BlockMask, pieceSize int, layout stripe.Layout) (pieces []chunkRange, byteCount int64) {
	for blocks != 0 {
		offset, maxLength := blocks.GetFirstOffset(), pieceSize
		_, runLength := layout.LocateBlock(int(r.chunk.GetLength()), offset)
		if layout.IsCoded() && runLength < pieceSize+minFetchedFragmentLength { // The remainder would be too short for a call.
			maxLength = min(runLength, wan.MaxPieceSize)
		}
		run := blocks & diskcache.NewBlockMask(offset, runLength)
		runPieces, runBytes := r.splitIntoPieces(run, maxLength)
		pieces, byteCount, blocks = append(pieces, runPieces...), byteCount+runBytes, blocks&^run
	}
	return pieces, byteCount
}
