package volume

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// The rate of pre-sync halves for each halvingDuration that a save waits for the disk
	// beyond slowWriteDuration, and doubles in each recoveryDuration.
	slowWriteDuration = 50 * time.Millisecond
	halvingDuration   = 40 * time.Millisecond
	recoveryDuration  = 2 * time.Second
	// minDiskRate, in bytes per second, sets the time that a save may additionally wait for
	// itself and earlier saves, so that a burst of large frames is not taken for a slow disk.
	minDiskRate = 50 << 20
	// A backoff starts from maxBackoffRate and ends at minBackoffRate, in bytes per second.
	maxBackoffRate = 64 << 20
	minBackoffRate = 1 << 20
)

// presyncBackoff limits the bytes that pre-sync stores while the disk is too slow for saves.
// A queue in the device delays every sync behind it, so ordering the volume's own writes is not
// enough. The zero value has no limit, and is safe for concurrent use. See journal/presync-at-peak.md.
type presyncBackoff struct {
	pendingSaveBytes atomic.Int64

	mutex         sync.Mutex
	rate          float64 // As of reductionTime. Zero before the first slow write.
	reductionTime time.Time
	admissionTime time.Time
	admittedBytes float64 // At admissionTime.
}

func (b *presyncBackoff) getRateLocked() float64 {
	if b.rate == 0 {
		return math.Inf(1)
	}
	return b.rate * math.Exp2(time.Since(b.reductionTime).Seconds()/recoveryDuration.Seconds())
}

func (b *presyncBackoff) isActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getRateLocked() < maxBackoffRate
}

// beginSave times the write of a save until the caller calls end.
func (b *presyncBackoff) beginSave(byteCount int64) (end func()) {
	queueDuration := time.Duration(b.pendingSaveBytes.Add(byteCount)) * time.Second / minDiskRate
	deadline := time.Now().Add(slowWriteDuration + queueDuration)
	return func() {
		b.pendingSaveBytes.Add(-byteCount)
		if excess := time.Since(deadline); excess > 0 {
			b.reduceRate(excess)
		}
	}
}

// reduceRate counts the excess durations of overlapping writes once.
func (b *presyncBackoff) reduceRate(excess time.Duration) {
	slowSaveWrites.Inc()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	halvingCount := min(excess, time.Since(b.reductionTime)).Seconds() / halvingDuration.Seconds()
	b.rate = max(min(b.getRateLocked(), maxBackoffRate)/math.Exp2(halvingCount), minBackoffRate)
	b.reductionTime = time.Now()
}

// waitForAdmission returns once the current rate has paid for the previous admission.
func (b *presyncBackoff) waitForAdmission(ctx context.Context, byteCount int) error {
	for delay := b.tryAdmission(byteCount); delay > 0; delay = b.tryAdmission(byteCount) {
		if err := core.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}

func (b *presyncBackoff) tryAdmission(byteCount int) (delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay = time.Duration(b.admittedBytes/b.getRateLocked()*float64(time.Second)) - time.Since(b.admissionTime)
	if delay <= 0 {
		b.admissionTime, b.admittedBytes = time.Now(), float64(byteCount)
	}
	return delay
}
