package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVerifyContentDetectsWrongReads(t *testing.T) {
	for _, size := range []int64{contentHeaderSize + 8, 100_000, maxBlockSize, 2*maxBlockSize + 1} {
		path := filepath.Join(t.TempDir(), "frame")
		renderContent := func(fileID, generation uint64) []byte {
			_, err := writeContent(path, contentHeader{FileID: fileID, Generation: generation, Size: size})
			require.NoError(t, err)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			return content
		}
		expected := contentHeader{FileID: 1, Generation: 2, Size: size}
		_, err := verifyContent(path, expected)
		require.ErrorIs(t, err, errDangling)
		for name, test := range map[string]struct {
			content       []byte
			expectedError error
		}{
			"same generation":  {renderContent(1, 2), nil},
			"newer generation": {renderContent(1, 3), nil},
			"older generation": {renderContent(1, 1), errStale},
			"another file":     {renderContent(2, 2), errTorn},
			"mixed":            {append(renderContent(1, 2)[:size-8], renderContent(1, 3)[size-8:]...), errTorn},
			"short":            {renderContent(1, 2)[:size-1], errTorn},
			"padded":           {append(renderContent(1, 2), 0), errTorn},
			"empty":            {nil, errTorn},
		} {
			require.NoError(t, os.WriteFile(path, test.content, fileMode))
			_, err := verifyContent(path, expected)
			require.ErrorIs(t, err, test.expectedError, "%s, size %d", name, size)
		}
	}
}

func TestScheduleIsOpenLoopAndCountsMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := schedule{startTime: time.Now(), duration: time.Second, timeout: time.Minute}
		recorder := latencyRecorder{timeout: load.timeout}
		stallEndTime := load.startTime.Add(2 * time.Second)
		load.runOperations(t.Context(), 100, func(ctx context.Context, index int, scheduledTime time.Time) {
			err := sleepUntil(ctx, stallEndTime)
			if index == 0 {
				err = errors.New("injected")
			}
			recorder.recordSample(time.Since(scheduledTime), err)
		})
		expected := LatencySummary{Count: 100, MissCount: 1, FirstError: "injected", P50Milliseconds: 1500, P99Milliseconds: 1990, MaxMilliseconds: 60_000}
		require.Equal(t, expected, recorder.buildSummary())
	})
}

func TestPublishFloor(t *testing.T) {
	const millisecond = time.Millisecond
	target := Target{Sites: []Site{
		{Name: "lon", RoundTrips: map[string]time.Duration{"sof": 80 * millisecond, "sel": 240 * millisecond}},
		{Name: "sof", RoundTrips: map[string]time.Duration{"lon": 80 * millisecond, "sel": 250 * millisecond}},
		{Name: "sel", RoundTrips: map[string]time.Duration{"lon": 240 * millisecond, "sof": 250 * millisecond}},
	}}
	require.Equal(t, 200*millisecond, target.computePublishFloor(0, 0))
	require.Equal(t, 240*millisecond, target.computePublishFloor(1, 0))
	require.Equal(t, 400*millisecond, target.computePublishFloor(2, 0))
}

func newSharedDirectoryTarget(t *testing.T) Target {
	directories := []string{t.TempDir()}
	target, err := NewTarget([]Site{{Name: "a", Directories: directories}, {Name: "b", Directories: directories}})
	require.NoError(t, err)
	return target
}

func TestDeliverOnOneSharedDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := NewDeliverOptions()
		options.Duration, options.FramesPerMinute, options.FrameSize, options.ShotFrameCount = 12*time.Second, 2000, 1000, 4
		options.LookupsPerSecond = 49.99 // A local directory shows a frame while it is written, so none may coincide with a save.
		report, err := RunDeliver(t.Context(), newSharedDirectoryTarget(t), options)
		require.NoError(t, err)
		require.NoError(t, report.CheckResults())
		require.InDelta(t, 2000, report.AchievedFramesPerMinute, 1)
		require.Equal(t, 240, report.Publish.Count)
		require.Positive(t, report.RerenderDelivery.Count)
		require.Positive(t, report.Lookup.Count)
		require.Positive(t, report.Listing.Count)
		require.Equal(t, 400-options.ShotFrameCount*report.ShotDelivery.Count, report.Audit.Count)
	})
}

func TestStudioMixUsesEveryMethod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, options := newSharedDirectoryTarget(t), NewDeliverOptions()
		options.Mix, options.Duration, options.FramesPerMinute, options.FrameSize, options.ShotFrameCount = MixStudio, 8*time.Second, 1999, 1000, 4
		options.LookupsPerSecond = 0
		report, err := RunDeliver(t.Context(), target, options)
		require.NoError(t, err)
		require.NoError(t, report.CheckResults())
		require.Equal(t, 160, report.PublishScript.Count)
		require.Positive(t, report.LongListing.Count)
		for _, pattern := range []string{
			"frames-hot/*/*/v003/manifest-*.json", "frames-hot/*/*/v003/depth0.*.exr", "frames-hot/*/*/logs/*.log", "publish/*/*/latest-*/frame.exr",
		} {
			matches, err := filepath.Glob(target.Sites[0].GetPath(0, filepath.Join(report.Directory, studioShowPath, pattern)))
			require.NoError(t, err)
			require.NotEmpty(t, matches, pattern)
		}
	})
}

func TestStudioFrameSizesHaveTheRequestedMean(t *testing.T) {
	const frameCount = 200_000
	for _, mean := range []int64{StudioFrameSize, largeFrameSize} {
		run := deliverRun{options: DeliverOptions{Mix: MixStudio, FrameSize: mean}}
		var totalSize, maxSize int64
		for number := range frameCount {
			size := run.getFrameSize(frameID{Number: number})
			totalSize, maxSize = totalSize+size, max(maxSize, size)
		}
		require.InEpsilon(t, mean, totalSize/frameCount, 0.03)
		require.GreaterOrEqual(t, maxSize, int64(largeFrameSize))
	}
}

func TestManifestAheadOfItsFrameVoidsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := newDeliverRun(newSharedDirectoryTarget(t), NewDeliverOptions(), Worker{Count: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, run.createDirectories(ctx))
		run.saveFrame(ctx, 0, time.Now())
		run.sites[0].lastFrame.Generation++
		run.publishManifest(ctx, 0, time.Now())
		report, err := mergeDeliverResults([]*DeliverResult{run.buildResult(time.Second)})
		require.NoError(t, err)
		require.Equal(t, 1, report.WrongReads.Stale)
		require.Equal(t, 1, report.FrameDelivery.MissCount)
		require.ErrorContains(t, report.CheckResults(), "void")
	})
}
