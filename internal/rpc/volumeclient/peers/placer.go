package peers

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

// Placer selects the volumes for the copies of a chunk, from one view of a site. It is immutable.
type Placer struct {
	configured []*Peer // Includes removed volumes, so that a removal moves only that volume's fragments.
	volumes    []*Peer
	candidates []*Peer
	usesGroups bool
}

// NewPlacer is NewSitePlacer for the directory's own site.
func (d *Directory) NewPlacer(isExcluded func(*Peer) bool) Placer {
	return d.NewSitePlacer(d.site, isExcluded)
}

// NewSitePlacer returns a Placer that never selects a volume for which isExcluded holds now.
func (d *Directory) NewSitePlacer(site core.SiteID, isExcluded func(*Peer) bool) Placer {
	volumes := d.List(site)
	return Placer{d.loadPeers(site), volumes, slices.DeleteFunc(slices.Clone(volumes), isExcluded), d.UsesGroups()}
}

// WithoutGroups returns a Placer that selects as releases before cluster version 5 did, by a chunk's whole ID.
func (p Placer) WithoutGroups() Placer {
	p.usesGroups = false
	return p
}

// GetLayout returns the layout of the stripes of the directory's own site. Neither an outage nor a drain changes it.
func (d *Directory) GetLayout() stripe.Layout {
	return stripe.ChooseLayout(len(SelectMachines(d.List(d.site))))
}

// SelectMachines returns the first of volumes on each machine.
func SelectMachines(volumes []*Peer) []*Peer {
	isSelected := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(volumes), func(peer *Peer) bool {
		isDuplicate := isSelected[peer.Node.Machine]
		isSelected[peer.Node.Machine] = true
		return isDuplicate
	})
}

// Without returns a Placer that also excludes peer.
func (p Placer) Without(peer *Peer) Placer {
	p.candidates = slices.DeleteFunc(slices.Clone(p.candidates), func(candidate *Peer) bool { return candidate == peer })
	return p
}

// SelectHolders returns a volume for each index of layout, all on different machines, or nil where no machine is left.
//
// Each index of a stripe has its own rendezvous order, and that of index 0 is the one of Rank. Indexes first
// choose among all configured volumes. Only those whose choice is excluded choose again, among the
// unused machines, so the loss of a volume moves no other volume's fragment.
func (p Placer) SelectHolders(key []byte, layout stripe.Layout) []*Peer {
	key = getPlacementKey(key, p.usesGroups)
	holders := make([]*Peer, layout.GetWidth())
	if layout.IsCoded() {
		p.fillHolders(holders, p.configured, key, layout)
	}
	for index, holder := range holders {
		if !slices.Contains(p.candidates, holder) {
			holders[index] = nil
		}
	}
	p.fillHolders(holders, p.candidates, key, layout)
	return holders
}

// fillHolders gives each nil element of holders the cheapest of volumes whose machine has no holder.
func (p Placer) fillHolders(holders, volumes []*Peer, key []byte, layout stripe.Layout) {
	if !slices.Contains(holders, nil) {
		return
	}
	isWeighted, hashes, buffer := hasCapacities(p.volumes), make([]uint64, len(volumes)), slices.Clone(key)
	for position, peer := range volumes {
		buffer = append(buffer[:len(key)], peer.Node.Name...)
		hashes[position] = xxhash.Sum64(buffer)
	}
	for index := range holders {
		if holders[index] != nil {
			continue
		}
		var best *Peer
		bestCost, salt := math.Inf(1), layout.GetFragment(index).Index
		for position, peer := range volumes {
			draw, weight := float64(deriveHash(hashes[position], salt))/math.MaxUint64, getWeight(peer, isWeighted)
			if 1-draw > bestCost*weight { // A lower bound of the logarithm, which saves most of the time.
				continue
			}
			if cost := -math.Log(draw) / weight; (best == nil || cost < bestCost) && !slices.ContainsFunc(holders, peer.sharesMachine) {
				best, bestCost = peer, cost
			}
		}
		holders[index] = best
	}
}

// deriveHash returns hash for index 0, and otherwise the output at index of a SplitMix64 generator seeded with it.
func deriveHash(hash uint64, index uint8) uint64 {
	if index == 0 {
		return hash
	}
	hash += uint64(index) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
