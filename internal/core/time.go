package core

import (
	"context"
	"math"
	"time"
)

// ConvertToNanoseconds clamps a time to the range of int64 nanoseconds, the years 1678 to 2262.
func ConvertToNanoseconds(seconds, nanoseconds int64) int64 {
	const limit = math.MaxInt64/int64(time.Second) - 1
	return min(max(seconds, -limit), limit)*int64(time.Second) + nanoseconds
}

// Sleep waits for duration. It returns ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 { // Under synctest, the race detector crashes if two goroutines receive from expired timers at once.
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tickOrigin is the phase of all periodic work of this process. Waking an idle process costs far more
// than most periodic tasks, so tasks whose intervals are multiples of each other share their wakeups.
var tickOrigin = time.Now()

// GetTickDelay returns the time until the next multiple of interval after the start of this process.
func GetTickDelay(interval time.Duration) time.Duration {
	if interval <= 0 {
		return 0
	}
	return interval - (time.Since(tickOrigin)%interval+interval)%interval // A fake clock can precede tickOrigin.
}

// SleepUntilTick is Sleep for GetTickDelay(interval). It skips a tick that is less than half an interval away.
func SleepUntilTick(ctx context.Context, interval time.Duration) error {
	delay := GetTickDelay(interval)
	if delay < interval/2 {
		delay += interval
	}
	return Sleep(ctx, delay)
}

// RunPeriodically calls task at once, and again after each SleepUntilTick, until ctx ends.
func RunPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for err := ctx.Err(); err == nil; err = SleepUntilTick(ctx, interval) {
		task()
	}
}
