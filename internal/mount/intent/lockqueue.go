package intent

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// The kernel grants a directory's lock in order of arrival. If frames arrive faster than the mount can
// create them, a manifest, a stat or a listing waits behind the whole backlog, once for each time that it needs
// the lock. So the backlog waits in the unlocked permission check instead, in one queue per kind of name.

const (
	// lockSlotCount calls of one queue may wait in the kernel, which keeps the lock busy.
	lockSlotCount = 2
	// lockSlotTimeout frees the slot of a call that ended without a request.
	lockSlotTimeout = time.Second
	// lockProgressTimeout ends a wait unless another call has had the lock meanwhile, which proves that the caller does not hold it.
	lockProgressTimeout = 200 * time.Millisecond
)

type lockQueueKey struct {
	parent    *Directory
	operation proc.NameOperation
	suffix    string // What follows the name's last digit, which the frames of a sequence share.
}

type lockQueue struct {
	slots     chan struct{}
	userCount int
}

// lockQueueTable has the queues that are in use. The zero value is ready for concurrent use.
type lockQueueTable struct {
	mutex       sync.Mutex // Also guards each userCount.
	queuesByKey map[lockQueueKey]*lockQueue
}

func (t *lockQueueTable) joinQueue(key lockQueueKey) *lockQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queuesByKey == nil {
		t.queuesByKey = map[lockQueueKey]*lockQueue{}
	}
	if t.queuesByKey[key] == nil {
		t.queuesByKey[key] = &lockQueue{slots: make(chan struct{}, lockSlotCount)}
	}
	t.queuesByKey[key].userCount++
	return t.queuesByKey[key]
}

func (t *lockQueueTable) leaveQueue(key lockQueueKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.queuesByKey[key].userCount--
	if t.queuesByKey[key].userCount == 0 {
		delete(t.queuesByKey, key)
	}
}

// takeLockSlot waits for the turn of a call that changes name. Call release, any number of times, once the thread has the lock.
func (t *Table) takeLockSlot(thread uint32, parent *Directory, operation proc.NameOperation, name string) (release func()) {
	key := lockQueueKey{parent, operation, name[strings.LastIndexAny(name, "0123456789")+1:]}
	var isRepeated bool
	t.runLocked(func() { isRepeated = t.HasIntentLocked(thread) || t.options.Callers.IsRetryingLocked(thread) })
	if operation == proc.NameOther || isRepeated {
		return func() {}
	}
	queue := t.lockQueues.joinQueue(key)
	hasSlot := queue.waitForSlot(thread, &parent.lockedRequestCount)
	timer := time.AfterFunc(lockSlotTimeout, sync.OnceFunc(func() {
		if hasSlot {
			<-queue.slots
		}
		t.lockQueues.leaveQueue(key)
	}))
	return func() { timer.Reset(0) }
}

// waitForSlot blocks on the slots only once, because each further attempt would start at the end of the channel's queue.
func (q *lockQueue) waitForSlot(thread uint32, lockedRequestCount *atomic.Uint64) (hasSlot bool) {
	select {
	case q.slots <- struct{}{}:
		return true
	default:
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		waitWhileLockAdvances(ctx, thread, lockedRequestCount)
		cancel()
	}()
	select {
	case q.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// waitWhileLockAdvances also returns once ctx ends or thread is killed.
func waitWhileLockAdvances(ctx context.Context, thread uint32, lockedRequestCount *atomic.Uint64) {
	previousCount := lockedRequestCount.Load()
	for timeout := lockProgressTimeout; core.Sleep(ctx, timeout) == nil; timeout = proc.KillPollInterval {
		count := lockedRequestCount.Load()
		if count == previousCount || timeout == proc.KillPollInterval && proc.ReadStatus(thread).HasPendingKill {
			return
		}
		previousCount = count
	}
}
