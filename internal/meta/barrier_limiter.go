package meta

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A replica starts at most sharedBarrierRate barriers a second for isolated requests, after a
	// burst. Each costs the leader and a quorum two messages, far more than the lookup behind it.
	sharedBarrierRate  = 250
	sharedBarrierBurst = 25
	// A request is isolated if its client received no response during the last sequenceGap. The
	// others may be steps of one operation, whose delays would add up, so they never wait.
	sequenceGap = 8 * time.Millisecond
)

// barrierLimiter makes the requests of many slow clients share barriers. It is safe for concurrent use.
type barrierLimiter struct {
	passBarrier func() error
	limiter     *rate.Limiter

	mutex   sync.Mutex
	delayed *delayedBarrier // Not started yet, so it covers every caller that finds it here.
}

type delayedBarrier struct {
	done chan struct{} // Closed once err is set.
	err  error
}

func newBarrierLimiter(passBarrier func() error) *barrierLimiter {
	return &barrierLimiter{passBarrier: passBarrier, limiter: rate.NewLimiter(sharedBarrierRate, sharedBarrierBurst)}
}

// passSharedBarrier returns the outcome of a call of passBarrier that starts after this one.
func (l *barrierLimiter) passSharedBarrier() error {
	barrier, isFirst := l.joinBarrier()
	if !isFirst {
		<-barrier.done
		return barrier.err
	}
	defer close(barrier.done)
	time.Sleep(l.limiter.Reserve().Delay())
	l.mutex.Lock()
	l.delayed = nil
	l.mutex.Unlock()
	barrier.err = l.passBarrier()
	return barrier.err
}

func (l *barrierLimiter) joinBarrier() (barrier *delayedBarrier, isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isFirst = l.delayed == nil; isFirst {
		l.delayed = &delayedBarrier{done: make(chan struct{})}
	}
	return l.delayed, isFirst
}
