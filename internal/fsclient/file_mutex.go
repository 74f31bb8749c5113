package fsclient

import (
	"context"
	"time"
)

const appendPollInterval = 500 * time.Microsecond

// lockWithContext takes operations and mutex, between two appends, unless ctx ends while it waits for operations.
func (f *File) lockWithContext(ctx context.Context) error {
	if f.operations.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	f.mutex.Lock()
	for startTime := time.Now(); f.isAppendInProgress != nil && f.isAppendInProgress(time.Since(startTime)); {
		f.mutex.Unlock()
		time.Sleep(appendPollInterval)
		f.mutex.Lock()
	}
	f.isAppendInProgress = nil
	f.adoptObservedAttributes()
	return nil
}

func (f *File) lock() { _ = f.lockWithContext(context.Background()) }

// lockUnlessCutOff does not wait for a commit that is itself waiting for an outage to end.
func (f *File) lockUnlessCutOff(ctx context.Context) error {
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	return f.lockWithContext(ctx)
}

// WaitUnlessCutOff waits until done is closed, and fails like SyncUnlessCutOff if a commit of f is waiting for an outage to end.
func (f *File) WaitUnlessCutOff(ctx context.Context, done <-chan struct{}) error {
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (f *File) unlock() {
	f.mutex.Unlock()
	f.operations.Release(1)
}

func (f *File) publishAndUnlock() {
	f.publishState()
	f.unlock()
}

// waitForCommit needs mutex, which it releases until there is no backlog. It does not
// queue for operations, whose next holder may be waiting for the caller's append.
func (f *File) waitForCommit(ctx context.Context) error {
	for f.backlog != nil {
		awaited := f.backlog
		f.mutex.Unlock()
		err := f.backlogEnded.WaitUntil(ctx, func() bool {
			f.mutex.RLock()
			defer f.mutex.RUnlock()
			return f.backlog != awaited
		})
		f.mutex.Lock()
		if err != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
