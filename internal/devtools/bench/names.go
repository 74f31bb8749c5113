package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	renameThreadCount = 48
	remoteThreadCount = 16
	// ownCallFactor multiplies the calls of the rows that have one thread.
	ownCallFactor    = 5
	maxNameCallCount = 10_000
	nameTimeout      = time.Minute
	probesPerSecond  = 20
	probeName        = "probe"
)

// NamesRow is the closed-loop result of one kind of change.
type NamesRow struct {
	Operation   string         `json:"operation"`
	ThreadCount int            `json:"thread_count"`
	PerSecond   float64        `json:"per_second"`
	Latency     LatencySummary `json:"latency"`
	// Probe is a lookup of a new name, a create and a listing, together, in the same directory at the same time.
	Probe LatencySummary `json:"probe"`
}

// NamesReport is the result of RunNames.
type NamesReport struct {
	OwnerRoundTrip time.Duration `json:"owner_round_trip_nanoseconds"`
	Rows           []NamesRow    `json:"rows"`
}

// nameWorkload changes a different name in each call.
type nameWorkload struct {
	operation   string
	threadCount int
	directories []string // The threads use them in turn.
	changeName  func(path string) error
	removesName bool
}

// RunNames measures changes of names at depth 9 through the first client of target. Each thread
// makes callCount calls. The second site owns the remote directories. The files are left in place.
func RunNames(ctx context.Context, target Target, callCount int) (*NamesReport, error) {
	if len(target.Sites) < 2 || callCount < 1 || callCount > maxNameCallCount {
		return nil, core.Errorf(core.KindInvalid, "got %d sites and %d calls, expected at least 2 and 1 to %d", len(target.Sites), callCount, maxNameCallCount)
	}
	site, root := target.Sites[0], fmt.Sprintf("names-%016x/2/3/4/5/6/7", rand.Uint64())
	ownersByPath := map[string]int{}
	addDirectories := func(owner, count int) (paths []string) {
		for range count {
			path := filepath.Join(root, fmt.Sprint("d", len(ownersByPath)))
			ownersByPath[path], paths = owner, append(paths, site.GetPath(0, path))
		}
		return paths
	}
	workloads := listNameWorkloads(addDirectories)
	if err := target.createTrees(ctx, ownersByPath); err != nil {
		return nil, err
	}
	report := &NamesReport{OwnerRoundTrip: site.RoundTrips[target.Sites[1].Name]}
	for _, workload := range workloads {
		row, err := workload.measureRow(ctx, callCount)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", workload.operation, err)
		}
		report.Rows = append(report.Rows, row)
	}
	return report, nil
}

func listNameWorkloads(addDirectories func(owner, count int) []string) []nameWorkload {
	publish := func(path string) error { return writeManifest(path, encodeManifest(path)) }
	workloads := []nameWorkload{
		{"write and rename, one directory", renameThreadCount, addDirectories(0, 1), publish, false},
		{"write and rename, a directory each", renameThreadCount, addDirectories(0, renameThreadCount), publish, false},
		{"write and rename from the parent", renameThreadCount, addDirectories(0, renameThreadCount), publishFromParent, false},
		{"mkdir, remote", remoteThreadCount, addDirectories(1, 1), func(path string) error { return os.Mkdir(path, directoryMode) }, false},
		{"symlink, remote", remoteThreadCount, addDirectories(1, 1), func(path string) error { return os.Symlink("target", path) }, false},
	}
	for owner, location := range []string{"own", "remote"} {
		directories, threadCount := addDirectories(owner, 1), max(1, owner*remoteThreadCount)
		workloads = append(workloads,
			nameWorkload{"O_EXCL and close, " + location, threadCount, directories, createExclusively, false},
			nameWorkload{"link, " + location, threadCount, directories, func(path string) error { return os.Link(path, path+".link") }, false},
			nameWorkload{"unlink, " + location, threadCount, directories, unix.Unlink, true})
	}
	return workloads
}

