package peers

import (
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

const (
	// maxSpareCount is the number of machines beyond its holders' that belong to a group.
	maxSpareCount = 6
	// maxGroupDrawCount bounds the search for a group. With 3 of 20 volumes lagging, 8 draws avoid all three for 59% of the stripes of 8+2.
	maxGroupDrawCount = 8
)

// SetClusterVersion supplies pb.SiteState.ClusterVersion, for a process whose endpoint does not follow it.
func (d *Directory) SetClusterVersion(version core.ClusterVersion) { d.clusterVersion.Store(version) }

// UsesGroups reports whether chunks belong on the volumes of their core.PlacementGroup.
// A process that is wrong about it still finds every chunk, with more calls.
func (d *Directory) UsesGroups() bool {
	return max(d.clusterVersion.Load(), d.endpoint.GetClusterVersion()) >= core.ClusterVersion5
}

// MayHaveUngroupedChunks reports whether some chunks may still be where Placer.WithoutGroups selects.
func (d *Directory) MayHaveUngroupedChunks() bool {
	return d.UsesGroups() && d.endpoint.GetInitialClusterVersion() < core.ClusterVersion5
}

// getPlacementKey returns what rendezvous hashing uses of key.
func getPlacementKey(key []byte, usesGroups bool) []byte {
	if !usesGroups || len(key) != len(core.ChunkID{}) {
		return key
	}
	group := core.ChunkID(key).GetGroup()
	return group[:]
}

// Group is the volumes of one site that store the stripes of a placement group. Each fragment belongs on its
// holder. A writer puts it on a spare while that holder lags or fails, and rebalancing later moves it to the holder.
type Group struct {
	Holders []*Peer // The result of Placer.SelectHolders.

	placer     Placer
	loadSpares func() groupSpares
}

// groupSpares depend only on the configuration, so writers and readers agree on them whatever they know of outages.
type groupSpares struct {
	neighbors []*Peer // By index: another volume of its holder's machine, or nil.
	shared    []*Peer // On machines without a holder.
}

// SelectGroup returns the Group of the chunk whose ID is key. It is safe for concurrent use.
func (p Placer) SelectGroup(key []byte, layout stripe.Layout) Group {
	return Group{Holders: p.SelectHolders(key, layout), placer: p, loadSpares: sync.OnceValue(func() groupSpares { return p.selectSpares(key, layout) })}
}

func (p Placer) selectSpares(key []byte, layout stripe.Layout) groupSpares {
	key = getPlacementKey(key, p.usesGroups)
	holders, others := make([]*Peer, layout.GetWidth()), slices.Clone(p.volumes)
	p.fillHolders(holders, p.configured, key, layout)
	SortByCost(others, newRendezvousCost(p.volumes, key))
	spares := groupSpares{neighbors: make([]*Peer, len(holders))}
	for _, peer := range SelectMachines(slices.DeleteFunc(others, func(peer *Peer) bool { return slices.Contains(holders, peer) })) {
		if index := slices.IndexFunc(holders, peer.sharesMachine); index >= 0 {
			spares.neighbors[index] = peer
		} else if len(spares.shared) < maxSpareCount {
			spares.shared = append(spares.shared, peer)
		}
	}
	return spares
}

// sharesMachine is false for nil.
func (p *Peer) sharesMachine(other *Peer) bool {
	return other != nil && other.Node.Machine == p.Node.Machine
}

// ListSpares returns a new slice of the volumes that may take the fragment at index from its holder, preferred first.
// The order differs by index, so that the first spare is usually free.
func (g Group) ListSpares(index int) []*Peer {
	spares := g.loadSpares()
	first := index % max(len(spares.shared), 1)
	return slices.DeleteFunc(slices.Concat(spares.neighbors[index:index+1], spares.shared[first:], spares.shared[:first]), func(peer *Peer) bool {
		return peer == g.Holders[index] || !slices.Contains(g.placer.candidates, peer)
	})
}

// DrawChunkID returns a new ID, in the group that has the fewest lagging or suspected holders among several random ones.
func (p Placer) DrawChunkID(layout stripe.Layout) (best core.ChunkID) {
	bestCount := layout.GetWidth() + 1
	for drawCount := 0; drawCount < maxGroupDrawCount && bestCount > 0; drawCount++ {
		id := core.NewChunkID()
		count := len(slices.DeleteFunc(p.SelectHolders(id[:], layout), func(holder *Peer) bool { return holder != nil && holder.GetCondition() == ConditionGood }))
		if count < bestCount {
			best, bestCount = id, count
		}
	}
	return best
}
