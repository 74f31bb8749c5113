package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// Values of BytePathOptions.Fault.
const (
	faultSlow  = "slow"
	faultPause = "pause"
	faultKill  = "kill"
)

const (
	bytePathTimeout = 2 * time.Minute
	// closedLoopWriterCount is the default of BytePathOptions.WriterCount without a rate.
	closedLoopWriterCount = 32
	// Each mount saves warmUpFrameCount frames first, so that connections and buffers exist.
	warmUpFrameCount = 4
	// readerCountPerMount threads read one run of consecutive frames, as a player does.
	readerCountPerMount = 4
)

// BytePathOptions describes the bytepath workload.
type BytePathOptions struct {
	// The load ends after Duration, or once its frames add up to MaxBytes.
	Duration  time.Duration `json:"duration_nanoseconds"`
	MaxBytes  config.Size   `json:"max_bytes"`
	FrameSize config.Size   `json:"frame_size"` // The mean.
	CallSize  config.Size   `json:"call_size"`  // Zero selects OpenEXR's patterns.
	// Rate is the offered load. With zero, each writer starts a frame when it has saved one.
	Rate config.Rate `json:"rate_bytes_per_second"`
	// WriterCount bounds the frames in progress. Zero selects 32 without a rate, and 1,024 with one.
	WriterCount int `json:"writer_count"`
	// Fault, if set, hits FaultShare of each site's volumes, from FaultLead before the load until its verification.
	Fault        string        `json:"fault,omitempty"`
	FaultShare   float64       `json:"fault_share"`
	FaultLead    time.Duration `json:"fault_lead_nanoseconds"`
	SlowFraction float64       `json:"slow_fraction"`
	// Each light writer saves LightFramesPerSecond frames of LightFrameSize.
	LightFramesPerSecond float64     `json:"light_frames_per_second"`
	LightFrameSize       config.Size `json:"light_frame_size"`
	// QuietDuration is how long the idle cluster is measured, and how long costs still count after the last close.
	QuietDuration time.Duration `json:"quiet_duration_nanoseconds"`
}

// NewBytePathOptions returns a closed loop that saves 2 GB in calls of 1 MiB.
func NewBytePathOptions() BytePathOptions {
	return BytePathOptions{
		Duration: 20 * time.Second, MaxBytes: 2e9, FrameSize: MeanFrameSize, CallSize: maxCallSize,
		FaultShare: 0.15, FaultLead: 5 * time.Second, SlowFraction: 0.05, LightFrameSize: 1e6, QuietDuration: 2 * time.Second,
	}
}

// Validate returns an error of core.KindInvalid if an option is out of range.
func (o BytePathOptions) Validate() error {
	isShare, isLightRate := o.FaultShare > 0 && o.FaultShare < 1, o.LightFramesPerSecond >= 0 && o.LightFramesPerSecond <= 100
	switch {
	case o.Duration <= 0 || o.QuietDuration <= 0:
		return core.Errorf(core.KindInvalid, "the duration %v and the quiet duration %v must be positive", o.Duration, o.QuietDuration)
	case min(o.FrameSize, o.LightFrameSize) < contentHeaderSize || o.MaxBytes/o.FrameSize > maxOperationCount/10:
		return core.Errorf(core.KindInvalid, "frames have %d and %d bytes, expected at least %d, and at most %d frames", o.FrameSize, o.LightFrameSize, contentHeaderSize, maxOperationCount/10)
	case o.CallSize > maxCallSize:
		return core.Errorf(core.KindInvalid, "the call size is %v, expected at most %v", o.CallSize, config.Size(maxCallSize))
	case o.WriterCount < 0 || o.WriterCount > maxConcurrentOperations:
		return core.Errorf(core.KindInvalid, "the number of writers is %d, expected at most %d", o.WriterCount, maxConcurrentOperations)
	case !slices.Contains([]string{"", faultSlow, faultPause, faultKill}, o.Fault) || !isShare:
		return core.Errorf(core.KindInvalid, "the fault is %q for a share of %v, expected %s, %s or %s, and a share between 0 and 1", o.Fault, o.FaultShare, faultSlow, faultPause, faultKill)
	case !isLightRate:
		return core.Errorf(core.KindInvalid, "the light writers' rate is %v, expected 0 to 100", o.LightFramesPerSecond)
	}
	return nil
}

