package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTickMeter(t *testing.T) {
	var meter tickMeter
	now := time.Now()
	addTicks := func(interval, duration time.Duration) {
		for end := now.Add(duration); now.Before(end); {
			now = now.Add(interval)
			meter.addTick(now)
		}
	}
	addTicks(tickInterval, time.Second)
	require.EqualValues(t, 100, meter.reportedPercent.Load())
	addTicks(time.Minute, time.Minute)
	require.Greater(t, meter.getRate(), starvedTickRate, "one stall is no starvation")
	addTicks(tickInterval, 10*time.Second)
	addTicks(5*tickInterval, 3*time.Second)
	require.Less(t, meter.getRate(), starvedTickRate)

	meter.penaltyEndTime = now.Add(starvationPenalty)
	addTicks(tickInterval, starvationPenalty-time.Second)
	require.Zero(t, meter.reportedPercent.Load())
	addTicks(tickInterval, time.Second)
	require.Greater(t, meter.reportedPercent.Load(), uint32(95))
}
