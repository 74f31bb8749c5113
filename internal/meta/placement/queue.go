package placement

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// queueCapacity bounds the files of one class that are in memory, running ones
// included. The rest wait on disk, as one task per directory.
const queueCapacity = 16384

// A full queue still admits a show that has under 1/showReserveDivisor of its capacity, up to twice that capacity.
const showReserveDivisor = 16

// showQuantum is the bytes by which a show may get ahead of a waiting one. It keeps the batches of small files whole.
const showQuantum = maxBatchSize * batchedWeight

// queueEntry names a file, not a version: the version is read when its turn comes.
type queueEntry struct {
	inode        core.InodeID
	directory    core.InodeID
	show         core.Show
	failureCount uint32
}

// workQueue is a bounded queue in which an inode appears once, from tryAdd until finishEntry. Its shows take turns by the bytes
// that they have started. Each has a FIFO of groups, so that
// shots which render at the same time finish one after another. An entry overtakes others only to join its directory's group.
type workQueue struct {
	capacity int
	added    core.Signal
	finished core.Signal

	mutex   sync.Mutex
	entries map[core.InodeID]trackedEntry
	shows   map[core.Show]*showQueue // Those of entries.
	// virtualTime is the startedBytes of the show that was taken last.
	virtualTime int64
}

type showQueue struct {
	entryCount   int
	startedBytes int64
	groups       []*entryGroup
	// openGroups has the members of groups that are not full, by directory.
	openGroups map[core.InodeID]*entryGroup
}

// entryGroup has at most maxBatchSize entries of one directory, so a busy directory starves no other.
type entryGroup []queueEntry

type trackedEntry struct {
	queueEntry
	// isStale records a change that the running worker may not have seen.
	isStale bool
}

func newWorkQueue(capacity int) *workQueue {
	return &workQueue{capacity: capacity, entries: map[core.InodeID]trackedEntry{}, shows: map[core.Show]*showQueue{}}
}

// tryAdd returns false if the queue is full.
func (q *workQueue) tryAdd(entry queueEntry) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tracked, exists := q.entries[entry.inode]
	if exists {
		entry.show = tracked.show // The file may have moved, but that show has counted it.
	} else {
		show := q.shows[entry.show]
		if show == nil {
			show = &showQueue{openGroups: map[core.InodeID]*entryGroup{}}
		}
		if len(q.entries) >= q.capacity && (show.entryCount >= q.capacity/showReserveDivisor || len(q.entries) >= 2*q.capacity) {
			return false
		}
		q.shows[entry.show] = show
		show.entryCount++
		q.appendLocked(entry)
	}
	q.entries[entry.inode] = trackedEntry{queueEntry: entry, isStale: exists}
	return true
}

func (q *workQueue) appendLocked(entry queueEntry) {
	show := q.shows[entry.show]
	show.startedBytes = max(show.startedBytes, q.virtualTime) // An idle show earns no credit.
	group := show.openGroups[entry.directory]
	if group == nil {
		group = &entryGroup{}
		show.groups, show.openGroups[entry.directory] = append(show.groups, group), group
	}
	if *group = append(*group, entry); len(*group) == maxBatchSize {
		delete(show.openGroups, entry.directory)
	}
	q.added.Broadcast()
}

// selectShow returns the waiting show that has started the fewest bytes, or nil.
func (q *workQueue) selectShow() (selected *showQueue) {
	for _, show := range q.shows {
		if len(show.groups) > 0 && (selected == nil || show.startedBytes < selected.startedBytes) {
			selected = show
		}
	}
	return selected
}

// takeEntries waits for an entry, and returns the first groups of one show, with at most maxBatchSize entries. It returns nil if ctx ends.
func (q *workQueue) takeEntries(ctx context.Context) (entries []queueEntry) {
	_ = q.added.WaitUntil(ctx, func() bool {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		show := q.selectShow()
		if show == nil {
			return false
		}
		q.virtualTime = show.startedBytes
		for len(show.groups) > 0 && len(entries)+len(*show.groups[0]) <= maxBatchSize {
			first := show.groups[0]
			if directory := (*first)[0].directory; show.openGroups[directory] == first {
				delete(show.openGroups, directory)
			}
			entries, show.groups = append(entries, *first...), show.groups[1:]
		}
		return true
	})
	return entries
}

// startEntry charges byteCount to the show of an entry that takeEntries has returned. It reports whether another show's turn has come.
func (q *workQueue) startEntry(entry queueEntry, byteCount int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	show := q.shows[entry.show]
	show.startedBytes += byteCount
	next := q.selectShow()
	if next == nil || next == show {
		q.virtualTime = show.startedBytes
		return false
	}
	return show.startedBytes-next.startedBytes > showQuantum
}

// returnEntries undoes takeEntries for the last of its results.
func (q *workQueue) returnEntries(entries entryGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(entries) > 0 {
		show := q.shows[entries[0].show]
		show.groups = slices.Insert(show.groups, 0, &entries)
	}
}

// finishEntry removes an entry that takeEntries has returned, or queues it again if it is stale.
func (q *workQueue) finishEntry(inode core.InodeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[inode]
	if entry.isStale {
		q.entries[inode] = trackedEntry{queueEntry: entry.queueEntry}
		q.appendLocked(entry.queueEntry)
		return
	}
	delete(q.entries, inode)
	show := q.shows[entry.show]
	if show.entryCount--; show.entryCount == 0 {
		delete(q.shows, entry.show)
	}
	q.finished.Broadcast()
}

func (q *workQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.entries)
}

func (q *workQueue) collectDirectories(directories map[uint64]bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range q.entries {
		directories[uint64(entry.directory)] = true
	}
}
