package bench

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// newSmallFarmOptions renders 150 frames at the first of three sites, and 15 at each other. A local
// directory shows a frame while it is written, so no lookup may coincide with a save.
func newSmallFarmOptions() DeliverOptions {
	options := NewDeliverOptions()
	options.Mix, options.Duration, options.FramesPerMinute, options.FrameSize, options.ShotFrameCount = MixFarm, 10*time.Second, 1080, 1000, 4
	options.LookupsPerSecond, options.ListingsPerSecond, options.Farm.RerenderDelay, options.Timeout = 49.99, 1.99, 2*time.Second, 5*time.Second
	return options
}

// runFarmWorkers runs sites of 5, 1 and 2 workers on one directory, and calls interfere at the start of the load.
func runFarmWorkers(t *testing.T, options DeliverOptions, interfere func(burstDirectory string)) *DeliverReport {
	sharedDirectory, outputDirectory, startTime := t.TempDir(), t.TempDir(), time.Now().Add(time.Second)
	var workers errgroup.Group
	for siteIndex, workerCount := range []int{5, 1, 2} {
		for index := range workerCount {
			target := Target{Sites: []Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}, ClientCount: 1}
			target.Sites[siteIndex].Directories = []string{sharedDirectory}
			worker := Worker{Site: target.Sites[siteIndex].Name, Index: index, Count: workerCount, StartTime: startTime}
			workers.Go(func() error {
				result, err := RunDeliverWorker(t.Context(), target, options, worker)
				if err != nil {
					return err
				}
				return worker.WriteResult(outputDirectory, "deliver", result)
			})
		}
	}
	time.Sleep(time.Until(startTime))
	directories, err := filepath.Glob(filepath.Join(sharedDirectory, "*", studioShowPath, "frames-hot/*/*/*"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	interfere(directories[0])
	require.NoError(t, workers.Wait())
	report, err := MergeResults([]string{outputDirectory})
	require.NoError(t, err)
	return report.(*DeliverReport)
}

func TestFarmSharesItsShotsBetweenUnequalSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := runFarmWorkers(t, newSmallFarmOptions(), func(string) {})
		require.NoError(t, report.CheckResults())
		require.Equal(t, 180, report.FrameSave.Count)
		require.Equal(t, 150, report.Farm.SavesBySite["a"].Count)
		require.Equal(t, 200, report.Publish.Count)
		require.Equal(t, 8, report.ShotDelivery.Count)
		require.Equal(t, 4, report.RerenderDelivery.Count)
		require.Equal(t, 180-4*4, report.Audit.Count)
		require.Positive(t, report.Lookup.Count)
		require.Positive(t, report.Listing.Count)
		phases := report.Farm.ListPhases()
		require.Len(t, phases[0].Machines, 8)
		require.GreaterOrEqual(t, phases[2].Start, phases[0].GetEnd(1))
		var text strings.Builder
		report.WriteText(&text)
		require.Contains(t, text.String(), "frame save at c\t15\t0")
	})
}

func TestFarmDeliversToEverySite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newSmallFarmOptions()
		options.Farm = FarmOptions{ReadPeriod: 1, ReadsEverywhere: true, AuditPeriod: 100}
		report := runFarmWorkers(t, options, func(string) {})
		require.NoError(t, report.CheckResults())
		readCount := 0
		for _, machine := range report.Farm.Machines {
			readCount += machine.Delivering.OperationCount
		}
		require.Equal(t, 37+3+3, report.ShotDelivery.Count)
		require.Equal(t, 2*report.ShotDelivery.Count, readCount)
		require.Equal(t, 3*4, report.Audit.Count)
	})
}

func TestFarmTellsAFailedSaveFromALostFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newSmallFarmOptions()
		options.PublishesPerSecond = 0
		report := runFarmWorkers(t, options, func(burstDirectory string) {
			require.NoError(t, os.Mkdir(filepath.Join(burstDirectory, "layer0.0000021.exr"), directoryMode))
			time.Sleep(5 * time.Second)
			require.NoError(t, os.Remove(filepath.Join(burstDirectory, "layer0.0000006.exr")))
		})
		require.Equal(t, 1, report.FrameSave.MissCount)
		require.Equal(t, 180-4*4-1, report.Audit.Count)
		require.Equal(t, 1, report.WrongReads.Dangling)
		require.ErrorContains(t, report.CheckResults(), "layer0.0000006.exr")
	})
}

func TestFarmRunsInOneProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report, err := RunDeliver(t.Context(), newSharedDirectoryTarget(t), newSmallFarmOptions())
		require.NoError(t, err)
		require.NoError(t, report.CheckResults())
		require.Positive(t, report.RerenderDelivery.Count)
		require.Equal(t, report.FrameSave.Count-4*report.RerenderDelivery.Count, report.Audit.Count)
	})
}

func TestRerenderAllRepeatsEachEarlierShotOnce(t *testing.T) {
	plan := renderPlan{FarmOptions: FarmOptions{ReadPeriod: 5, RerenderDelay: 20 * time.Second, RerendersAll: true}, framesPerSecond: 1, frameCount: 200, shotFrameCount: 2}
	generations := map[frameID]uint64{}
	for index := range plan.countRenders() {
		render := plan.getRender(index)
		require.Equal(t, generations[render.First]+1, render.Generation, "render %d", index)
		generations[render.First]++
	}
	require.Len(t, generations, 55) // Of 100 renders. The first period of re-renders has no shot that is old enough.
}

func TestDeliveryTurnsHaveNoGaps(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 20 * time.Second} {
		plan := renderPlan{FarmOptions: FarmOptions{ReadPeriod: 2, RerenderDelay: delay}, framesPerSecond: 1, frameCount: 100, shotFrameCount: 2}
		turnsByShot := map[frameID]int{}
		for index := 0; index < plan.countRenders(); index += plan.ReadPeriod {
			render := plan.getRender(index)
			if render.Generation == 1 {
				turnsByShot[render.First] = len(turnsByShot)
			}
			require.Contains(t, turnsByShot, render.First)
			require.Equal(t, turnsByShot[render.First], plan.getDeliveryTurn(render), "render %d with delay %v", index, delay)
		}
	}
}
