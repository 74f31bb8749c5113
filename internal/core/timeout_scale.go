package core

import (
	"sync"
	"time"
)

const (
	timeoutScaleStep = 0.5
	// maxTimeoutScale keeps a Raft leader's heartbeats well within the unscaled timeout of a follower.
	maxTimeoutScale      = 4
	timeoutScaleLifetime = 10 * time.Second
)

// TimeoutScale lengthens the timeouts of a process while its peers, or the process itself, are
// slow. An election, a hedge or a new connection cannot cure an overload, and adds to it. Only
// a message that arrives raises the scale, so a failure is never detected later for
// its own silence. The zero value is ready to use, and safe for concurrent use.
type TimeoutScale struct {
	mutex      sync.Mutex
	factor     float64
	expiryTime time.Time
}

// RecordLateMessage raises the scale by one step.
func (s *TimeoutScale) RecordLateMessage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.factor, s.expiryTime = min(s.getFactorLocked()+timeoutScaleStep, maxTimeoutScale), time.Now().Add(timeoutScaleLifetime)
}

// ScaleDuration returns duration times the current scale.
func (s *TimeoutScale) ScaleDuration(duration time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Duration(s.getFactorLocked() * float64(duration))
}

func (s *TimeoutScale) getFactorLocked() float64 {
	if time.Now().Before(s.expiryTime) {
		return s.factor
	}
	return 1
}
