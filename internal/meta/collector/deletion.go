package collector

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	deletionPageSize = core.MaxListCount
	deletionTimeout  = 2 * time.Minute
)

// consumer is a volume or the bucket. Each has its own position in the deletion
// queue, so one that is down delays only the trimming of the queue.
type consumer struct {
	name      string
	cursor    atomic.Uint64 // The last sequence that it has durably applied.
	isRunning atomic.Bool
	logLimit  rate.Sometimes
}

func (c *Collector) drainDeletions(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	consumers, tail := map[string]*consumer{}, &queueTail{readPage: c.readDeletions}
	return repeatPass(ctx, func(ctx context.Context) error {
		queue, names, err := c.readQueue()
		if err != nil {
			return err
		}
		tail.setBounds(queue.TrimmedSequence, queue.LastSequence)
		queuedDeletions.Set(float64(queue.LastSequence - queue.TrimmedSequence))
		progress := &pb.AcknowledgeDeletions{Cursors: map[string]uint64{}, TrimThrough: queue.LastSequence}
		for _, name := range names {
			if consumers[name] == nil {
				consumers[name] = &consumer{name: name, logLimit: rate.Sometimes{Interval: time.Minute}}
				consumers[name].cursor.Store(max(queue.Cursors[name], queue.TrimmedSequence))
			}
			target := consumers[name]
			cursor := target.cursor.Load()
			if cursor < queue.LastSequence && target.isRunning.CompareAndSwap(false, true) {
				running.Go(func() { c.runConsumer(ctx, tail, target) })
			}
			progress.TrimThrough = min(progress.TrimThrough, cursor)
			if cursor > queue.Cursors[name] {
				progress.Cursors[name] = cursor
			}
		}
		return c.acknowledgeDeletions(ctx, progress, queue.TrimmedSequence)
	})
}

// acknowledgeDeletions stores progress, in as many mutations as trimming the queue after trimmedSequence takes.
func (c *Collector) acknowledgeDeletions(ctx context.Context, progress *pb.AcknowledgeDeletions, trimmedSequence uint64) error {
	for ; len(progress.Cursors) > 0 || trimmedSequence < progress.TrimThrough; trimmedSequence += namespace.MaxDeletionTrimCount {
		if _, err := c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_AcknowledgeDeletions{AcknowledgeDeletions: progress}}); err != nil {
			return err
		}
		progress = &pb.AcknowledgeDeletions{TrimThrough: progress.TrimThrough}
	}
	return nil
}

// readQueue returns the state of the deletion queue and the names of its consumers.
func (c *Collector) readQueue() (queue namespace.DeletionQueue, names []string, err error) {
	err = c.options.View(func(view *namespace.View) error {
		state, stateErr := view.GetSiteState()
		names = volumeclient.ListStores(c.options.Endpoint.Config(), c.site, state.GetNodeStates())
		queue, err = view.GetDeletionQueue()
		return cmp.Or(stateErr, err)
	})
	return queue, names, err
}

// runConsumer advances target to the end of the queue, or to its first failure.
func (c *Collector) runConsumer(ctx context.Context, tail *queueTail, target *consumer) {
	defer target.isRunning.Store(false)
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = c.deletePage(ctx, tail, target)
		if err != nil && ctx.Err() == nil {
			target.logLimit.Do(func() { slog.Warn("cannot delete chunks; it will be retried", "target", target.name, "error", err) })
		}
	}
}

func (c *Collector) readDeletions(afterSequence uint64) ([]namespace.Deletion, error) {
	return namespace.ReadView(c.options.View, func(view *namespace.View) ([]namespace.Deletion, error) {
		return view.ListExecutableDeletions(c.site, afterSequence, deletionPageSize)
	})
}

// deletePage passes each deletion to Volumes for every volume, because any may cache the chunk, or have a fragment as a
// spare or under an earlier configuration. Volumes sends only those in the placement groups that the volume reports.
func (c *Collector) deletePage(ctx context.Context, tail *queueTail, target *consumer) (hasMore bool, err error) {
	page, err := tail.getPage(target.cursor.Load())
	if err != nil || len(page) == 0 {
		return false, err
	}
	isBucket := target.name == config.BucketName
	var chunks []*pb.ChunkDeletion
	for _, deletion := range page {
		if isBucket && deletion.FromBucket || !isBucket && deletion.FromVolumes {
			chunks = append(chunks, deletion.Chunk)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	if isBucket {
		err = c.options.Volumes.DeleteFromBucket(ctx, chunks)
	} else {
		err = c.options.Volumes.DeleteFromVolume(ctx, target.name, chunks)
	}
	if err != nil {
		return false, err
	}
	target.cursor.Store(page[len(page)-1].Sequence)
	return true, nil
}

var (
	errGarbagePending  = errors.New("dropped copies are kept until every site has applied the drop and no client has them open")
	errDeletionPending = errors.New("a volume or the bucket has not yet deleted its dropped copies")
)

// DeletionBarrier tracks the deletion of the forbidden copies that were dropped or released within a vector.
type DeletionBarrier struct {
	Vector core.Vector

	isQueued     bool
	lastSequence uint64
}

// CheckProgress returns nil once this site has deleted those copies, and otherwise what it waits for.
func (b *DeletionBarrier) CheckProgress(view *namespace.View) error {
	queue, err := view.GetDeletionQueue()
	if err != nil {
		return err
	}
	if !b.isQueued {
		if isPending, err := view.MayHaveForbiddenGarbage(b.Vector); err != nil || isPending {
			return cmp.Or(err, errGarbagePending)
		}
		b.isQueued, b.lastSequence = true, queue.LastSequence
	}
	if queue.TrimmedSequence < b.lastSequence {
		return errDeletionPending
	}
	return nil
}
