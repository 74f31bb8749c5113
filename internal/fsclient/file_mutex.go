package fsclient

import (
	"context"
)

// lockWithContext takes operations and mutex, unless ctx ends while it waits.
func (f *File) lockWithContext(ctx context.Context) error {
	if f.operations.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	f.mutex.Lock()
	return nil
}

func (f *File) lock() { _ = f.lockWithContext(context.Background()) }

// lockUnlessCutOff does not wait for a commit that is itself waiting for an outage to end.
func (f *File) lockUnlessCutOff(ctx context.Context) error {
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	return f.lockWithContext(ctx)
}

func (f *File) unlock() {
	f.mutex.Unlock()
	f.operations.Release(1)
}

func (f *File) publishAndUnlock() {
	f.publishState()
	f.unlock()
}

// waitForCommit needs mutex, which it releases until there is no backlog.
func (f *File) waitForCommit(ctx context.Context) error {
	if f.backlog == nil {
		return nil
	}
	f.mutex.Unlock()
	if err := f.lockWithContext(ctx); err != nil {
		f.mutex.Lock()
		return err
	}
	f.operations.Release(1)
	return nil
}
