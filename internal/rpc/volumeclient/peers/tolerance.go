package peers

import (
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
)

// Tolerance decides which answers of one kind are late. A load that delays all peers at random raises its limit, because
// repeating those requests elsewhere would only add to the load. The zero value is ready for concurrent use.
type Tolerance struct {
	mutex  sync.Mutex
	excess float64 // The scale minus one.
}

// GetLateDuration returns when an answer is late, if typicalDuration is what others of its batch took.
func (t *Tolerance) GetLateDuration(typicalDuration time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Duration((1 + t.excess) * float64(minLateness+latenessFactor*typicalDuration))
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
		t.excess = min(max((1+t.excess)*factor, 1), maxScale) - 1
	}
}