func publishFromParent(path string) error {
	temporaryPath := filepath.Dir(path) + "." + filepath.Base(path)
	if err := os.WriteFile(temporaryPath, encodeManifest(path), fileMode); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func createExclusively(path string) error {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, fileMode)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// runCalls calls action with each of the workload's paths.
func (w nameWorkload) runCalls(ctx context.Context, callCount int, action func(path string) error) error {
	threads, ctx := errgroup.WithContext(ctx)
	for thread := range w.threadCount {
		threads.Go(func() (err error) {
			for index := 0; index < callCount && err == nil; index++ {
				err = errors.Join(action(filepath.Join(w.directories[thread%len(w.directories)], fmt.Sprint(thread, "-", index))), ctx.Err())
			}
			return err
		})
	}
	return threads.Wait()
}

func (w nameWorkload) measureRow(ctx context.Context, callCount int) (NamesRow, error) {
	if w.threadCount == 1 {
		callCount *= ownCallFactor
	}
	calls, probes := latencyRecorder{timeout: nameTimeout}, latencyRecorder{timeout: nameTimeout}
	stopProbes, startTime := startProbes(ctx, w.directories[0], &probes), time.Now()
	err := w.runCalls(ctx, callCount, func(path string) error {
		callTime := time.Now()
		err := w.changeName(path)
		calls.recordSample(time.Since(callTime), err)
		return err
	})
	perSecond := float64(w.threadCount*callCount) / time.Since(startTime).Seconds()
	stopProbes()
	if err == nil {
		err = w.runCalls(ctx, callCount, w.verifyName)
	}
	return NamesRow{Operation: w.operation, ThreadCount: w.threadCount, PerSecond: perSecond, Latency: calls.buildSummary(), Probe: probes.buildSummary()}, err
}

func (w nameWorkload) verifyName(path string) error {
	_, err := os.Lstat(path)
	switch {
	case !w.removesName:
		return err
	case isNotExist(err):
		return nil
	}
	return errors.Join(err, fmt.Errorf("%w: %s was removed", errStale, path))
}

// startProbes probes directory, open-loop, until the returned function is called.
func startProbes(ctx context.Context, directory string, latencies *latencyRecorder) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	probes.Go(func() {
		for scheduledTime := time.Now(); sleepUntil(ctx, scheduledTime) == nil; scheduledTime = scheduledTime.Add(time.Second / probesPerSecond) {
			probes.Go(func() {
				file, err := createUnpolledFile(filepath.Join(directory, fmt.Sprint(probeName, scheduledTime.UnixNano())))
				if err == nil {
					defer file.Close()
					_, err = os.ReadDir(directory)
				}
				latencies.recordSample(time.Since(scheduledTime), err)
			})
		}
	})
	return func() {
		cancel()
		probes.Wait()
	}
}

// CheckResults returns an error if a probe failed.
func (r *NamesReport) CheckResults() error {
	var rows []latencyRow
	for _, row := range r.Rows {
		rows = append(rows, latencyRow{"probe beside " + row.Operation, row.Probe})
	}
	return checkMisses(rows)
}

// WriteText prints the report, with tab-separated columns.
func (r *NamesReport) WriteText(writer io.Writer) {
	fmt.Fprintln(writer, "OPERATION\tTHREADS\tPER SECOND\tP50 (ms)\tPROBE P50 (ms)\tPROBE MAX (ms)")
	for _, row := range r.Rows {
		fmt.Fprintf(writer, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n",
			row.Operation, row.ThreadCount, row.PerSecond, row.Latency.P50Milliseconds, row.Probe.P50Milliseconds, row.Probe.MaxMilliseconds)
	}
	fmt.Fprintf(writer, "\nA probe looks up a new name, creates it and lists the directory. Round trip to the remote owner: %v\n", r.OwnerRoundTrip)
}
