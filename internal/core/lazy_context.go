package core

import (
	"context"
	"sync"
	"sync/atomic"
)

// lazyContext is the result of DeriveLazily.
type lazyContext struct {
	context.Context // The parent.
	derive          func(context.Context) (context.Context, context.CancelFunc)

	derived    atomic.Pointer[context.Context]
	mutex      sync.Mutex
	cancel     context.CancelFunc // Of derived.
	isCanceled bool
}

// DeriveLazily is derive(parent), which it calls only at the first Done or Err. Work that never waits then costs no timer.
// derive must add no deadline and no value.
func DeriveLazily(parent context.Context, derive func(context.Context) (context.Context, context.CancelFunc)) (context.Context, context.CancelFunc) {
	c := &lazyContext{Context: parent, derive: derive}
	return c, c.cancelDerived
}

func (c *lazyContext) getDerived() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancel == nil {
		derived, cancel := c.derive(c.Context)
		c.derived.Store(&derived)
		if c.cancel = cancel; c.isCanceled {
			cancel()
		}
	}
	return *c.derived.Load()
}

func (c *lazyContext) cancelDerived() {
	c.mutex.Lock()
	cancel := c.cancel
	c.isCanceled = true
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (c *lazyContext) Done() <-chan struct{} { return c.getDerived().Done() }

func (c *lazyContext) Err() error { return c.getDerived().Err() }

// Value lets context.Cause, which calls Err first, find the derived context.
func (c *lazyContext) Value(key any) any {
	if derived := c.derived.Load(); derived != nil {
		return (*derived).Value(key)
	}
	return c.Context.Value(key)
}
