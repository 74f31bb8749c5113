package volume

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
)

const (
	slowWriteDuration = 50 * time.Millisecond
	// minDiskRate, in bytes per second, sets the time that a save may additionally wait for
	// itself and earlier saves, so that a burst of large frames is not taken for a slow disk.
	minDiskRate = 50 << 20
)

// slowSaveDetector times the writes of saves. It cannot tell a slow disk from a shortage of CPU, so it must not set
// the rate of pre-sync (journal/shot-delivery.md). The zero value is ready for concurrent use.
type slowSaveDetector struct {
	pendingBytes  atomic.Int64
	slowWriteTime core.Progress
}

// hasSlowSaves reports whether a write was slow within maintenance.LoadLifetime.
func (d *slowSaveDetector) hasSlowSaves() bool {
	return time.Since(d.slowWriteTime.GetTime()) < maintenance.LoadLifetime
}

// beginSave times the write of a save until the caller calls end.
func (d *slowSaveDetector) beginSave(byteCount int64) (end func()) {
	queueDuration := time.Duration(d.pendingBytes.Add(byteCount)) * time.Second / minDiskRate
	deadline := time.Now().Add(slowWriteDuration + queueDuration)
	return func() {
		d.pendingBytes.Add(-byteCount)
		if time.Now().After(deadline) {
			slowSaveWrites.Inc()
			d.slowWriteTime.Record()
		}
	}
}
