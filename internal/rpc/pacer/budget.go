package pacer

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Budget is a semaphore of bytes that admits the classes and their shows in the ratio of a Pacer. In arrival order,
// slow classes would occupy it while they wait for the link. It is safe for concurrent use.
type Budget struct {
	fairQueue
	availableBytes int
}

// NewBudget returns a Budget of byteCount bytes.
func NewBudget(byteCount int) *Budget { return &Budget{availableBytes: byteCount} }

// Acquire waits for byteCount bytes, which must not exceed the budget. class must be valid.
func (b *Budget) Acquire(ctx context.Context, class pb.TrafficClass, byteCount int) error {
	return b.AcquireForChunk(ctx, class, core.ChunkID{}, byteCount)
}

// AcquireForChunk is Acquire in the queue of the chunk's show.
func (b *Budget) AcquireForChunk(ctx context.Context, class pb.TrafficClass, chunkID core.ChunkID, byteCount int) error {
	b.mutex.Lock()
	if queue, _ := b.selectQueue(); queue == nil && byteCount <= b.availableBytes {
		b.availableBytes -= byteCount
		b.mutex.Unlock()
		return nil
	}
	w := &waiter{chunkID: chunkID, byteCount: byteCount, granted: make(chan struct{})}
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
