package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestMain lets the test binary act as the supervisor, which a job starts as /proc/self/exe.
func TestMain(m *testing.M) {
	runSupervisorIfRequested()
	m.Run()
}

func listCores(count int) (cores []int) {
	for core := range count {
		cores = append(cores, core)
	}
	return cores
}

// simulateJobs schedules jobs on a fake clock. It calls check with all running jobs and their cores whenever one starts.
func simulateJobs(t *testing.T, coreCount int, jobs []*job, currentLoad load, check func(map[*job][]int)) (finished []*job) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		running := map[*job][]int{}
		runJob := func(j *job, cores []int) result {
			mutex.Lock()
			running[j] = cores
			check(running)
			mutex.Unlock()
			time.Sleep(time.Duration(j.cost.wallSeconds * float64(time.Second)))
			mutex.Lock()
			defer mutex.Unlock()
			delete(running, j)
			return result{job: j}
		}
		scheduleJobs(t.Context(), createPools(listCores(coreCount), 0.75, jobs), func() load { return currentLoad }, runJob,
			func(r result) { finished = append(finished, r.job) })
	})
	return finished
}

func TestEveryJobRunsOnceWithinTheBudgetAndTimeBoundsShareNoCore(t *testing.T) {
	var jobs []*job
	for index := range 100 {
		wallSeconds := float64(1 + index*7%60)
		jobs = append(jobs, &job{name: fmt.Sprint(index), hasTimeBounds: index%5 == 0, cost: cost{wallSeconds, wallSeconds * float64(index%7) / 3}})
	}
	for _, coreCount := range []int{1, 2, 8, 32} {
		var maxRunningCount int
		finished := simulateJobs(t, coreCount, jobs, load{}, func(running map[*job][]int) {
			maxRunningCount = max(maxRunningCount, len(running))
			var weight float64
			for j, cores := range running {
				weight += j.getWeight()
				for other, otherCores := range running {
					assert.False(t, coreCount >= 2*minPoolSize && j.hasTimeBounds != other.hasTimeBounds && slices.Contains(otherCores, cores[0]))
				}
			}
			assert.True(t, len(running) == 1 || weight <= 0.75*float64(coreCount)+1e-9, "weight %v on %d cores", weight, coreCount)
		})
		assert.ElementsMatch(t, jobs, finished)
		assert.GreaterOrEqual(t, maxRunningCount, coreCount/2)
	}
}

func TestBusyMachineRunsOneJobAtATimeLongestFirst(t *testing.T) {
	jobs := []*job{{cost: cost{10, 7}}, {cost: cost{30, 7}}, {cost: cost{20, 7}}}
	for _, busy := range []load{{isNearLimits: true}, {busyFractions: map[int]float64{0: 1, 1: 1, 2: 1, 3: 0.5}}} {
		finished := simulateJobs(t, 4, jobs, busy, func(running map[*job][]int) { assert.Len(t, running, 1) })
		assert.Equal(t, []*job{jobs[1], jobs[2], jobs[0]}, finished)
	}
}

func runShellJob(ctx context.Context, t *testing.T, testName, script string) result {
	monitor, err := newMonitor()
	require.NoError(t, err)
	j := &job{name: "shell", testName: testName, command: []string{"sh", "-c", script}}
	return j.run(ctx, monitor.cores[:1], t.TempDir())
}

func TestJobPassesOnlyIfItsTestRanAndItExitedWithZero(t *testing.T) {
	for script, expected := range map[string]string{
		"echo '--- PASS: TestA/b (1s)'":                 outcomePassed,
		"echo '--- SKIP: TestA (0s)'":                   outcomeSkipped,
		"echo '--- PASS: TestA (1s)'":                   outcomeFailed,
		"echo '--- PASS: TestA/b (1s)'; exit 66":        outcomeFailed,
		"echo '--- PASS: TestA/b (1s)'; kill -KILL $$ ": outcomeFailed,
	} {
		r := runShellJob(t.Context(), t, "TestA/b", script)
		assert.Equal(t, expected, r.outcome, script)
		if expected == outcomeFailed {
			assert.FileExists(t, r.outputPath)
		}
	}
}

func TestJobRunsOnItsCoresAndIsChargedForItsOrphans(t *testing.T) {
	// The orphan spins until it has used a second of CPU, and the job waits until the supervisor has reaped it.
	r := runShellJob(t.Context(), t, "", `nproc; pid=$( (ulimit -t 1; while :; do :; done) >/dev/null 2>&1 & echo $!)
		while [ -e /proc/$pid ]; do sleep 0.2; done`)
	assert.Equal(t, "1\n", r.output)
	assert.Greater(t, r.cost.cpuSeconds, 0.5)
}

func TestJobLeavesNoProcessBehind(t *testing.T) {
	r := runShellJob(t.Context(), t, "", "setsid sleep 100 & echo $!")
	assert.Equal(t, outcomePassed, r.outcome)
	assert.NoDirExists(t, "/proc/"+strings.TrimSpace(r.output))
}

func TestCostsKeepOnlyMeasurementsOfPassedJobs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "costs.txt")
	require.NoError(t, os.WriteFile(path, []byte("1 2 passed\n3 4 failed\n5 6 deleted\n"), 0o644))
	jobs := []*job{{name: "passed"}, {name: "failed"}, {name: "new"}}
	require.NoError(t, readCosts(path, jobs))
	assert.Equal(t, defaultCost, jobs[2].cost)
	require.NoError(t, writeCosts(path, jobs, []result{
		{job: jobs[0], outcome: outcomePassed, cost: cost{7, 8}}, {job: jobs[1], outcome: outcomeFailed, cost: cost{9, 9}},
	}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, costsHeader+"3.0 4.0 failed\n7.0 8.0 passed\n", string(content))
}

func TestSummaryCountsTestsAndTheirFailureRates(t *testing.T) {
	var output strings.Builder
	r, j := newReport(&output), &job{name: "internal/core", testCount: 5}
	r.addResult(result{job: j, outcome: outcomePassed})
	r.addResult(result{job: j, outcome: outcomeFailed, output: "--- FAIL: TestA (0s)\n    --- FAIL: TestA/b (0s)\n--- FAIL: TestC (0s)\n"})
	require.Error(t, r.printSummary(true, 1))
	assert.Contains(t, output.String(), " 50.0%    1 of 2  internal/core/TestA\n")
	assert.True(t, strings.HasSuffix(output.String(), "\n8 passed, 2 failed\n"), output.String())
}
