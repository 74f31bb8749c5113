package placement

import (
	"context"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// queueCapacity bounds the files of one class that are in memory, running ones
// included. The rest wait on disk, as one task per directory.
const queueCapacity = 16384

// queueEntry names a file, not a version: the version is read when its turn comes.
type queueEntry struct {
	inode        core.InodeID
	directory    core.InodeID
	failureCount uint32
}

// workQueue is a bounded queue in which an inode appears once, from tryAdd until finishEntry. It is a FIFO of groups, so that
// shots which render at the same time finish one after another. An entry overtakes others only to join its directory's group.
type workQueue struct {
	capacity int
	added    core.Signal
	finished core.Signal

	mutex   sync.Mutex
	entries map[core.InodeID]trackedEntry
	groups  []*entryGroup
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
	return &workQueue{capacity: capacity, entries: map[core.InodeID]trackedEntry{}, openGroups: map[core.InodeID]*entryGroup{}}
}

// tryAdd returns false if the queue is full.
func (q *workQueue) tryAdd(entry queueEntry) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, exists := q.entries[entry.inode]
	if !exists {
		if len(q.entries) == q.capacity {
			return false
		}
		q.appendLocked(entry)
	}
	q.entries[entry.inode] = trackedEntry{queueEntry: entry, isStale: exists}
	return true
}

func (q *workQueue) appendLocked(entry queueEntry) {
	group := q.openGroups[entry.directory]
	if group == nil {
		group = &entryGroup{}
		q.groups, q.openGroups[entry.directory] = append(q.groups, group), group
	}
	if *group = append(*group, entry); len(*group) == maxBatchSize {
		delete(q.openGroups, entry.directory)
	}
	q.added.Broadcast()
}

// takeEntries waits for an entry, and returns the first groups, with at most maxBatchSize entries. It returns nil if ctx ends.
func (q *workQueue) takeEntries(ctx context.Context) (entries []queueEntry) {
	_ = q.added.WaitUntil(ctx, func() bool {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for len(q.groups) > 0 && len(entries)+len(*q.groups[0]) <= maxBatchSize {
			first := q.groups[0]
			if directory := (*first)[0].directory; q.openGroups[directory] == first {
				delete(q.openGroups, directory)
			}
			entries, q.groups = append(entries, *first...), q.groups[1:]
		}
		return len(entries) > 0
	})
	return entries
}

// finishEntry removes an entry that takeEntries has returned, or queues it again if it is stale.
func (q *workQueue) finishEntry(inode core.InodeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entry := q.entries[inode]; entry.isStale {
		q.entries[inode] = trackedEntry{queueEntry: entry.queueEntry}
		q.appendLocked(entry.queueEntry)
		return
	}
	delete(q.entries, inode)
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
