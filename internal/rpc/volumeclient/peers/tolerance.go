package peers

import (
	"math"
	"sync"
	"time"
)

// On a quiet site, an answer is late after minLateness and latenessFactor times the typical duration.
const (
	minLateness    = 50 * time.Millisecond
	latenessFactor = 2
)

// The scale of that limit settles where lateShare of the answers of peers that do not lag are late.
const (
	lateShare = 0.01
	scaleStep = 0.1
	maxScale  = 16
	// excessHalfLife lowers the limit after a load also where answers are few, as are heartbeats.
	excessHalfLife = 3 * time.Second
)

// Tolerance decides which answers of one kind are late. A load that delays all peers at random raises its limit, because
// repeating those requests elsewhere would only add to the load. The zero value is ready for concurrent use.
type Tolerance struct {
	mutex      sync.Mutex
	excess     float64 // The scale minus one, at updateTime.
	updateTime time.Time
}

// GetLateDuration returns when an answer is late, if typicalDuration is what others of its batch took.
func (t *Tolerance) GetLateDuration(typicalDuration time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Duration(t.getScaleLocked() * float64(minLateness+latenessFactor*typicalDuration))
}

func (t *Tolerance) getScaleLocked() float64 {
	return 1 + applyDecay(t.excess, t.updateTime, excessHalfLife)
}

// applyDecay returns what remains now of value, which dates from startTime.
func applyDecay(value float64, startTime time.Time, halfLife time.Duration) float64 {
	const negligibleValue = 0.005
	if value < negligibleValue {
		return 0
	}
	return value * math.Exp2(-time.Since(startTime).Seconds()/halfLife.Seconds())
}

// RecordAnswer counts one answer of peer, or one that is already overdue.
func (t *Tolerance) RecordAnswer(peer *Monitor, isLate bool) {
	wasLagging := peer.IsLagging()
	peer.scoreAnswer(isLate)
	factor := 1 - scaleStep*lateShare
	if isLate {
		factor = 1 + scaleStep
	}
	if !wasLagging {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.excess, t.updateTime = min(max(t.getScaleLocked()*factor, 1), maxScale)-1, time.Now()
	}
}
