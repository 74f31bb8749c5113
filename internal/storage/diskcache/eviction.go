package diskcache

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
)

// probationDivisor is the cache's size over that of its probationary part, which must hold the readers' windows.
const probationDivisor = 5

// segment selects one of the lists of an index.
type segment int

const (
	segmentMain segment = iota
	segmentProbation
	segmentPinned
	segmentCount
)

type indexedEntry struct {
	entry
	lastUse uint64
}

// index orders the entries of a cache for eviction. It is not safe for concurrent use.
//
// It evicts the least recently used, with one exception, after LIRS (Jiang and Zhang, 2002). A chunk that returns after
// its eviction, and was last used before every chunk of the main segment, is part of a loop that the cache cannot
// hold. It is on probation, where such chunks evict each other, so the rest of the loop stays cached.
type index struct {
	lists       [segmentCount]*simplelru.LRU[core.ChunkID, *indexedEntry]
	byteCounts  [segmentCount]int64
	groupCounts core.GroupCounts
	// lastUseByEvictedID has at most as many chunks as the lists, so it detects loops of up to twice the cache.
	lastUseByEvictedID *simplelru.LRU[core.ChunkID, uint64]
	useCount           uint64
}

func newIndex() *index {
	x := &index{groupCounts: core.GroupCounts{}}
	for list := range x.lists {
		x.lists[list], _ = simplelru.NewLRU[core.ChunkID, *indexedEntry](math.MaxInt, nil) // It fails only for a size below 1.
	}
	x.lastUseByEvictedID, _ = simplelru.NewLRU[core.ChunkID, uint64](maxEntryCount, nil)
	return x
}

func (x *index) countBytes() int64 {
	return x.byteCounts[segmentMain] + x.byteCounts[segmentProbation] + x.byteCounts[segmentPinned]
}

func (x *index) countEntries() int {
	return x.lists[segmentMain].Len() + x.lists[segmentProbation].Len() + x.lists[segmentPinned].Len()
}

func (x *index) listIDs() (ids []core.ChunkID) {
	for _, list := range x.lists {
		ids = append(ids, list.Keys()...)
	}
	return ids
}

// useEntry returns the entry of id, or an empty one, and marks it as recently used.
func (x *index) useEntry(id core.ChunkID) entry {
	for _, list := range x.lists {
		if found, ok := list.Get(id); ok {
			x.useCount++
			found.lastUse = x.useCount
			return found.entry
		}
	}
	return entry{}
}

func (x *index) removeEntry(id core.ChunkID) (removed *indexedEntry, from segment) {
	for from, list := range x.lists {
		if removed, ok := list.Peek(id); ok {
			list.Remove(id)
			x.groupCounts.AddCount(id.GetGroup(), -1)
			x.byteCounts[from] -= removed.getFileSize()
			return removed, segment(from)
		}
	}
	return nil, segmentMain
}

// setEntry replaces the entry of id. An entry without blocks removes it.
func (x *index) setEntry(id core.ChunkID, e entry) (existed bool) {
	previous, target := x.removeEntry(id)
	if e.Blocks == 0 {
		return previous != nil
	}
	switch {
	case e.PinEnd != 0:
		target = segmentPinned
	case target == segmentPinned:
		target = segmentMain
	case previous == nil && x.isInLoop(id):
		target = segmentProbation
	}
	x.lastUseByEvictedID.Remove(id)
	x.useCount++
	x.lists[target].Add(id, &indexedEntry{entry: e, lastUse: x.useCount})
	x.groupCounts.AddCount(id.GetGroup(), 1)
	x.byteCounts[target] += e.getFileSize()
	return previous != nil
}

func (x *index) isInLoop(id core.ChunkID) bool {
	lastUse, wasEvicted := x.lastUseByEvictedID.Peek(id)
	_, oldest, ok := x.lists[segmentMain].GetOldest()
	return wasEvicted && ok && lastUse < oldest.lastUse
}

// endProbation treats id as a chunk that was never evicted.
func (x *index) endProbation(id core.ChunkID) {
	x.lastUseByEvictedID.Remove(id)
	if x.lists[segmentProbation].Contains(id) {
		removed, _ := x.removeEntry(id)
		x.setEntry(id, removed.entry)
	}
}

// selectVictim returns the next chunk to evict from a cache of sizeLimit bytes, and remembers its last use.
func (x *index) selectVictim(sizeLimit int64) (id core.ChunkID, isFound bool) {
	id, victim, isFound := x.lists[segmentMain].GetOldest()
	if otherID, other, ok := x.lists[segmentProbation].GetOldest(); ok {
		if !isFound || other.lastUse < victim.lastUse || x.byteCounts[segmentProbation] > sizeLimit/probationDivisor {
			id, victim, isFound = otherID, other, true
		}
	}
	if !isFound {
		id, _, isFound = x.lists[segmentPinned].GetOldest()
		return id, isFound
	}
	x.lastUseByEvictedID.Add(id, victim.lastUse)
	for x.lastUseByEvictedID.Len() > x.countEntries() {
		x.lastUseByEvictedID.RemoveOldest()
	}
	return id, true
}
