package core

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RunPeriodically calls task at once, and again interval after each return, until ctx ends.
func RunPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for err := ctx.Err(); err == nil; err = Sleep(ctx, interval) {
		task()
	}
}
