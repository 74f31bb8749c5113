package placement

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
)

// Background changes share each site's Raft log and stream with publishes. A small
// batch bounds the delay of a publish queued behind one, and a pacer keeps the queues short.
const (
	maxBatchSize = volumeclient.MaxBatchCount
	// MaxChangeRate is the highest number of files per second that a site reports to one owner, beyond the rate of saves.
	MaxChangeRate = maxBatchSize * float64(time.Second/minBatchInterval)
	// maxBatchesInFlight sustains five times that rate over a round trip of 320 ms.
	maxBatchesInFlight = 32
	// requestTimeout bounds a mutation or a request to the volumes that moves no chunk.
	requestTimeout = 30 * time.Second
)

// batcher combines the items of concurrent callers into paced batches.
type batcher[T any] struct {
	items chan batchItem[T]
}

type processFunc[T any] = func(context.Context, *pacer, []T) error

type batchItem[T any] struct {
	value  T
	result chan<- error
}

// startBatcher runs a batcher in group until ctx ends. process may run concurrently with itself.
// It starts batches as often as the pacer allows, to which process reports the delays that it meets.
// saveCount counts the cluster's saves: see pacer.choosePause.
func startBatcher[T any](ctx context.Context, group *sync.WaitGroup, saveCount *atomic.Int64, process processFunc[T]) *batcher[T] {
	b := &batcher[T]{items: make(chan batchItem[T], maxBatchSize)}
	slots := make(chan struct{}, maxBatchesInFlight)
	group.Go(func() {
		pace := &pacer{interval: minBatchInterval}
		for batch := receiveBatch(ctx, b.items); batch != nil; batch = receiveBatch(ctx, b.items) {
			slots <- struct{}{}
			pause := pace.choosePause(len(batch), saveCount.Load())
			group.Go(func() {
				processBatch(ctx, pace, batch, process)
				<-slots
			})
			_ = core.Sleep(ctx, pause) // receiveBatch notices the end of ctx.
		}
	})
	return b
}

// receiveBatch waits for one item and adds those already queued. It returns nil if ctx ends.
// items must have no other receiver.
func receiveBatch[T any](ctx context.Context, items <-chan T) []T {
	select {
	case <-ctx.Done():
		return nil
	case first := <-items:
		batch := []T{first}
		for range min(len(items), maxBatchSize-1) {
			batch = append(batch, <-items)
		}
		return batch
	}
}

func processBatch[T any](ctx context.Context, pace *pacer, batch []batchItem[T], process processFunc[T]) {
	values := make([]T, len(batch))
	for index, item := range batch {
		values[index] = item.value
	}
	err := process(ctx, pace, values)
	for _, item := range batch {
		item.result <- err
	}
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