// savedFrame is a frame whose close has returned.
type savedFrame struct {
	path      string // Relative to a mount.
	header    contentHeader
	savedTime time.Time
}

// frameSeries is the frames of one directory. It is safe for concurrent use.
type frameSeries struct {
	directory   string
	save, close latencyRecorder

	mutex      sync.Mutex
	saved      []savedFrame
	errorCount int
}

// bytePathRun is the state of one run of the bytepath workload.
type bytePathRun struct {
	Target
	BytePathOptions

	id      uint64
	writers writerPool
	// busyMounts are those of the first site that carry the load. With light writers, the last mount is not among them.
	busyMounts                                      []string
	warmUp, frames, lightAlone, lightOwn, lightBusy frameSeries
}

// RunBytePath saves frames at the first site of a dev cluster and verifies them at the second. It
// measures the costs of both phases in the kernel and the emulator, so any build can be the cluster.
func RunBytePath(ctx context.Context, target Target, options BytePathOptions) (*BytePathReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if target.DevCluster == nil || len(target.Sites) < 2 || options.LightFramesPerSecond > 0 && len(target.Sites[0].Directories) < 2 {
		return nil, core.Errorf(core.KindInvalid, "the bytepath workload needs a dev cluster of two or more sites, and two or more mounts for light writers")
	}
	if options.Rate == 0 {
		options.WriterCount = cmp.Or(options.WriterCount, closedLoopWriterCount)
	}
	options.WriterCount = cmp.Or(options.WriterCount, maxConcurrentOperations)
	r := &bytePathRun{Target: target, BytePathOptions: options, id: rand.Uint64(), busyMounts: target.Sites[0].Directories}
	if r.LightFramesPerSecond > 0 {
		r.busyMounts = r.busyMounts[:len(r.busyMounts)-1]
	}
	if err := r.createSeries(ctx); err != nil {
		return nil, fmt.Errorf("create the benchmark's directories: %w", err)
	}
	report := &BytePathReport{Options: options}
	if err := r.measureSaves(ctx, report); err != nil {
		return nil, err
	}
	return report, cmp.Or(r.measureReads(ctx, report), ctx.Err())
}

func (r *bytePathRun) listSeries() []*frameSeries {
	return []*frameSeries{&r.warmUp, &r.frames, &r.lightAlone, &r.lightOwn, &r.lightBusy}
}

func (r *bytePathRun) createSeries(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bytePathTimeout)
	defer cancel()
	ownersByPath := map[string]int{}
	for index, series := range r.listSeries() {
		series.directory = fmt.Sprintf("bench-%016x/series-%d", r.id, index)
		series.save.timeout, series.close.timeout, ownersByPath[series.directory] = bytePathTimeout, bytePathTimeout, 0
	}
	return r.createTrees(ctx, ownersByPath)
}

func (r *bytePathRun) measureSaves(ctx context.Context, report *BytePathReport) (err error) {
	r.writers = startWriterPool(r.WriterCount + int(8*r.LightFramesPerSecond))
	defer close(r.writers)
	r.saveInClosedLoop(ctx, &r.warmUp, slices.Repeat([]int64{int64(r.FrameSize)}, warmUpFrameCount*len(r.busyMounts)), len(r.busyMounts))
	r.runLightWriter(ctx, &r.lightAlone, r.busyMounts[0], 2*r.QuietDuration, nil)
	_ = core.Sleep(ctx, r.QuietDuration/2) // The caller reports an ended ctx, here and below.
	if report.Idle, err = r.measureCost(ctx, func() { _ = core.Sleep(ctx, r.QuietDuration) }); err != nil {
		return err
	}
	report.FaultyVolumes = r.chooseFaultyVolumes()
	defer func() { err = errors.Join(err, r.endFaults(context.WithoutCancel(ctx), report.FaultyVolumes)) }()
	if err := r.injectFaults(ctx, report.FaultyVolumes); err != nil {
		return err
	}
	var startTime time.Time
	report.SaveCost, err = r.measureCost(ctx, func() {
		startTime = time.Now()
		report.UnstartedCount = r.generateLoad(ctx)
		_ = core.Sleep(ctx, r.QuietDuration)
	})
	r.fillSaveReport(report, startTime)
	return err
}

