package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// A client or directory with fewer mutations in progress than this is not a bulk writer.
	lightConcurrency = 4
	// maxPendingCount bounds the mutations of one client, waiting ones included.
	maxPendingCount = 16 * bulkSlotCount
)

// flow is the unit of fairness: one client's mutations of one directory or file.
type flow struct {
	lease, inode uint64
}

// admissionQueue decides the order in which mutations reach the stream, which is
// never reordered afterwards. A mutation from a low-rate client, or in a low-rate
// directory, passes at once. The others share the slots of a slotLimit, round-robin by
// flow, so a burst slows only bulk writers. The zero value is ready to use.
type admissionQueue struct {
	mutex                          sync.Mutex
	pendingByLease, pendingByInode counter
	usedSlotCount                  int
	limit                          slotLimit
	// rotation has each key of waiters once, the next to be served first.
	rotation []flow
	waiters  map[flow][]chan struct{}
}

// counter is a multiset that forgets keys whose count is zero.
type counter map[uint64]int

func (c *counter) add(key uint64, delta int) int {
	if *c == nil {
		*c = counter{}
	}
	count := (*c)[key] + delta
	(*c)[key] = count
	if count == 0 {
		delete(*c, key)
	}
	return count
}

// admitMutation waits for the turn of a mutation. The caller must call release when it completes.
func (q *admissionQueue) admitMutation(ctx context.Context, key flow) (release func(hasSucceeded bool), err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingByLease[key.lease] >= maxPendingCount {
		return nil, core.Errorf(core.KindUnavailable, "lease %#x has %d mutations in progress, which is the limit", key.lease, maxPendingCount)
	}
	leaseCount, inodeCount := q.addPending(key, 1)
	isBulk := min(leaseCount, inodeCount) > lightConcurrency
	if isBulk {
		if err := q.acquireSlot(ctx, key); err != nil {
			q.addPending(key, -1)
			return nil, err
		}
	}
	startTime, usedSlotCount := time.Now(), q.usedSlotCount
	return func(hasSucceeded bool) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if hasSucceeded {
			q.limit.recordSuccess(startTime, time.Now(), usedSlotCount)
		}
		q.addPending(key, -1)
		if isBulk {
			q.releaseSlot()
		}
	}, nil
}

func (q *admissionQueue) addPending(key flow, delta int) (leaseCount, inodeCount int) {
	return q.pendingByLease.add(key.lease, delta), q.pendingByInode.add(key.inode, delta)
}

// acquireSlot is called with the mutex held, and releases it while it waits.
func (q *admissionQueue) acquireSlot(ctx context.Context, key flow) error {
	if len(q.rotation) == 0 && q.usedSlotCount < q.limit.getSlotCount(time.Now()) {
		q.usedSlotCount++
		return nil
	}
	if q.waiters == nil {
		q.waiters = map[flow][]chan struct{}{}
	}
	if _, isQueued := q.waiters[key]; !isQueued {
		q.rotation = append(q.rotation, key)
	}
	granted := make(chan struct{})
	q.waiters[key] = append(q.waiters[key], granted)

	q.mutex.Unlock()
	waitingMutationCount.Inc()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	waitingMutationCount.Dec()
	q.mutex.Lock()

	if index := slices.Index(q.waiters[key], granted); index >= 0 {
		q.waiters[key] = slices.Delete(q.waiters[key], index, index+1)
		return ctx.Err()
	}
	return nil
}

// releaseSlot frees a slot, and hands the free ones to the next flows that have waiters.
func (q *admissionQueue) releaseSlot() {
	q.usedSlotCount--
	for slotCount := q.limit.getSlotCount(time.Now()); len(q.rotation) > 0 && q.usedSlotCount < slotCount; {
		key := q.rotation[0]
		q.rotation = q.rotation[1:]
		if waiters := q.waiters[key]; len(waiters) > 0 {
			close(waiters[0])
			q.usedSlotCount++
			q.waiters[key], q.rotation = waiters[1:], append(q.rotation, key)
		} else {
			delete(q.waiters, key)
		}
	}
}
