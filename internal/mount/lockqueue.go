package mount

import (
	"strings"
	"sync"
	"time"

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
	hasSlot := fs.waitForLockSlot(thread, parent, queue)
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

func (fs *fileSystem) waitForLockSlot(thread uint32, parent *node, queue *lockQueue) (hasSlot bool) {
	previousCount := parent.directory.lockedRequestCount.Load()
	for timeout := lockProgressTimeout; ; timeout = killPollInterval {
		select {
		case queue.slots <- struct{}{}:
			return true
		case <-time.After(timeout):
		}
		count := parent.directory.lockedRequestCount.Load()
		if count == previousCount || timeout == killPollInterval && proc.ReadStatus(thread).HasPendingKill {
			return false
		}
		previousCount = count
	}
}
