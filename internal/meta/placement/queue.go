package placement

import (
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

// workQueue is a bounded FIFO in which an inode appears once, from tryAdd until finishEntry.
type workQueue struct {
	ready    chan queueEntry
	finished core.Signal

	mutex   sync.Mutex
	entries map[core.InodeID]trackedEntry
}

type trackedEntry struct {
	queueEntry
	// isStale records a change that the running worker may not have seen.
	isStale bool
}

func newWorkQueue(capacity int) *workQueue {
	return &workQueue{ready: make(chan queueEntry, capacity), entries: map[core.InodeID]trackedEntry{}}
}

// tryAdd returns false if the queue is full.
func (q *workQueue) tryAdd(entry queueEntry) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, exists := q.entries[entry.inode]
	if !exists {
		if len(q.entries) == cap(q.ready) {
			return false
		}
		q.ready <- entry
	}
	q.entries[entry.inode] = trackedEntry{queueEntry: entry, isStale: exists}
	return true
}

// finishEntry removes an entry received from ready, or queues it again if it is stale.
func (q *workQueue) finishEntry(inode core.InodeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entry := q.entries[inode]; entry.isStale {
		q.entries[inode] = trackedEntry{queueEntry: entry.queueEntry}
		q.ready <- entry.queueEntry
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
