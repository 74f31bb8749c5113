package pacer

import (
	"context"

	"github.com/tallowmere/shotfs/proto/pb"
)

// Budget is a semaphore of bytes that admits the classes in the ratio of a Pacer. In arrival order,
// slow classes would occupy it while they wait for the link. It is safe for concurrent use.
type Budget struct {
	fairQueue
	availableBytes int
}

// NewBudget returns a Budget of byteCount bytes.
func NewBudget(byteCount int) *Budget { return &Budget{availableBytes: byteCount} }

// Acquire waits for byteCount bytes, which must not exceed the budget. class must be valid.
func (b *Budget) Acquire(ctx context.Context, class pb.TrafficClass, byteCount int) error {
	w := &waiter{byteCount: byteCount, granted: make(chan struct{})}
	b.mutex.Lock()
	b.enqueueWaiter(class, w)
	b.grantWaiters()
	b.mutex.Unlock()
	return b.waitForGrant(ctx, w)
}

// Release returns the bytes of a successful Acquire.
func (b *Budget) Release(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.availableBytes += byteCount
	b.grantWaiters()
}

func (b *Budget) grantWaiters() {
	for queue, weight := b.selectQueue(); queue != nil && queue.waiters[0].byteCount <= b.availableBytes; queue, weight = b.selectQueue() {
		b.availableBytes -= queue.waiters[0].byteCount
		b.grantFirstWaiter(queue, weight)
	}
}
