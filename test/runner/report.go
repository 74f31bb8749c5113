package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

const slowestJobCount = 10

var (
	failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)
	causePattern      = regexp.MustCompile(`(?m)(BROKEN: |SCRIPT ERROR: |panic: |fatal error: |SIGSEGV|WARNING: DATA RACE|\S+ crashed:|Error Trace:|\w+\.go:\d+:\d+: ).{0,200}`)
	// openBugPattern matches the line in which test/cases reports the result of a script that is expected to fail.
	openBugPattern = regexp.MustCompile(`(?m)^1 scripts (failed as expected|passed unexpectedly|were expected to .*)$`)
)

// report prints the progress and the summary of a run.
type report struct {
	writer        io.Writer
	startTime     time.Time
	buildDuration time.Duration
	results       []result
}

func newReport(writer io.Writer) *report { return &report{writer: writer, startTime: time.Now()} }

func (r *report) printLine(format string, arguments ...any) {
	fmt.Fprintf(r.writer, format+"\n", arguments...)
}

func (r *report) printPools(pools []*pool) {
	for _, p := range pools {
		r.printLine("%d jobs on cores %v", len(*p.queue), p.cores)
	}
}

func (r result) String() string {
	return fmt.Sprintf("%6.1f s %6.1f CPU s  %s", r.cost.wallSeconds, r.cost.cpuSeconds, r.job.name)
}

func (r *report) addResult(result result) {
	r.results = append(r.results, result)
	r.printLine("%4.0f s  %-7s %s", time.Since(r.startTime).Seconds(), result.outcome, result)
}

// listFailedTests returns the name of each test that failed in r, or the name of its job.
func (r result) listFailedTests() (names []string) {
	if r.outcome != outcomeFailed {
		return nil
	}
	if r.job.testName == "" {
		for _, match := range failedTestPattern.FindAllStringSubmatch(r.output, -1) {
			names = append(names, r.job.name+"/"+match[1])
		}
	}
	if len(names) == 0 {
		return []string{r.job.name}
	}
	return names
}

// printSummary returns an error if a test failed.
func (r *report) printSummary(showsFailureRates bool, coreCount int) error {
	failures := slices.DeleteFunc(slices.Clone(r.results), func(result result) bool { return result.outcome != outcomeFailed })
	for _, failure := range failures {
		r.printLine("\n==== Output of %s\n%s", failure.job.name, failure.output)
	}
	if showsFailureRates {
		r.printFailureRates()
	}
	r.printStages(coreCount)
	r.printLine("\nSlowest:")
	slowest := slices.SortedFunc(slices.Values(r.results), func(a, b result) int { return cmp.Compare(b.cost.wallSeconds, a.cost.wallSeconds) })
	for _, result := range slowest[:min(len(slowest), slowestJobCount)] {
		r.printLine("%s", result)
	}
	r.printOpenBugs()
	for _, failure := range failures {
		r.printLine("\nFAILED %s\n  %s\n  output: %s", strings.Join(failure.listFailedTests(), ", "), causePattern.FindString(failure.output), failure.outputPath)
	}
	counts := map[string]int{}
	for _, result := range r.results {
		failedCount := len(result.listFailedTests())
		counts[outcomeFailed] += failedCount
		counts[strings.Replace(result.outcome, outcomeFailed, outcomePassed, 1)] += max(result.job.testCount-failedCount, 0)
	}
	r.printLine("")
	if counts[outcomeSkipped] > 0 {
		r.printLine("%d skipped", counts[outcomeSkipped])
	}
	r.printLine("%d passed, %d failed", counts[outcomePassed], counts[outcomeFailed])
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d jobs failed", len(failures), len(r.results))
	}
	return nil
}

// printFailureRates lists every job, and every failed test of a job that runs a whole package, with the highest rates last.
func (r *report) printFailureRates() {
	runCounts, failureCounts, jobs := map[*job]int{}, map[string]int{}, map[string]*job{}
	for _, result := range r.results {
		runCounts[result.job]++
		jobs[result.job.name] = result.job
		for _, name := range result.listFailedTests() {
			jobs[name] = result.job
			if name != result.job.name {
				failureCounts[name]++
			}
		}
		if result.outcome == outcomeFailed {
			failureCounts[result.job.name]++
		}
	}
	r.printLine("\nFailure rates:")
	for _, name := range slices.SortedFunc(maps.Keys(jobs), func(a, b string) int { return cmp.Or(failureCounts[a]-failureCounts[b], cmp.Compare(a, b)) }) {
		runCount := runCounts[jobs[name]]
		r.printLine("%5.1f%% %4d of %d  %s", 100*float64(failureCounts[name])/float64(runCount), failureCounts[name], runCount, name)
	}
}

func (r *report) printStages(coreCount int) {
	r.printLine("\nStage     Jobs  From s    To s  Wall s   CPU s\n%-8s %5s %7d %7.0f", "build", "", 0, r.buildDuration.Seconds())
	var cpuSeconds float64
	for _, stage := range []string{stageLint, stageUnit, stageRace, stageCluster, stageScripts} {
		var jobCount int
		var sum cost
		from, to := time.Since(r.startTime).Seconds(), 0.0
		for _, result := range r.results {
			if offset := result.startTime.Sub(r.startTime).Seconds(); result.job.stage == stage {
				jobCount++
				from, to = min(from, offset), max(to, offset+result.cost.wallSeconds)
				sum = cost{sum.wallSeconds + result.cost.wallSeconds, sum.cpuSeconds + result.cost.cpuSeconds}
			}
		}
		if jobCount > 0 {
			r.printLine("%-8s %5d %7.0f %7.0f %7.0f %7.0f", stage, jobCount, from, to, sum.wallSeconds, sum.cpuSeconds)
		}
		cpuSeconds += sum.cpuSeconds
	}
	duration := time.Since(r.startTime)
	r.printLine("%v in all. After the build, the jobs used %.1f of %d cores.", duration.Round(time.Second), cpuSeconds/(duration-r.buildDuration).Seconds(), coreCount)
}

// printOpenBugs counts the scripts that are expected to fail, and names those that had another result.
func (r *report) printOpenBugs() {
	var lines []string
	var expectedCount int
	for _, result := range r.results {
		switch match := openBugPattern.FindStringSubmatch(result.output); {
		case match == nil:
		case match[1] == "failed as expected":
			expectedCount++
		default:
			lines = append(lines, "\n  "+result.job.name+": "+match[1])
		}
	}
	if expectedCount+len(lines) > 0 {
		r.printLine("\n%d of %d scripts of open bugs failed as expected.%s", expectedCount, expectedCount+len(lines), strings.Join(lines, ""))
	}
}
