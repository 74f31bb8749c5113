package stripereader

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

// maxTriedSpareCount is how many spares are asked for a fragment. A volume's search finds it on the others.
const maxTriedSpareCount = 3

// Sources are the volumes that may have the fragments of a stripe.
type Sources struct {
	Layout  stripe.Layout
	Holders []*peers.Peer // By index; nil where there is none.
	// ListAlternates returns where else the fragment at an index may be, most likely first.
	ListAlternates func(index int) []*peers.Peer
}

// SelectSources returns the Sources of the chunk with chunkID at the own site of directory, without the volumes for which isExcluded holds.
func SelectSources(directory *peers.Directory, isExcluded func(*peers.Peer) bool, chunkID []byte, layout stripe.Layout) Sources {
	placer := directory.NewPlacer(isExcluded)
	group := placer.SelectGroup(chunkID, layout)
	return Sources{Layout: layout, Holders: slices.Clone(group.Holders), ListAlternates: func(index int) (alternates []*peers.Peer) {
		if directory.MayHaveUngroupedChunks() {
			alternates = placer.WithoutGroups().SelectHolders(chunkID, layout)[index:][:1]
		}
		if layout.IsCoded() {
			spares := slices.DeleteFunc(group.ListSpares(index), (*peers.Peer).IsLagging)
			alternates = append(alternates, spares[:min(len(spares), maxTriedSpareCount)]...)
		}
		return slices.DeleteFunc(alternates, func(peer *peers.Peer) bool { return peer == nil || peer == group.Holders[index] || peer.IsSuspected() })
	}}
}
