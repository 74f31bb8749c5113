package pagecache

import (
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// read(2) takes its cached pages first and the file's size afterwards, without a lock. If the last page is dropped and the
// file grows in between, it returns that page's padding as data. No notification waits for such a call, so the mount does:
// a read that may cross the end sends a GETATTR unless the size is cached, and a thread between those two steps is runnable.
// splice(2) and sendfile(2) send no GETATTR, so a rebase also waits for every thread of the processes that have the node open.

const (
	// maxTailReadAge is how long after its GETATTR a read may reach the last page.
	maxTailReadAge = time.Minute
	// minPrunedThreadCount is the size from which recordRead removes expired threads.
	minPrunedThreadCount = 1024
)

// tailReaders has the threads that may be in a read(2) which crosses the end of a node.
type tailReaders struct {
	mutex      sync.Mutex
	startTimes map[uint32]time.Time
	pruneTime  time.Time
}

func (r *tailReaders) recordRead(thread uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTimes == nil {
		r.startTimes = map[uint32]time.Time{}
	}
	r.startTimes[thread] = time.Now()
	if len(r.startTimes) >= minPrunedThreadCount && time.Since(r.pruneTime) > maxTailReadAge {
		r.removeExpiredLocked()
	}
}

func (r *tailReaders) removeExpiredLocked() {
	r.pruneTime = time.Now()
	maps.DeleteFunc(r.startTimes, func(_ uint32, startTime time.Time) bool { return r.pruneTime.Sub(startTime) > maxTailReadAge })
}

// waitForReads is Pages.waitForReads. It also waits for otherThreads.
func (r *tailReaders) waitForReads(otherThreads []uint32) {
	startTimes := map[uint32]time.Time{}
	for _, thread := range otherThreads {
		startTimes[thread] = time.Time{}
	}
	r.mutex.Lock()
	r.removeExpiredLocked()
	maps.Copy(startTimes, r.startTimes)
	r.mutex.Unlock()
	var group sync.WaitGroup
	for thread, startTime := range startTimes {
		group.Go(func() { r.waitForRead(thread, startTime) })
	}
	group.Wait()
}

func (r *tailReaders) waitForRead(thread uint32, startTime time.Time) {
	isSameRead := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.startTimes[thread].Equal(startTime)
	}
	if proc.WaitForProgress(thread, func() bool { return !isSameRead() }) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTimes[thread].Equal(startTime) {
		delete(r.startTimes, thread)
	}
}
