package mount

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
	parent    *node
	operation proc.NameOperation
	suffix    string // What follows the name's last digit, which the frames of a sequence share.
}

type lockQueue struct {
	slots     chan struct{}
	userCount int
}

// takeLockSlot waits for the turn of a call that changes name. Call release, any number of times, once the thread has the lock.
func (fs *fileSystem) takeLockSlot(thread uint32, parent *node, operation proc.NameOperation, name string) (release func()) {
	key := lockQueueKey{parent, operation, name[strings.LastIndexAny(name, "0123456789")+1:]}
	fs.mutex.Lock()
	if operation == proc.NameOther || fs.intents.byThread[thread] != nil || fs.retriesByThread[thread] != nil {
		fs.mutex.Unlock()
		return func() {}
	}
	if fs.lockQueues[key] == nil {
		fs.lockQueues[key] = &lockQueue{slots: make(chan struct{}, lockSlotCount)}
	}
	queue := fs.lockQueues[key]
	queue.userCount++
	fs.mutex.Unlock()
	hasSlot := queue.waitForSlot(thread, &parent.directory.lockedRequestCount)
	timer := time.AfterFunc(lockSlotTimeout, sync.OnceFunc(func() {
		if hasSlot {
			<-queue.slots
		}
		fs.runLocked(func() {
			queue.userCount--
			if queue.userCount == 0 {
				delete(fs.lockQueues, key)
			}
		})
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
	for timeout := lockProgressTimeout; core.Sleep(ctx, timeout) == nil; timeout = killPollInterval {
		count := lockedRequestCount.Load()
		if count == previousCount || timeout == killPollInterval && proc.ReadStatus(thread).HasPendingKill {
			return
		}
		previousCount = count
	}
}
