package peers

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

// SortByCost sorts elements stably by ascending cost. It calls getCost once for
// each element, so the cost may depend on state that changes concurrently.
func SortByCost[Element any, Cost cmp.Ordered](elements []Element, getCost func(Element) Cost) {
	type costedElement struct {
		element Element
		cost    Cost
	}
	costed := make([]costedElement, len(elements))
	for index, element := range elements {
		costed[index] = costedElement{element, getCost(element)}
	}
	slices.SortStableFunc(costed, func(a, b costedElement) int { return cmp.Compare(a.cost, b.cost) })
	for index := range elements {
		elements[index] = costed[index].element
	}
}

// MoveToEnd stably moves the peers that satisfy condition behind the others, and returns peers.
func MoveToEnd(peers []*Peer, condition func(*Peer) bool) []*Peer {
	SortByCost(peers, func(peer *Peer) int {
		if condition(peer) {
			return 1
		}
		return 0
	})
	return peers
}

// newRendezvousCost returns the function by which volumes are ranked for key. It is not safe for concurrent use.
func newRendezvousCost(volumes []*Peer, key []byte) func(*Peer) float64 {
	isWeighted := !slices.ContainsFunc(volumes, func(peer *Peer) bool { return peer.Node.Capacity == 0 })
	buffer := slices.Clone(key)
	return func(peer *Peer) float64 {
		buffer = append(buffer[:len(key)], peer.Node.Name...)
		cost := -math.Log(float64(xxhash.Sum64(buffer)) / math.MaxUint64)
		if isWeighted {
			cost /= float64(peer.Node.Capacity)
		}
		return cost
	}
}

// SelectHolders returns the first core.SiteCopyCount of candidates, on different machines, in the
// rendezvous order of key. volumes is the whole Directory.List. Unlike Rank, it takes linear time.
func SelectHolders(volumes, candidates []*Peer, key []byte) (holders []*Peer) {
	getCost := newRendezvousCost(volumes, key)
	for range core.SiteCopyCount {
		var best *Peer
		var bestCost float64
		for _, peer := range candidates {
			sharesMachine := func(holder *Peer) bool { return holder.Node.Machine == peer.Node.Machine }
			if cost := getCost(peer); (best == nil || cost < bestCost) && !slices.ContainsFunc(holders, sharesMachine) {
				best, bestCost = peer, cost
			}
		}
		if best != nil {
			holders = append(holders, best)
		}
	}
	return holders
}
