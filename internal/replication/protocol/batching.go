package protocol

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A Raft entry costs every replica an fsync and four messages, however few records it has.
// So imports are importInterval apart, and urgent ones have a budget of the same rate.
const (
	importInterval    = 10 * time.Millisecond
	urgentImportBurst = 16
)

// importLimiter decides when the next import may be proposed. Times are uptimes.
type importLimiter struct {
	nextTime time.Duration
	// urgentRefillTime is when the token bucket of urgent imports is full again.
	urgentRefillTime time.Duration
}

func (l *importLimiter) allowsImport(now time.Duration, isUrgent bool) bool {
	return now >= l.nextTime || isUrgent && l.urgentRefillTime-now <= (urgentImportBurst-1)*importInterval
}

func (l *importLimiter) recordImport(now time.Duration) {
	if now < l.nextTime {
		l.urgentRefillTime = min(max(l.urgentRefillTime, now)+importInterval, now+urgentImportBurst*importInterval)
	}
	l.nextTime = now + importInterval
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

// isImportDue never delays a full segment, so batching does not limit a catch-up.
func (e *Engine) isImportDue() bool {
	size, isUrgent := 0, false
	for stream := range e.streams.all() {
		queue := &e.inboxes[stream]
		size, isUrgent = size+queue.size, isUrgent || queue.urgent > queue.proposed
	}
	return size >= segmentSize || e.importLimiter.allowsImport(e.uptime, isUrgent)
}

// GetImportDelay returns the time until Advance can import records that it has deferred, if there are any.
func (e *Engine) GetImportDelay() (delay time.Duration, isDeferred bool) {
	for stream := range e.streams.all() {
		if queue := &e.inboxes[stream]; queue.proposed < queue.received && e.uptime < e.importLimiter.nextTime {
			return e.importLimiter.nextTime - e.uptime, true
		}
	}
	return 0, false
}
