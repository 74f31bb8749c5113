package volume

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Placement starts thousands of small files at once. Their requests would wait for a connection or at the service
// until they time out, and so would those of saves, reads and probes. See journal/archive.md.
const (
	// Together these leave some of a volume's 256 connections to the others.
	maxBucketUploadCount       = 96
	maxBucketVerificationCount = 64
	maxBucketCheckCount        = 48

	minBucketSlotCount = 8
	// targetSlotDuration is well above two round trips, and well below the timeout of a request.
	targetSlotDuration = time.Second
)

// bucketSlots bounds the requests that placement sends to the bucket. Each kind has its own limit, so that no short one waits for a link.
type bucketSlots struct{ uploads, verifications, checks *adaptiveSlots }

func newBucketSlots() bucketSlots {
	return bucketSlots{newAdaptiveSlots(maxBucketUploadCount), newAdaptiveSlots(maxBucketVerificationCount), newAdaptiveSlots(maxBucketCheckCount)}
}

// adaptiveSlots is a semaphore that loses a slot with each slow operation on a small chunk, and gains one with each other.
// The duration for a large chunk depends on the link's pacer, and says nothing about the service.
type adaptiveSlots struct {
	budget   *pacer.Budget
	maxCount int

	mutex sync.Mutex
	count int
}

func newAdaptiveSlots(maxCount int) *adaptiveSlots {
	return &adaptiveSlots{budget: pacer.NewBudget(minBucketSlotCount), maxCount: maxCount, count: minBucketSlotCount}
}

// acquireSlot waits for a slot for an operation on chunk, which lasts until release is called.
func (s *adaptiveSlots) acquireSlot(ctx context.Context, class pb.TrafficClass, chunk *pb.Chunk) (release func(), err error) {
	if err := s.budget.AcquireForChunk(ctx, class, core.ChunkID(chunk.GetId()), 1); err != nil {
		return nil, err
	}
	startTime := time.Now()
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		count := min(s.count+1, s.maxCount)
		if time.Since(startTime) > targetSlotDuration && chunk.GetLength() <= core.BlockSize {
			count = max(s.count-1, minBucketSlotCount)
		}
		s.budget.Release(1 + count - s.count)
		s.count = count
	}, nil
}
