package placement

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/proto/pb"
)

// batchCopier copies the small files of one class to this site, many per call.
type batchCopier struct {
	volumes  volumeClient
	class    pb.TrafficClass
	requests *batcher[*copyRequest]
	// fallbackWindow bounds the files that a batch has left to calls of their own.
	fallbackWindow *semaphore.Weighted
}

type copyRequest struct {
	chunk     *pb.Chunk
	isDurable bool
}

func startBatchCopier(ctx context.Context, group *sync.WaitGroup, saveCount *atomic.Int64, volumes volumeClient, class workClass) *batchCopier {
	c := &batchCopier{volumes: volumes, class: trafficClassByWorkClass[class], fallbackWindow: semaphore.NewWeighted(transferWindow)}
	c.requests = startBatcher(ctx, group, saveCount, c.replicateBatch)
	return c
}

// replicateBatch returns no error, which would make every file of the batch fall back.
func (c *batchCopier) replicateBatch(ctx context.Context, _ *pacer, requests []*copyRequest) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	chunks := make([]*pb.Chunk, len(requests))
	for index, request := range requests {
		chunks[index] = request.chunk
	}
	results, err := c.volumes.ReplicateBatch(ctx, chunks, c.class)
	if err != nil {
		slog.Debug("part of a batch failed; its files are copied one by one", "error", err)
	}
	for index, isDurable := range results {
		requests[index].isDurable = isDurable
	}
	return nil
}

// copyChunk is transferChunks for batchable work. A batch handles no failure: Replicate
// does, with every source, relay and volume.
func (c *batchCopier) copyChunk(ctx context.Context, w work) ([]*pb.LocationChange, error) {
	action := w.copies[0]
	if request := (&copyRequest{chunk: action.chunk}); c.requests.submitItems(ctx, request) != nil || !request.isDurable {
		weight := windowSize(transferWindow).getTransferWeight(w.class, 0)
		if err := c.fallbackWindow.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		defer c.fallbackWindow.Release(weight)
		if err := c.volumes.Replicate(ctx, action.chunk, w.file.objective.Allowed, action.location, c.class); err != nil {
			return nil, err
		}
	}
	copiedBytes.WithLabelValues(string(w.class)).Add(float64(action.chunk.GetLength()))
	return appendChange(nil, w.file, action, 0), nil
}