// chooseFaultyVolumes spreads the faulty volumes evenly over each site's list.
func (r *bytePathRun) chooseFaultyVolumes() (names []string) {
	configuration := r.DevCluster.Config()
	for _, site := range configuration.Sites {
		volumes := configuration.ListNodes(site.ID, config.RoleVolume)
		count := int(math.Round(r.FaultShare * float64(len(volumes))))
		for index := 0; index < count && r.Fault != ""; index++ {
			names = append(names, volumes[index*len(volumes)/count].Name)
		}
	}
	return names
}

func (r *bytePathRun) injectFaults(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	slow := func(ctx context.Context, name string) error { return r.DevCluster.Slow(ctx, name, r.SlowFraction) }
	inject := map[string]func(context.Context, string) error{faultSlow: slow, faultPause: r.DevCluster.Pause, faultKill: r.DevCluster.Kill}[r.Fault]
	for _, name := range names {
		if err := inject(ctx, name); err != nil {
			return err
		}
	}
	return core.Sleep(ctx, r.FaultLead)
}

func (r *bytePathRun) endFaults(ctx context.Context, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, r.DevCluster.Resume(ctx, name), r.DevCluster.Start(ctx, name))
	}
	return cmp.Or(err, r.DevCluster.WaitUntilReady(ctx))
}

// drawFrameSizes returns the same sizes in every run.
func (r *bytePathRun) drawFrameSizes() (sizes []int64) {
	random := rand.New(rand.NewPCG(1, 1))
	for totalSize := int64(0); totalSize < int64(r.MaxBytes); totalSize += sizes[len(sizes)-1] {
		sizes = append(sizes, drawFrameSize(random, int64(r.FrameSize)))
	}
	return sizes
}

// generateLoad returns the number of offered frames that no writer had started when the load ended.
func (r *bytePathRun) generateLoad(ctx context.Context) (unstartedCount int) {
	var lightWriters sync.WaitGroup
	defer lightWriters.Wait()
	isFinished, mounts := new(atomic.Bool), r.Sites[0].Directories
	defer isFinished.Store(true)
	lightWriters.Go(func() { r.runLightWriter(ctx, &r.lightOwn, mounts[len(mounts)-1], r.Duration, isFinished) })
	lightWriters.Go(func() { r.runLightWriter(ctx, &r.lightBusy, mounts[0], r.Duration, isFinished) })

	loadContext, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	sizes := r.drawFrameSizes()
	if r.Rate == 0 {
		r.saveInClosedLoop(loadContext, &r.frames, sizes, r.WriterCount)
		return 0
	}
	interval, startTime := time.Duration(float64(r.FrameSize)/float64(r.Rate)*float64(time.Second)), time.Now()
	sizes = sizes[:min(len(sizes), int(r.Duration/max(interval, 1)))]
	return r.saveFrames(loadContext, &r.frames, sizes, r.WriterCount, func(index int) time.Time { return startTime.Add(time.Duration(index) * interval) })
}

func (r *bytePathRun) saveInClosedLoop(ctx context.Context, series *frameSeries, sizes []int64, writerCount int) {
	r.saveFrames(ctx, series, sizes, writerCount, func(int) time.Time { return time.Now() })
}

