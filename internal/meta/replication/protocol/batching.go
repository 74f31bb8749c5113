package protocol

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A Raft append costs every replica an fsync and three messages, however few records it has. So imports
// and saves are proposed together. What is waiting decides how long after the previous batch.
const (
	// acknowledgementInterval applies to records whose site waits for this one's acknowledgement.
	acknowledgementInterval = 3 * time.Millisecond
	saveInterval            = 8 * time.Millisecond
	bulkInterval            = 25 * time.Millisecond
	// Urgent batches go at once, within a budget of one per urgentBatchInterval.
	urgentBatchInterval = 10 * time.Millisecond
	urgentBatchBurst    = 16
)

// batchLimiter decides when the next batch may be proposed. Times are uptimes.
type batchLimiter struct {
	batchCount uint64
	lastTime   time.Duration
	// urgentRefillTime is when the token bucket of urgent batches is full again.
	urgentRefillTime time.Duration
}

// batchDemand describes the work that waits for a batch.
type batchDemand struct {
	interval time.Duration
	isUrgent bool
}

func (l *batchLimiter) getDueTime(demand batchDemand) time.Duration {
	if demand.isUrgent {
		return min(l.lastTime+demand.interval, l.urgentRefillTime-(urgentBatchBurst-1)*urgentBatchInterval)
	}
	return l.lastTime + demand.interval
}

func (l *batchLimiter) recordBatch(now time.Duration, demand batchDemand) {
	if now < l.lastTime+demand.interval {
		l.urgentRefillTime = max(l.urgentRefillTime, now) + urgentBatchInterval
	}
	l.batchCount++
	l.lastTime = now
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

// getBatchDemand never delays a full segment, so batching does not limit a catch-up.
func (e *Engine) getBatchDemand() (demand batchDemand, hasWork bool) {
	demand, hasWork = batchDemand{interval: bulkInterval, isUrgent: e.hasUrgentSave}, e.hasWaitingSave
	size := 0
	for stream := range e.streams.all() {
		if queue := &e.inboxes[stream]; queue.proposed < queue.received {
			size, demand.isUrgent, hasWork = size+queue.size, demand.isUrgent || queue.urgent > queue.proposed, true
			if e.acknowledgesStream(stream) {
				demand.interval = acknowledgementInterval
			}
		}
	}
	if size >= segmentSize {
		demand.interval = 0
	} else if e.hasWaitingSave || demand.isUrgent {
		demand.interval = min(demand.interval, saveInterval)
	}
	return demand, hasWork
}

// proposeBatch proposes the waiting imports and releases the waiting saves, if a batch is due.
func (e *Engine) proposeBatch() {
	demand, hasWork := e.getBatchDemand()
	if hasWork && e.uptime >= e.batchLimiter.getDueTime(demand) && (e.proposeImports() || e.hasWaitingSave) {
		e.batchLimiter.recordBatch(e.uptime, demand)
		e.hasWaitingSave, e.hasUrgentSave = false, false
		e.resumeTasks()
	}
}

// waitForBatch delays only a save that waits for another site anyway, so serial local operations stay fast.
func (t *task) waitForBatch(mutation *pb.Mutation) error {
	if !isDurableSave(mutation) || t.isOnlySite() {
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

// GetAdvanceDelay returns the time until Advance can do what it has deferred, if there is anything.
func (e *Engine) GetAdvanceDelay() (delay time.Duration, isDeferred bool) {
	if e.uptime < e.yieldEndTime {
		return e.yieldEndTime - e.uptime, true
	}
	demand, hasWork := e.getBatchDemand()
	delay = e.batchLimiter.getDueTime(demand) - e.uptime
	return delay, hasWork && delay > 0
}
