package transfer

import (
	"sync"
	"time"
)

const (
	initialBandwidth = 100e6 / 8
	minBandwidth     = 10e6 / 8
	targetQueueDelay = 25 * time.Millisecond
	// The factors by which one sample changes the estimate.
	startupGain = 2
	probeGain   = 1.03
	minBackoff  = 0.7
)

// RateEstimator finds a link's bandwidth from the delay that its queue adds. The
// zero value is ready for concurrent use.
type RateEstimator struct {
	mutex         sync.Mutex
	bandwidth     float64
	previousDelay time.Duration
	hasSeenQueue  bool
}

// GetBandwidth returns the estimate in bytes per second.
func (e *RateEstimator) GetBandwidth() float64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.bandwidth == 0 {
		return initialBandwidth
	}
	return e.bandwidth
}

// AddSample takes the queueing delay of one round trip during which transfers were
// waiting for the link. The estimate holds while a queue drains.
func (e *RateEstimator) AddSample(queueDelay, roundTrip time.Duration, maxBandwidth float64) {
	bandwidth := e.GetBandwidth()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case queueDelay <= targetQueueDelay && !e.hasSeenQueue:
		bandwidth *= startupGain
	case queueDelay <= targetQueueDelay:
		bandwidth *= probeGain
	case queueDelay >= e.previousDelay:
		e.hasSeenQueue = true
		bandwidth *= max(1-queueDelay.Seconds()/roundTrip.Seconds()/2, minBackoff)
	}
	e.bandwidth, e.previousDelay = min(max(bandwidth, minBandwidth), maxBandwidth), queueDelay
}

// IsBacklogged reports whether a transfer is waiting for the link.
func (p *Pacer) IsBacklogged() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isTimerSet
}