// saveFrames starts frames in order, on the busy mounts in turn, until ctx ends. It returns how many it did not start.
func (r *bytePathRun) saveFrames(ctx context.Context, series *frameSeries, sizes []int64, writerCount int, getScheduledTime func(index int) time.Time) (unstartedCount int) {
	var nextIndex, startedCount atomic.Int64
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < len(sizes); index = int(nextIndex.Add(1)) - 1 {
				scheduledTime := getScheduledTime(index)
				if sleepUntil(ctx, scheduledTime) != nil || ctx.Err() != nil {
					return
				}
				startedCount.Add(1)
				r.saveFrame(series, r.busyMounts[index%len(r.busyMounts)], index, sizes[index], scheduledTime)
			}
		})
	}
	writers.Wait()
	return len(sizes) - int(startedCount.Load())
}

// runLightWriter is open-loop. It ends after duration, or once isFinished, which may be nil, is set.
func (r *bytePathRun) runLightWriter(ctx context.Context, series *frameSeries, mount string, duration time.Duration, isFinished *atomic.Bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	load := schedule{startTime: time.Now(), duration: duration, timeout: bytePathTimeout}
	load.runOperations(ctx, r.LightFramesPerSecond, func(_ context.Context, index int, scheduledTime time.Time) {
		if isFinished != nil && isFinished.Load() {
			cancel()
			return
		}
		r.saveFrame(series, mount, index, int64(r.LightFrameSize), scheduledTime)
	})
}

func (r *bytePathRun) saveFrame(series *frameSeries, mount string, index int, size int64, scheduledTime time.Time) {
	frame := savedFrame{path: filepath.Join(series.directory, fmt.Sprintf("beauty.%07d.exr", index)), header: contentHeader{RunID: r.id, FileID: rand.Uint64(), Size: size}}
	pattern := writePattern{callSize: int64(r.CallSize)}
	if r.CallSize == 0 {
		pattern = drawEXRPattern(rand.New(rand.NewPCG(uint64(index), 2)), size)
	}
	var times saveTimes
	var err error
	r.writers.runWriter(func() { times, err = pattern.writeFile(filepath.Join(mount, frame.path), frame.header) })
	frame.savedTime = time.Now()
	series.save.recordSample(frame.savedTime.Sub(scheduledTime), err)
	series.close.recordSample(times.close, err)
	series.mutex.Lock()
	defer series.mutex.Unlock()
	if err != nil {
		series.errorCount++
	} else {
		series.saved = append(series.saved, frame)
	}
}

// measureReads verifies every saved frame at the second site. Each mount reads its own run of consecutive frames.
func (r *bytePathRun) measureReads(ctx context.Context, report *BytePathReport) (err error) {
	var frames []savedFrame
	for _, series := range r.listSeries() {
		frames = append(frames, series.saved...)
	}
	if len(frames) == 0 {
		return nil
	}
	slices.SortFunc(frames, func(a, b savedFrame) int { return cmp.Compare(a.path, b.path) })
	arrivalContext, cancel := context.WithTimeout(ctx, bytePathTimeout)
	defer cancel()
	reads, site := latencyRecorder{timeout: bytePathTimeout}, r.Sites[1]
	var wrongReads wrongReadRecorder
	readRun := func(mountIndex int) {
		var readers errgroup.Group
		readers.SetLimit(readerCountPerMount)
		for _, frame := range frames[mountIndex*len(frames)/len(site.Directories) : (mountIndex+1)*len(frames)/len(site.Directories)] {
			readers.Go(func() error {
				startTime := time.Now()
				err := cmp.Or(ctx.Err(), wrongReads.verifyOnArrival(arrivalContext, site.GetPath(mountIndex, frame.path), frame.header))
				reads.recordSample(time.Since(startTime), err)
				return nil
			})
		}
		_ = readers.Wait() // The readers record their errors.
	}
	report.ReadCost, err = r.measureCost(ctx, func() {
		var mounts sync.WaitGroup
		for mountIndex := range site.Directories {
			mounts.Go(func() { readRun(mountIndex) })
		}
		mounts.Wait()
	})
	report.ReadCost.ByteCount, report.Read, report.WrongReads = sumFrameSizes(frames), reads.buildSummary(), wrongReads.counts
	return err
}

func sumFrameSizes(frames []savedFrame) (byteCount int64) {
	for _, frame := range frames {
		byteCount += frame.header.Size
	}
	return byteCount
}
