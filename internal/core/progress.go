package core

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// progressPollInterval is how often WatchProgress reads its source.
const progressPollInterval = 250 * time.Millisecond

// Progress records when some work last advanced. The zero value has never advanced.
type Progress struct{ lastTime atomic.Pointer[time.Time] }

// Record notes that the work has advanced now.
func (p *Progress) Record() { p.lastTime.Store(new(time.Now())) }

// GetTime returns the time of the last Record, or the zero time.
func (p *Progress) GetTime() time.Time {
	if lastTime := p.lastTime.Load(); lastTime != nil {
		return *lastTime
	}
	return time.Time{}
}

// WithIdleTimeout returns a context that ends with cause once timeout has passed
// since both this call and the last Record.
func (p *Progress) WithIdleTimeout(ctx context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	return withRepeatedCheck(ctx, timeout, func() (time.Duration, error) {
		if remaining := timeout - time.Since(p.GetTime()); remaining > 0 {
			return remaining, nil
		}
		return 0, cause
	})
}

// CancelOnFailure returns a context that ends once check, which runs every interval, fails. That error is its cause.
func CancelOnFailure(ctx context.Context, interval time.Duration, check func() error) (context.Context, context.CancelFunc) {
	return withRepeatedCheck(ctx, interval, func() (time.Duration, error) { return interval, check() })
}

// withRepeatedCheck calls check after delay, and again after each delay that it returns, until its error ends the context.
func withRepeatedCheck(ctx context.Context, delay time.Duration, check func() (nextDelay time.Duration, err error)) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := startRepeatingTimer(delay, func() time.Duration {
		nextDelay, err := check()
		if err != nil {
			cancel(err)
			return 0
		}
		return nextDelay
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// WatchProgress calls onProgress soon after getTime advances. That tells a waiter
// that its queue is moving. Calls do not overlap, and none follows the return of stop.
func WatchProgress(getTime func() time.Time, onProgress func()) (stop func()) {
	previousTime := getTime()
	return startRepeatingTimer(progressPollInterval, func() time.Duration {
		if currentTime := getTime(); currentTime.After(previousTime) {
			previousTime = currentTime
			onProgress()
		}
		return progressPollInterval
	})
}

// startRepeatingTimer calls task after delay, and again after each positive delay that it
// returns. It starts no goroutine before the first call. stop waits for a call in progress.
func startRepeatingTimer(delay time.Duration, task func() (nextDelay time.Duration)) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	isStopped := false
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(delay, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isStopped {
			return
		}
		if nextDelay := task(); nextDelay > 0 {
			timer.Reset(nextDelay)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}
