// Command runner builds and runs the tests under one budget of cores. `make test` calls it
// from the module's root, and docs/testing.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// -quick gives a result in minutes, and is off because it omits the costly tests. Turn it on between edits. -lint overlaps the linters
// with the tests, and is off because it installs programs. Turn it on in CI. See journal/ci.md.
var (
	filter         = flag.String("run", "", "run only the jobs whose name matches this regular expression")
	repeatCount    = flag.Int("count", 1, "run each job this many times, and list the failure rates")
	loadPercent    = flag.Int("load", 80, "start jobs up to this percentage of the cores")
	isQuick        = flag.Bool("quick", false, "run only the cheapest jobs of each package")
	includesLint   = flag.Bool("lint", false, "also run the linters")
	stopsAfterList = flag.Bool("list", false, "build everything and list the jobs, but run none")
)

func main() {
	runSupervisorIfRequested()
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := runTests(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "runner:", err)
		os.Exit(1)
	}
}

func runTests(ctx context.Context) error {
	pattern, err := regexp.Compile(*filter)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	if *repeatCount < 1 || *loadPercent < 1 || flag.NArg() > 0 {
		return errors.New("-count and -load must be at least 1, and there are no positional arguments")
	}
	if err := selectTemporaryDirectory(); err != nil {
		return err
	}
	// Other users can run the binaries in this directory, and a build in the checkout does not replace them.
	binaryDirectory, err := os.MkdirTemp("", "shotfs-bin-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	report := newReport(os.Stdout)
	allJobs, err := buildJobs(ctx, binaryDirectory, *filter == "" && !*isQuick)
	if err != nil {
		return err
	}
	if err := readCosts(costsPath, allJobs); err != nil {
		return err
	}
	jobs := slices.DeleteFunc(slices.Clone(allJobs), func(j *job) bool {
		return !pattern.MatchString(j.name) || j.stage == stageLint && !*includesLint
	})
	if *isQuick {
		jobs = selectQuickJobs(jobs)
	}
	if len(jobs) == 0 {
		return fmt.Errorf("no job matches %q: -list prints their names", *filter)
	}
	if *stopsAfterList {
		for _, j := range jobs {
			fmt.Printf("%6.1f s %5.1f cores  time bounds: %-5t  %s\n", j.cost.wallSeconds, j.getWeight(), j.hasTimeBounds, j.name)
		}
		return nil
	}
	report.buildDuration = time.Since(report.startTime)
	return runJobs(ctx, slices.Repeat(jobs, *repeatCount), allJobs, report)
}

func runJobs(ctx context.Context, jobs, allJobs []*job, report *report) error {
	outputDirectory, err := os.MkdirTemp("", "shotfs-output-")
	if err != nil {
		return err
	}
	defer os.Remove(outputDirectory) // It stays if it holds the output of a failure.
	monitor, err := newMonitor()
	if err != nil {
		return err
	}
	pools := createPools(monitor.cores, float64(*loadPercent)/100, jobs)
	report.printPools(pools)
	runJob := func(j *job, cores []int) result { return j.run(ctx, cores, outputDirectory) }
	scheduleJobs(ctx, pools, monitor.sampleLoad, runJob, report.addResult)
	err = errors.Join(ctx.Err(), writeCosts(measuredCostsPath, allJobs, report.results))
	return errors.Join(err, report.printSummary(*repeatCount > 1, len(monitor.cores)))
}
