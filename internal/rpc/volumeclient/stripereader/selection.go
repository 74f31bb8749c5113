package stripereader

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

// startReads starts the cheapest reads until the reliable ones suffice for the range, or no volume is left to ask.
func (g *gather) startReads() {
	for {
		parts, row := g.listGaps((*fragmentRead).isReliable)
		deficit := len(row) - int(g.Layout.ParityCount)
		if deficit <= 0 {
			return
		}
		// When all of a chunk is read, a parity fragment costs no more than the data fragment that it replaces, and needs no search.
		isParityFree := deficit <= len(parts)
		isStarted := g.startFirstRead(parts, g.listHolder, peers.ConditionGood) ||
			isParityFree && g.startFirstRead(row, g.listHolder, peers.ConditionGood) ||
			g.startFirstRead(parts, g.listAlternates, peers.ConditionGood) ||
			g.startFirstRead(row, g.listHolder, peers.ConditionGood) ||
			g.startFirstRead(row, g.listAlternates, peers.ConditionGood) ||
			g.startFirstRead(parts, g.listHolder, peers.ConditionLagging) ||
			g.startFirstRead(row, g.listHolder, peers.ConditionLagging) ||
			g.startFirstRead(parts, g.listAlternates, peers.ConditionLagging)
		if !isStarted {
			return
		}
	}
}

// startFirstRead requests one of extents from a volume that has not been asked for it and is no worse than limit, and reports whether there is one.
func (g *gather) startFirstRead(extents []extent, listVolumes func(index int) []*peers.Peer, limit peers.Condition) bool {
	for _, e := range extents {
		for _, peer := range listVolumes(e.index) {
			if peer == nil || g.hasAsked(peer, e) {
				continue
			}
			if condition := peer.GetCondition(); condition <= limit {
				g.startRead(peer, e)
				return true
			} else if condition > peers.ConditionLagging {
				peer.StartProbe() // Nothing else would notice its recovery.
			}
		}
	}
	return false
}

// hasAsked reports whether peer has been asked for e, or has failed to supply or is late with another extent of its fragment.
func (g *gather) hasAsked(peer *peers.Peer, e extent) bool {
	return slices.ContainsFunc(g.reads, func(read *fragmentRead) bool {
		return read.peer == peer && read.index == e.index && (read.contains(e) || read.state == stateFailed || read.state == statePending && read.isLate)
	})
}

func (g *gather) listHolder(index int) []*peers.Peer { return g.Holders[index : index+1] }

func (g *gather) listAlternates(index int) []*peers.Peer {
	if _, isListed := g.alternates[index]; !isListed {
		g.alternates[index] = g.ListAlternates(index)
	}
	return g.alternates[index]
}
