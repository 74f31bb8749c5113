package fsclient

import (
	"cmp"
	"encoding/binary"
	"maps"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// maxUnsyncedCount bounds each map of an unsyncedTable.
	maxUnsyncedCount = 1 << 16
	// filterBitCount bounds an overflowFilter to 1 MiB, with 1% false positives at 84,000 directories.
	filterBitCount = 1 << 23
)

// unsyncedChanges describes changes that may exist only at this site. The zero value means none.
type unsyncedChanges struct {
	firstLease   core.LeaseID
	lastSequence uint64
}

func mergeChanges(a, b unsyncedChanges) unsyncedChanges {
	return unsyncedChanges{firstLease: getEarlierLease(a.firstLease, b.firstLease), lastSequence: max(a.lastSequence, b.lastSequence)}
}

// getEarlierLease ignores an argument that is zero.
func getEarlierLease(a, b core.LeaseID) core.LeaseID { return cmp.Or(min(a, b), max(a, b)) }

// includes reports whether a successful flush of c makes other durable too.
func (c unsyncedChanges) includes(other unsyncedChanges) bool {
	return other.firstLease >= c.firstLease && other.lastSequence <= c.lastSequence
}

// overflowFilter is a Bloom filter of the changed directories for which the table had no room.
type overflowFilter struct {
	changes unsyncedChanges
	bits    bitset.BitSet
}

func getFilterIndex(directory core.InodeID) uint {
	return uint(xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(directory))) % filterBitCount)
}

// unsyncedTable lets SyncDirectory report a change that was lost before it was called, when the site was
// restored from a backup. It may attribute a change to too many directories, but never to too few.
type unsyncedTable struct {
	mutex       sync.Mutex
	sequence    uint64 // Counts the changes.
	directories map[core.InodeID]unsyncedChanges
	// The filter of the latest lease is separate, so that a restore does not count against the changes after it.
	latestOverflow, earlierOverflow overflowFilter
	// syncedSequences has the last sequence that an fsync has confirmed or reported
	// as lost, for directories in a filter. Without its entry a loss is reported again.
	syncedSequences map[core.InodeID]uint64
}

func (t *unsyncedTable) addChange(directory core.InodeID, lease core.LeaseID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.directories == nil {
		t.directories, t.syncedSequences = map[core.InodeID]unsyncedChanges{}, map[core.InodeID]uint64{}
	}
	t.sequence++
	change := unsyncedChanges{firstLease: lease, lastSequence: t.sequence}
	if changes, exists := t.directories[directory]; exists || len(t.directories) < maxUnsyncedCount {
		t.directories[directory] = mergeChanges(changes, change)
		return
	}
	latest, earlier := &t.latestOverflow, &t.earlierOverflow
	if lease > latest.changes.firstLease {
		earlier.bits.InPlaceUnion(&latest.bits)
		earlier.changes, *latest = mergeChanges(earlier.changes, latest.changes), overflowFilter{}
	}
	latest.bits.Set(getFilterIndex(directory))
	latest.changes = mergeChanges(latest.changes, change)
}

// getChangesSince describes all changes so far under lease and later ones.
func (t *unsyncedTable) getChangesSince(lease core.LeaseID) unsyncedChanges {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return unsyncedChanges{firstLease: lease, lastSequence: t.sequence}
}

// removeChanges takes a result of getChangesSince that has become durable.
func (t *unsyncedTable) removeChanges(durable unsyncedChanges) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.directories, func(_ core.InodeID, changes unsyncedChanges) bool { return durable.includes(changes) })
	for _, filter := range t.listFilters() {
		if durable.includes(filter.changes) {
			*filter = overflowFilter{}
		}
	}
}

// getDirectoryChanges describes the changes that an fsync of directory must confirm.
func (t *unsyncedTable) getDirectoryChanges(directory core.InodeID) unsyncedChanges {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return mergeChanges(t.directories[directory], t.getOverflowChangesLocked(directory))
}

// removeDirectoryChanges takes a result of getDirectoryChanges that an fsync has confirmed or reported as lost.
func (t *unsyncedTable) removeDirectoryChanges(directory core.InodeID, synced unsyncedChanges) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.directories[directory].lastSequence <= synced.lastSequence {
		delete(t.directories, directory)
	}
	if t.getOverflowChangesLocked(directory) == (unsyncedChanges{}) {
		return
	}
	if len(t.syncedSequences) >= maxUnsyncedCount {
		clear(t.syncedSequences)
	}
	t.syncedSequences[directory] = max(t.syncedSequences[directory], synced.lastSequence)
}

func (t *unsyncedTable) getOverflowChangesLocked(directory core.InodeID) (changes unsyncedChanges) {
	for _, filter := range t.listFilters() {
		if filter.changes.lastSequence > t.syncedSequences[directory] && filter.bits.Test(getFilterIndex(directory)) {
			changes = mergeChanges(changes, filter.changes)
		}
	}
	return changes
}

func (t *unsyncedTable) listFilters() []*overflowFilter {
	return []*overflowFilter{&t.latestOverflow, &t.earlierOverflow}
}
