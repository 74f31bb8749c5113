package protocol

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A Raft append costs every replica an fsync and four messages, however few records it has.
// So imports and saves are proposed together, batchInterval apart. Urgent ones go earlier,
// within a budget of the same rate.
const (
	batchInterval    = 10 * time.Millisecond
	urgentBatchBurst = 16
)

// batchLimiter decides when the next batch may be proposed. Times are uptimes.
type batchLimiter struct {
	batchCount uint64
	nextTime   time.Duration
	// urgentRefillTime is when the token bucket of urgent batches is full again.
	urgentRefillTime time.Duration
}

func (l *batchLimiter) allowsBatch(now time.Duration, isUrgent bool) bool {
	return now >= l.nextTime || isUrgent && l.urgentRefillTime-now <= (urgentBatchBurst-1)*batchInterval
}

func (l *batchLimiter) recordBatch(now time.Duration) {
	if now < l.nextTime {
		l.urgentRefillTime = min(max(l.urgentRefillTime, now)+batchInterval, now+urgentBatchBurst*batchInterval)
	}
	l.batchCount++
	l.nextTime = now + batchInterval
}

// isBulkRecord reports whether record saves a file without inline bytes, or is the work of placement or expiry.
func isBulkRecord(record *pb.Record) bool {
	return len(record.GetInlineData()) == 0 && slices.ContainsFunc(record.GetEffects(), func(effect *pb.Effect) bool {
		return effect.GetAddVersion() != nil || effect.GetAddLocation() != nil || effect.GetDropLocation() != nil || effect.GetExpire() != nil
	})
}

// markUrgent makes the records up to vector urgent, because an operation waits for them.
func (e *Engine) markUrgent(vector core.Vector) {
	for stream := range e.streams.all() {
		e.inboxes[stream].urgent = max(e.inboxes[stream].urgent, vector.Get(stream))
	}
}

// isBatchDue never delays a full segment, so batching does not limit a catch-up.
func (e *Engine) isBatchDue() bool {
	size, isUrgent := 0, e.hasUrgentSave
	for stream := range e.streams.all() {
		queue := &e.inboxes[stream]
		size, isUrgent = size+queue.size, isUrgent || queue.urgent > queue.proposed
	}
	return size >= segmentSize || e.batchLimiter.allowsBatch(e.uptime, isUrgent)
}

// proposeBatch proposes the waiting imports and releases the waiting saves, if a batch is due.
func (e *Engine) proposeBatch() {
	if e.isBatchDue() && (e.proposeImports() || e.hasWaitingSave) {
		e.batchLimiter.recordBatch(e.uptime)
		e.hasWaitingSave, e.hasUrgentSave = false, false
		e.resumeTasks()
	}
}

// waitForBatch delays only a save that waits for another site anyway, so serial local operations stay fast.
func (t *task) waitForBatch(mutation *pb.Mutation) error {
	if !waitsForOutage(mutation) || t.isOnlySite() {
		return nil
	}
	isInline := func(chunk *pb.Chunk) bool { return len(chunk.GetInlineData()) > 0 }
	t.hasWaitingSave = true
	t.hasUrgentSave = t.hasUrgentSave || slices.ContainsFunc(mutation.GetCommitFile().GetVersion().GetChunks(), isInline)
	batchCount := t.batchLimiter.batchCount
	if err := t.waitUntil(func() bool { return t.batchLimiter.batchCount > batchCount }); err != nil {
		return err
	}
	return t.checkActive()
}

// GetBatchDelay returns the time until Advance can propose what it has deferred, if there is anything.
func (e *Engine) GetBatchDelay() (delay time.Duration, isDeferred bool) {
	isDeferred = e.hasWaitingSave
	for stream := range e.streams.all() {
		isDeferred = isDeferred || e.inboxes[stream].proposed < e.inboxes[stream].received
	}
	return e.batchLimiter.nextTime - e.uptime, isDeferred && e.uptime < e.batchLimiter.nextTime
}
