package history

import (
	"cmp"
	"maps"
	"slices"
)

// orderEdge is two observations of different versions, of which the first is older.
type orderEdge struct{ older, newer *Operation }

// checkVersionOrder checks that one order of a register's versions explains what every
// site saw. Unlike the lower bounds, this also covers writes that were concurrent.
func (c *checker) checkVersionOrder(observationsBySite map[string][]*Operation) {
	edges := map[Version][]orderEdge{}
	var versions []Version
	for _, site := range slices.Sorted(maps.Keys(observationsBySite)) {
		for _, edge := range c.listOrderEdges(selectOperations(observationsBySite[site], c.isBinding)) {
			edges[edge.older.Version] = append(edges[edge.older.Version], edge)
			versions = append(versions, edge.older.Version)
		}
	}
	isOnPath := map[Version]bool{} // False for a version whose successors have all been visited.
	var findCycle func(Version) bool
	findCycle = func(version Version) bool {
		if _, isVisited := isOnPath[version]; isVisited {
			return false
		}
		isOnPath[version] = true
		for _, edge := range edges[version] {
			if isOnPath[edge.newer.Version] {
				c.report.addViolation(PromiseConvergent, edge.newer, "follows %v, but other operations show the opposite order", edge.older)
				return true
			}
			if findCycle(edge.newer.Version) {
				return true
			}
		}
		isOnPath[version] = false
		return false
	}
	_ = slices.ContainsFunc(versions, findCycle)
}

// listOrderEdges links each observation of one site to the last to start of those that ended before it.
func (c *checker) listOrderEdges(observations []*Operation) []orderEdge {
	byEnd := slices.SortedFunc(slices.Values(observations), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	var edges []orderEdge
	var latest *Operation
	for _, observation := range observations {
		for ; len(byEnd) > 0 && c.isBefore(byEnd[0].End, observation.Start); byEnd = byEnd[1:] {
			if latest == nil || byEnd[0].Start > latest.Start {
				latest = byEnd[0]
			}
		}
		if latest != nil && latest.Version != observation.Version {
			edges = append(edges, orderEdge{latest, observation})
		}
	}
	return edges
}
