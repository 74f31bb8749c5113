package emulator

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// Others is the side of a Partition that has everything not on the other side.
const Others = "*"

// Partition silently drops what From sends to To. Each side is the name of a
// site, a node, a mount or the bucket, or Others. A new connection needs both
// directions; an established one keeps delivering in the unaffected direction.
type Partition struct {
	From string `json:"from"`
	To   string `json:"to"`
}

func (p Partition) blocksTraffic(from, to host) bool {
	return from.isOnSide(p.From, p.To) && to.isOnSide(p.To, p.From)
}

func (h host) isOnSide(side, oppositeSide string) bool {
	if side == Others {
		return h.name != oppositeSide && h.locationName != oppositeSide
	}
	return h.name == side || h.locationName == side
}

type partitionTable struct {
	mutex      sync.RWMutex
	partitions []Partition // Elements are never modified, so a copy of the slice header is a snapshot.
	healed     core.Signal
}

func (t *partitionTable) listPartitions() []Partition {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clip(t.partitions)
}

func (t *partitionTable) addPartitions(partitions []Partition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, partition := range partitions {
		if !slices.Contains(t.partitions, partition) {
			t.partitions = append(t.partitions, partition)
		}
	}
}

// removePartitions ends partitions, or all if there are none.
func (t *partitionTable) removePartitions(partitions []Partition) {
	t.mutex.Lock()
	t.partitions = slices.DeleteFunc(slices.Clone(t.partitions), func(partition Partition) bool {
		return len(partitions) == 0 || slices.Contains(partitions, partition)
	})
	t.mutex.Unlock()
	t.healed.Broadcast()
}

func (t *partitionTable) waitUntilConnected(ctx context.Context, from, to host) error {
	return t.healed.WaitUntil(ctx, func() bool {
		return !slices.ContainsFunc(t.listPartitions(), func(partition Partition) bool { return partition.blocksTraffic(from, to) })
	})
}
