package volume

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

const (
	// The rate of pre-sync halves for each halvingDuration that a save waits for the disk
	// beyond slowWriteDuration, and doubles in each recoveryDuration.
	slowWriteDuration = 50 * time.Millisecond
	halvingDuration   = 40 * time.Millisecond
	recoveryDuration  = 2 * time.Second
	// standingQueueDuration is how long every save must have been slow before the rate falls. A single stall,
	// such as a paused virtual processor, is no queue, and less pre-sync would not shorten it.
	standingQueueDuration = 300 * time.Millisecond
	// spareDivisor is the number of a site's spare machines for each slow disk that its stripes can avoid.
	spareDivisor = 4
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
	slowStartTime time.Time // The start of the first of the consecutive slow writes, or zero after a fast one.
	slowEndTime   time.Time // The end of that write.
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
	startTime := time.Now()
	return func() {
		b.pendingSaveBytes.Add(-byteCount)
		b.recordWrite(startTime, time.Since(startTime)-slowWriteDuration-queueDuration)
	}
}

// recordWrite reduces the rate if a write that started after an earlier slow one had ended is slow too, and none has
// been fast for standingQueueDuration. It counts the excess durations of overlapping writes once.
func (b *presyncBackoff) recordWrite(startTime time.Time, excess time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if excess <= 0 {
		b.slowStartTime = time.Time{}
		return
	}
	slowSaveWrites.Inc()
	if b.slowStartTime.IsZero() {
		b.slowStartTime, b.slowEndTime = startTime, time.Now()
	}
	if startTime.Before(b.slowEndTime) || time.Since(b.slowStartTime) < standingQueueDuration {
		return
	}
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

// canAvoidSlowDisks reports whether a chunk of chunkLength bytes becomes a stripe, at a site with so few slow disks that
// saves and pre-sync use spares instead. A primary that waited regardless would fill the window of the whole site's pre-sync.
func (s *server) canAvoidSlowDisks(chunkLength int) bool {
	layout := s.getSaveLayout(chunkLength)
	if !layout.IsCoded() || !s.disk.backoff.isActive() {
		return false
	}
	slowCount := 1 + len(s.network.ListNames(func(peer *peers.Peer) bool { return !s.network.isSelf(peer) && peer.GetStatus().GetHasSlowDisk() }))
	return slowCount*spareDivisor <= len(peers.SelectMachines(s.network.List(s.node.Site)))-layout.GetWidth()
}
