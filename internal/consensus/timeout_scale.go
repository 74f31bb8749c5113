package consensus

import (
	"sync"
	"time"
)

const (
	// A health message is late once it is overdue by half an election timeout.
	lateHealthInterval = healthInterval + electionTicks*tickInterval/2
	timeoutScaleStep   = 0.5
	// maxTimeoutScale keeps a leader's heartbeats well within the unscaled timeout of a follower.
	maxTimeoutScale      = 4
	timeoutScaleLifetime = 10 * time.Second
)

// timeoutScale lengthens this node's timeouts while its peers, or the node itself, are
// slow. An election or a new connection cannot cure an overload, and adds to it. Only
// a message that arrives raises the scale, so a failure is never detected later for
// its own silence. The zero value is ready to use, and safe for concurrent use.
type timeoutScale struct {
	mutex      sync.Mutex
	factor     float64
	expiryTime time.Time
}

// observeHealthInterval records the time between two health messages of one peer.
func (s *timeoutScale) observeHealthInterval(interval time.Duration) {
	if interval >= lateHealthInterval {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.factor, s.expiryTime = min(s.getFactorLocked()+timeoutScaleStep, maxTimeoutScale), time.Now().Add(timeoutScaleLifetime)
	}
}

func (s *timeoutScale) scaleDuration(duration time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Duration(s.getFactorLocked() * float64(duration))
}

func (s *timeoutScale) getFactorLocked() float64 {
	if time.Now().Before(s.expiryTime) {
		return s.factor
	}
	return 1
}
