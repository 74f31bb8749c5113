package placement

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// Background changes share each site's Raft log and stream with publishes. A small
// batch bounds the delay of a publish queued behind one, and a pacer keeps the queues short.
const (
	maxBatchSize = 128
	// MaxChangeRate is the highest number of files per second that a site reports to one owner.
	MaxChangeRate = maxBatchSize * float64(time.Second/minBatchInterval)
	// maxBatchesInFlight sustains that rate over a round trip of 320 ms.
	maxBatchesInFlight = 32
	// requestTimeout bounds a mutation or a request to the volumes that moves no chunk.
	requestTimeout = 30 * time.Second
)

// batcher combines the items of concurrent callers into paced batches.
type batcher[T any] struct {
	items chan batchItem[T]
}

type batchItem[T any] struct {
	value  T
	result chan<- error
}

// startBatcher runs a batcher in group until ctx ends. process may run concurrently with itself.
func startBatcher[T any](ctx context.Context, group *sync.WaitGroup, process func(context.Context, []T) error) *batcher[T] {
	b := &batcher[T]{items: make(chan batchItem[T], maxBatchSize)}
	slots := make(chan struct{}, maxBatchesInFlight)
	group.Go(func() {
		pace := &pacer{interval: initialBatchInterval}
		for batch := b.receiveBatch(ctx); batch != nil; batch = b.receiveBatch(ctx) {
			slots <- struct{}{}
			startTime := time.Now()
			group.Go(func() {
				if processBatch(ctx, batch, process) == nil {
					pace.observeBatch(startTime, time.Now())
				}
				<-slots
			})
			_ = core.Sleep(ctx, pace.getInterval()) // receiveBatch notices the end of ctx.
		}
	})
	return b
}

// receiveBatch waits for one item and adds those already queued. It returns nil if ctx ends.
func (b *batcher[T]) receiveBatch(ctx context.Context) []batchItem[T] {
	select {
	case <-ctx.Done():
		return nil
	case first := <-b.items:
		batch := []batchItem[T]{first}
		for range min(len(b.items), maxBatchSize-1) {
			batch = append(batch, <-b.items)
		}
		return batch
	}
}

func processBatch[T any](ctx context.Context, batch []batchItem[T], process func(context.Context, []T) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	values := make([]T, len(batch))
	for index, item := range batch {
		values[index] = item.value
	}
	err := process(ctx, values)
	for _, item := range batch {
		item.result <- err
	}
	return err
}

// submitItems returns once every value has been processed, or with the first error.
func (b *batcher[T]) submitItems(ctx context.Context, values ...T) error {
	results := make(chan error, len(values))
	for _, value := range values {
		select {
		case b.items <- batchItem[T]{value, results}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for range values {
		select {
		case err := <-results:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
