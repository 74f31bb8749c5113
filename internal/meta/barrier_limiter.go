package meta

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A barrier costs the leader and a quorum two messages each, far more than the request behind it.
// So after a burst, a barrierLimiter starts only sharedBarrierRate a second.
const (
	sharedBarrierRate  = 250
	sharedBarrierBurst = 25
)

// barrierLimiter makes the requests of many slow clients share barriers. It is safe for concurrent use.
type barrierLimiter[Outcome any] struct {
	passBarrier func() Outcome
	limiter     *rate.Limiter

	mutex   sync.Mutex
	delayed *delayedBarrier[Outcome] // Not started yet, so it covers every caller that finds it here.
}

type delayedBarrier[Outcome any] struct {
	done    chan struct{} // Closed once outcome is set.
	outcome Outcome
}

func newBarrierLimiter[Outcome any](passBarrier func() Outcome) *barrierLimiter[Outcome] {
	return &barrierLimiter[Outcome]{passBarrier: passBarrier, limiter: rate.NewLimiter(sharedBarrierRate, sharedBarrierBurst)}
}

// passSharedBarrier returns the outcome of a call of passBarrier that starts after this one.
func (l *barrierLimiter[Outcome]) passSharedBarrier() Outcome {
	barrier, isFirst := l.joinBarrier()
	if !isFirst {
		<-barrier.done
		return barrier.outcome
	}
	defer close(barrier.done)
	time.Sleep(l.limiter.Reserve().Delay())
	l.mutex.Lock()
	l.delayed = nil
	l.mutex.Unlock()
	barrier.outcome = l.passBarrier()
	return barrier.outcome
}

func (l *barrierLimiter[Outcome]) joinBarrier() (barrier *delayedBarrier[Outcome], isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFirst = l.delayed == nil
	if isFirst {
		l.delayed = &delayedBarrier[Outcome]{done: make(chan struct{})}
	}
	return l.delayed, isFirst
}
