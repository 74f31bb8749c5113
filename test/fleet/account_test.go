package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
)

func TestUsageInterpolatesBetweenSamples(t *testing.T) {
	samples := []sample{
		{counterTime: 1000},
		{counterTime: 2000, counterIdle: 1000, counterReceivedBytes: 100},
		{counterTime: 4000, counterIdle: 1000, counterStolen: 2000, counterReceivedBytes: 900},
	}
	growth := computeUsage(samples, time.UnixMilli(1500), time.UnixMilli(3500))
	require.Equal(t, 75.0, growth.getCPUPercent(counterStolen))
	require.Equal(t, 325.0, growth.getRate(counterReceivedBytes))
	require.Equal(t, 3000.0, computeUsage(samples, time.UnixMilli(0), time.UnixMilli(9000))[counterTime])
	require.Zero(t, computeUsage(samples, time.UnixMilli(5000), time.UnixMilli(9000)))

	work := bench.MachineWork{FarmMachine: bench.FarmMachine{SaveSteps: bench.SaveSteps{1, 1, 1, 9, 1}}}
	require.Equal(t, "more work, short of CPU; mostly in close", explainDelay(work, 2, growth, true))
	require.Equal(t, "waiting for others", explainDelay(work, 1, usage{}, false))
}

func TestLimitIsThatOfTheVolumesOrOfTheLinks(t *testing.T) {
	rate, _ := computeLimit(33e9, 30e9, 0.25)
	require.InEpsilon(t, 12e9, rate, 1e-9)
	rate, _ = computeLimit(33e9, 5e9, 0.25)
	require.InEpsilon(t, 4e9, rate, 1e-9)
}
