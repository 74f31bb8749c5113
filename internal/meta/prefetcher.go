package meta

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
)

const (
	// prefetchWorkerCount is the queue depth that the disk sees.
	prefetchWorkerCount = 32
	// maxQueuedPrefetchCount is a second of ten times the peak. A backlog beyond it is read by the apply goroutine.
	maxQueuedPrefetchCount = 1 << 14
	// Below minStateToCacheRatio, most of the repeated reads would hit the cache.
	minStateToCacheRatio  = 4
	stateSizePollInterval = 5 * time.Second
)

// prefetcher loads blocks into the cache ahead of the goroutines that would wait for the disk once for each: the
// apply goroutine and the collector. It repeats their reads, so it is idle unless the state is several times the block cache.
// See journal/namespace-scale.md.
type prefetcher struct {
	isEnabled atomic.Bool
	queue     chan namespace.Prefetch
}

func newPrefetcher() *prefetcher {
	return &prefetcher{queue: make(chan namespace.Prefetch, maxQueuedPrefetchCount)}
}

// startPrefetch never blocks.
func (p *prefetcher) startPrefetch(prefetch namespace.Prefetch) {
	if p.isEnabled.Load() {
		select {
		case p.queue <- prefetch:
		default:
		}
	}
}

func (p *prefetcher) prefetchCommand(command *namespace.Command) {
	if p != nil && p.isEnabled.Load() {
		for _, prefetch := range command.ListPrefetches() {
			p.startPrefetch(prefetch)
		}
	}
}

// runWorkers returns once ctx has ended.
func (p *prefetcher) runWorkers(ctx context.Context, group *consensus.Group, blockCacheSize int64) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range prefetchWorkerCount {
		workers.Go(func() {
			for {
				select {
				case prefetch := <-p.queue:
					// The reader that needs the block reports an error.
					_ = group.View(func(reader pebble.Reader, _ uint64) error { return namespace.NewView(reader).RunPrefetch(prefetch) })
				case <-ctx.Done():
					return
				}
			}
		})
	}
	for ctx.Err() == nil {
		p.isEnabled.Store(group.GetStatus().DiskBytes > minStateToCacheRatio*uint64(blockCacheSize))
		_ = core.Sleep(ctx, stateSizePollInterval) // The loop tests ctx.
	}
}
