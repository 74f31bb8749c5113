package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestVolumesWorkersReadEachOthersFrames(t *testing.T) {
	site, startTime := newSharedDirectoryTarget(t).Sites[0], time.Now()
	reports := make([]*VolumesReport, 3)
	var workers errgroup.Group
	for index := range reports {
		reports[index] = &VolumesReport{Options: VolumesOptions{FrameCount: 5, FrameSize: 1000, StreamCount: 2}}
		workers.Go(func() error {
			return reports[index].measureThroughput(t.Context(), site, Worker{Index: index, Count: len(reports), StartTime: startTime})
		})
	}
	require.NoError(t, workers.Wait())
	merged, err := mergeVolumesReports(reports)
	require.NoError(t, err)
	require.Equal(t, max(reports[0].ReadSeconds, reports[1].ReadSeconds, reports[2].ReadSeconds), merged.ReadSeconds)

	reports[1].Options.FrameCount++
	_, err = mergeVolumesReports(reports)
	require.ErrorContains(t, err, "options")
}

func TestWaitForUsageSurvivesAFailedPollAndReportsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pollCount := uint64(0)
		readUsage := func() (siteUsage, error) {
			pollCount++
			if pollCount == 2 {
				return siteUsage{}, context.DeadlineExceeded
			}
			return siteUsage{bytesByVolume: []uint64{min(pollCount, 5)}}, nil
		}
		duration, err := waitForUsage(t.Context(), readUsage, func(usage siteUsage) bool { return usage.bytesByVolume[0] == 5 })
		require.NoError(t, err)
		require.Equal(t, 5*statusPollInterval, duration)
		_, err = waitForUsage(t.Context(), readUsage, func(usage siteUsage) bool { return usage.bytesByVolume[0] == 6 })
		require.ErrorContains(t, err, "stored [5] bytes for 1m0s")
	})
}
