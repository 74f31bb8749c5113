package placement

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// minBatchInterval trades the speed of a rule change for publish latency (journal/placement-churn.md).
	minBatchInterval = 50 * time.Millisecond
	// maxBatchInterval keeps up with four times the peak frame rate on a site that is always busy.
	maxBatchInterval = 100 * time.Millisecond
	// overloadSpeedup divides the interval while saves arrive faster than it allows.
	overloadSpeedup = 5
	// A batch is late if it takes targetQueueDelay longer than the fastest recent one.
	targetQueueDelay = 30 * time.Millisecond
	// A late batch lengthens the interval by lateStepCount percent, and any other shortens it
	// by one percent, so the interval settles where about one batch in ten is late.
	intervalStepDivisor = 100
	lateStepCount       = 9
	spareBatchCount     = 2
	// latencyWindow is how long a minimum latency counts, so that a slower route is not taken for a queue.
	latencyWindow = time.Minute
)

// pacer adapts the interval between batches to the queueing delay that they meet, as
// LEDBAT does for a link. Publishes pass through the same queues. It is safe for concurrent use.
type pacer struct {
	mutex    sync.Mutex
	interval time.Duration
	// The lowest latencies of the current and the previous window; zero without a sample.
	minLatency, previousMinLatency time.Duration
	windowStartTime                time.Time

	// coveredSaveCount is the number of saves that have shortened a pause, or can no longer.
	coveredSaveCount int64
	isOverloaded     bool

	inFlightCount int
	finished      core.Signal
}

// runBatch calls submit and observes its latency. It first waits until no more batches are in flight
// than a route without queues would hold, so a slow site gets a queue of spareBatchCount at most.
func (p *pacer) runBatch(ctx context.Context, submit func() error) error {
	if err := p.finished.WaitUntil(ctx, p.tryStartBatch); err != nil {
		return err
	}
	defer p.finishBatch()
	startTime := time.Now()
	err := submit()
	if err == nil {
		p.recordBatchLatency(startTime, time.Now())
	}
	return err
}

func (p *pacer) tryStartBatch() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.inFlightCount >= int(min(p.minLatency, p.previousMinLatency)/p.getPauseLocked())+spareBatchCount {
		return false
	}
	p.inFlightCount++
	return true
}

func (p *pacer) finishBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlightCount--
	p.finished.Broadcast()
}

// choosePause returns the time from a batch of itemCount items until the next. Each maxBatchSize saves shorten the pause
// after one full batch. So placement keeps up with the saves, while a rule change still leaves the owner's queues to publishes.
func (p *pacer) choosePause(itemCount int, saveCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.coveredSaveCount = max(p.coveredSaveCount, saveCount-queueCapacity)
	p.isOverloaded = itemCount == maxBatchSize && saveCount-p.coveredSaveCount >= maxBatchSize
	if p.isOverloaded {
		p.coveredSaveCount += maxBatchSize
		p.finished.Broadcast() // More batches may now be in flight.
	}
	return p.getPauseLocked()
}

func (p *pacer) getPauseLocked() time.Duration {
	if p.isOverloaded {
		return p.interval / overloadSpeedup
	}
	return p.interval
}

func (p *pacer) recordBatchLatency(startTime, endTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency := endTime.Sub(startTime)
	if endTime.Sub(p.windowStartTime) > latencyWindow {
		p.windowStartTime, p.previousMinLatency, p.minLatency = endTime, cmp.Or(p.minLatency, latency), latency
	}
	p.minLatency = min(p.minLatency, latency)
	step := -p.interval / intervalStepDivisor
	if latency >= min(p.minLatency, p.previousMinLatency)+targetQueueDelay {
		step *= -lateStepCount
	}
	p.interval = min(max(p.interval+step, minBatchInterval), maxBatchInterval)
}
