package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// A run has overwritePeriodCount periods, each with footprintSampleCount samples.
	overwritePeriodCount = 10
	footprintSampleCount = 12
)

// OverwriteOptions describes the overwrite workload.
type OverwriteOptions struct {
	FileCount int `json:"file_count"`
	// Load supplies the duration, the rate, the frame size and the timeout.
	Load DeliverOptions `json:"load"`
}

// Footprint is the mean use of one process during one period.
type Footprint struct {
	DiskBytes     int64 `json:"disk_bytes"`
	ResidentBytes int64 `json:"resident_bytes"`
}

// OverwriteReport is the result of RunOverwrite.
type OverwriteReport struct {
	Target     Target           `json:"target"`
	Offered    OverwriteOptions `json:"offered"`
	WrongReads WrongReads       `json:"wrong_reads"`
	// Overwrite runs from the scheduled start through a read at another site to the close.
	Overwrite LatencySummary              `json:"overwrite"`
	Periods   []map[config.Role]Footprint `json:"periods"`
}

// RunOverwrite overwrites a fixed set of files from all sites of a dev cluster, reads
// each generation at another site, and samples the disk and memory use of every process.
func RunOverwrite(ctx context.Context, target Target, options OverwriteOptions) (*OverwriteReport, error) {
	if target.DevCluster == nil || options.FileCount < 1 {
		return nil, core.Errorf(core.KindInvalid, "the overwrite workload needs a dev cluster and at least 1 file, got %d files", options.FileCount)
	}
	job := newDeliverRun(target, options.Load, Worker{Count: 1})
	if err := job.createDirectories(ctx); err != nil {
		return nil, fmt.Errorf("create the benchmark's directories: %w", err)
	}
	report := &OverwriteReport{Target: target, Offered: options}
	load := schedule{startTime: time.Now(), duration: options.Load.Duration, timeout: options.Load.Timeout}
	var sampler sync.WaitGroup
	sampler.Go(func() { report.Periods = target.sampleFootprints(ctx, load) })

	files, latencies := make([]hotFile, options.FileCount), latencyRecorder{timeout: load.timeout}
	load.runOperations(ctx, options.Load.FramesPerMinute/60, func(ctx context.Context, index int, scheduledTime time.Time) {
		number := index % len(files)
		err := job.overwriteFrame(ctx, frameID{Sequence: number % len(target.Sites), Number: number}, &files[number])
		latencies.recordSample(time.Since(scheduledTime), job.wrongReads.recordResult(err))
		job.reportProgress(index, int(options.Load.FramesPerMinute*load.duration.Minutes()), "overwriting")
	})
	sampler.Wait()
	report.Overwrite, report.WrongReads = latencies.buildSummary(), job.wrongReads.counts
	return report, ctx.Err()
}

// overwriteFrame first verifies the previous generation. Polling for the new one
// would add more load than the overwrites themselves.
func (r *deliverRun) overwriteFrame(ctx context.Context, frame frameID, file *hotFile) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	path, reader := r.getFramePath(frame), r.target.Sites[(frame.Sequence+1)%len(r.target.Sites)]
	if file.generation > 0 {
		if err := retryWhile(ctx, isDelayed, func() error {
			_, err := verifyContent(reader.GetPath(rand.Int(), path), r.newFrameHeader(frame, file.generation))
			return err
		}); err != nil {
			return err
		}
	}
	_, err := writeContent(r.target.Sites[frame.Sequence].GetPath(rand.Int(), path), r.newFrameHeader(frame, file.generation+1))
	if err == nil {
		file.generation++
	}
	return err
}

func (t Target) sampleFootprints(ctx context.Context, load schedule) (periods []map[config.Role]Footprint) {
	const totalCount = overwritePeriodCount * footprintSampleCount
	for index := range totalCount {
		if sleepUntil(ctx, load.startTime.Add(load.duration/totalCount*time.Duration(index))) != nil {
			break
		}
		if index%footprintSampleCount == 0 {
			periods = append(periods, map[config.Role]Footprint{})
		}
		means := periods[len(periods)-1]
		for role, footprints := range t.readFootprints() {
			for _, footprint := range footprints {
				count := int64(len(footprints) * footprintSampleCount)
				means[role] = Footprint{means[role].DiskBytes + footprint.DiskBytes/count, means[role].ResidentBytes + footprint.ResidentBytes/count}
			}
		}
	}
	return periods
}

// readFootprints covers the running processes of the sites and the bucket.
func (t Target) readFootprints() map[config.Role][]Footprint {
	footprints := map[config.Role][]Footprint{}
	for _, listed := range t.DevCluster.ListProcesses() {
		if process, err := procfs.NewProc(listed.PID); err == nil && listed.Site != "" {
			status, _ := process.NewStatus()
			footprints[listed.Role] = append(footprints[listed.Role], Footprint{MeasureDiskUsage(listed.DataDirectory), int64(status.VmRSS)})
		}
	}
	return footprints
}

// CheckResults returns an error if the run had a wrong read or a miss.
func (r *OverwriteReport) CheckResults() error {
	return cmp.Or(r.WrongReads.checkNone(), checkMisses([]latencyRow{{"overwrite", r.Overwrite}}))
}

// WriteText prints the report, with tab-separated columns.
func (r *OverwriteReport) WriteText(writer io.Writer) {
	load := r.Offered.Load
	fmt.Fprintf(writer, "%d sites, %d kernel mounts: %.0f overwrites/min of %d files of %d bytes for %v\n\n",
		len(r.Target.Sites), r.Target.KernelMountCount, load.FramesPerMinute, r.Offered.FileCount, load.FrameSize, load.Duration)
	writeLatencyTable(writer, []latencyRow{{"overwrite", r.Overwrite}})
	fmt.Fprintf(writer, "\nMean MB per process, in periods of %v\n", load.Duration/overwritePeriodCount)
	for _, role := range slices.Sorted(maps.Keys(r.Periods[0])) {
		diskRow, memoryRow := fmt.Sprint(role, " disk"), fmt.Sprint(role, " memory")
		for _, period := range r.Periods {
			diskRow += fmt.Sprint("\t", period[role].DiskBytes/1e6)
			memoryRow += fmt.Sprint("\t", period[role].ResidentBytes/1e6)
		}
		fmt.Fprintf(writer, "%s\n%s\n", diskRow, memoryRow)
	}
}
