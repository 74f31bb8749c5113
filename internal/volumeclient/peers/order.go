package peers

import (
	"cmp"
	"slices"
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
