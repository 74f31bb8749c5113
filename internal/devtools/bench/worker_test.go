package bench

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestWorkersShareTheLoadAndTheirResultsMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := NewDeliverOptions()
		options.Duration, options.FramesPerMinute, options.FrameSize, options.ShotFrameCount, options.LookupsPerSecond = 18*time.Second, 1000, 1000, 4, 50
		sharedDirectory, outputDirectory, startTime := t.TempDir(), t.TempDir(), time.Now().Add(time.Second)
		var workers errgroup.Group
		for index := range 6 {
			target := Target{Sites: []Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}, ClientCount: 1}
			target.Sites[index/2].Directories = []string{sharedDirectory}
			worker := Worker{Site: target.Sites[index/2].Name, Index: index % 2, Count: 2, StartTime: startTime}
			workers.Go(func() error {
				result, err := RunDeliverWorker(t.Context(), target, options, worker)
				if err != nil {
					return err
				}
				return worker.WriteResult(outputDirectory, "deliver", result)
			})
		}
		require.NoError(t, workers.Wait())
		merged, err := MergeResults([]string{outputDirectory})
		require.NoError(t, err)
		require.NoError(t, merged.CheckResults())
		report := merged.(*DeliverReport)
		require.Equal(t, 6, report.Target.ClientCount)
		require.Equal(t, 360, report.Publish.Count)
		require.Equal(t, 300, report.FrameSave.Count)
		require.Positive(t, report.RerenderDelivery.Count)
		frames, err := filepath.Glob(filepath.Join(sharedDirectory, "*", "*", "*.exr"))
		require.NoError(t, err)
		require.Len(t, frames, report.Audit.Count)

		_, err = MergeResults([]string{outputDirectory, outputDirectory})
		require.ErrorContains(t, err, "has 2 results")
		require.NoError(t, os.Remove(filepath.Join(outputDirectory, "deliver-c-1"+resultFileSuffix)))
		_, err = MergeResults([]string{outputDirectory})
		require.ErrorContains(t, err, "worker 1 of site c has 0 results")
		require.NoError(t, os.Remove(filepath.Join(outputDirectory, "deliver-c-0"+resultFileSuffix)))
		_, err = MergeResults([]string{outputDirectory})
		require.ErrorContains(t, err, "site c has no result")
	})
}

func TestResultOfAnOlderFormatIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "old"+resultFileSuffix)
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1, "workload": "deliver"}`), 0o600))
	_, err := MergeResults([]string{path})
	require.ErrorContains(t, err, "format version 1")
}
