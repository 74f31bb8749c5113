package meta

import "time"

const (
	// bulkSlotCount is the lowest limit on the bulk mutations in progress, and so on the work that is ordered ahead of a manifest.
	bulkSlotCount = 2048
	// maxBulkSlotCount allows 65,000 mutations a second at a round trip of 250 ms.
	maxBulkSlotCount = 8 * bulkSlotCount
	// Mutations that are admitted while fewer slots are in use measure the latency without a queue.
	maxUnqueuedSlotCount = bulkSlotCount / 8
	// The unqueued latency follows a shorter sample at once, and a longer one by 1/latencyRiseDivisor.
	latencyRiseDivisor = 16
	// minQueueDelay covers the batches and syncs of both sites' pipelines, which grow with the rate before anything is saturated.
	minQueueDelay = 200 * time.Millisecond
)

// slotLimit is the number of bulk slots. A durable mutation holds its slot for a round trip in which it delays nobody, so
// the limit is the number that have just succeeded in the unqueued latency and a queue delay. Above bulkSlotCount, a
// manifest therefore queues for at most one more round trip, or minQueueDelay. The zero value is ready to use.
type slotLimit struct {
	unqueuedLatency time.Duration
	periodStartTime time.Time
	successCount    int // Since periodStartTime.
	slotCount       int // From the previous period.
}

func (l *slotLimit) getPeriod() time.Duration {
	return l.unqueuedLatency + max(l.unqueuedLatency, minQueueDelay)
}

func (l *slotLimit) getSlotCount(now time.Time) int {
	if now.Sub(l.periodStartTime) > 2*l.getPeriod() {
		return bulkSlotCount
	}
	return min(max(l.slotCount, bulkSlotCount), maxBulkSlotCount)
}

// recordSuccess takes in a mutation that was admitted at startTime, when usedSlotCount slots were in use.
func (l *slotLimit) recordSuccess(startTime, now time.Time, usedSlotCount int) {
	if latency := now.Sub(startTime); usedSlotCount < maxUnqueuedSlotCount && l.unqueuedLatency == 0 {
		l.unqueuedLatency = latency
	} else if usedSlotCount < maxUnqueuedSlotCount {
		l.unqueuedLatency = min(latency, l.unqueuedLatency+l.unqueuedLatency/latencyRiseDivisor)
	}
	l.successCount++
	if elapsed := now.Sub(l.periodStartTime); elapsed > l.getPeriod() {
		l.slotCount = int(float64(l.successCount) * l.getPeriod().Seconds() / elapsed.Seconds())
		l.periodStartTime, l.successCount = now, 0
	}
}
