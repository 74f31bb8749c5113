package core

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeriodicTasksShareTheirWakeups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		for taskDuration := time.Duration(0); taskDuration < 2*interval; taskDuration += 7 * time.Millisecond {
			require.NoError(t, Sleep(t.Context(), taskDuration))
			startTime := time.Now()
			require.NoError(t, SleepUntilTick(t.Context(), interval))
			require.Zero(t, time.Since(tickOrigin)%interval)
			require.InDelta(t, interval, time.Since(startTime), float64(interval/2))
		}
	})
}
