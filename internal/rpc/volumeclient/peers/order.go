package peers

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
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
	isWeighted, buffer := hasCapacities(volumes), slices.Clone(key)
	return func(peer *Peer) float64 {
		buffer = append(buffer[:len(key)], peer.Node.Name...)
		return -math.Log(float64(xxhash.Sum64(buffer))/math.MaxUint64) / getWeight(peer, isWeighted)
	}
}

func hasCapacities(volumes []*Peer) bool {
	return !slices.ContainsFunc(volumes, func(peer *Peer) bool { return peer.Node.Capacity == 0 })
}

func getWeight(peer *Peer, isWeighted bool) float64 {
	if isWeighted {
		return float64(peer.Node.Capacity)
	}
	return 1
}
