package bench

import (
	"testing"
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
