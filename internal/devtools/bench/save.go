package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// MeanFrameSize is the size of a frame at the reference studio.
const MeanFrameSize = 13_000_000

// SaveOptions describes the save workload.
type SaveOptions struct {
	Duration  time.Duration `json:"duration_nanoseconds"`
	FrameSize config.Size   `json:"frame_size"`
	// Bandwidth is the sum of the first site's links. Zero selects that of the dev cluster.
	Bandwidth config.Rate `json:"bandwidth_bytes_per_second"`
	Load      float64     `json:"load"` // The offered bytes, as a multiple of Bandwidth.
	// WriterCount is the number of frames that are saved at once, like a farm's render slots.
	WriterCount int `json:"writer_count"`
}

// NewSaveOptions offers frames of the mean size at the rate of the links.
func NewSaveOptions() SaveOptions {
	return SaveOptions{Duration: 20 * time.Second, FrameSize: MeanFrameSize, Load: 1, WriterCount: 64}
}

// SaveReport is the result of RunSave.
type SaveReport struct {
	*DeliverReport
	Options SaveOptions `json:"options"`
	// LinkShare is the saved bytes over what the links could carry until the last close returned.
	LinkShare float64       `json:"link_share"`
	Usage     ResourceUsage `json:"usage"`
}

// RunSave offers large frames at the first site, while every site publishes manifests
// that name no frame. A frame that no writer has started when the load ends is dropped,
// which shows as the difference between the offered and the achieved rate. Afterwards
// every saved frame is verified. With a single site there are no publishes.
func RunSave(ctx context.Context, target Target, options SaveOptions) (*SaveReport, error) {
	options.Bandwidth = cmp.Or(options.Bandwidth, target.sumFirstSiteLinks())
	if options.Bandwidth <= 0 || options.WriterCount < 1 || options.WriterCount > maxConcurrentOperations {
		return nil, core.Errorf(core.KindInvalid, "the save workload needs the links' bandwidth and 1 to %d writers, got %v and %d",
			maxConcurrentOperations, options.Bandwidth, options.WriterCount)
	}
	load := NewDeliverOptions()
	load.Duration, load.FrameSize, load.LookupsPerSecond, load.ListingsPerSecond = options.Duration, int64(options.FrameSize), 0, 0
	load.FramesPerMinute = options.Load * float64(options.Bandwidth) * 60 / float64(max(options.FrameSize, 1))
	if len(target.Sites) == 1 {
		load.PublishesPerSecond = 0
	}
	if err := load.Validate(); err != nil {
		return nil, err
	}
	run := newDeliverRun(target, load, Worker{Count: 1})
	if err := run.createDirectories(ctx); err != nil {
		return nil, fmt.Errorf("create the benchmark's directories: %w", err)
	}
	var saveDuration time.Duration
	usage := target.measureUsage(func() { saveDuration = run.offerFrames(ctx, options.WriterCount) })
	run.auditFrames(ctx)
	deliverReport, err := mergeDeliverResults([]*DeliverResult{run.buildResult(saveDuration)})
	if err != nil {
		return nil, err
	}
	report := &SaveReport{DeliverReport: deliverReport, Options: options, Usage: usage}
	report.LinkShare = float64(report.countSavedBytes()) / saveDuration.Seconds() / float64(options.Bandwidth)
	return report, ctx.Err()
}

// sumFirstSiteLinks returns zero unless the target is a dev cluster.
func (t Target) sumFirstSiteLinks() (bandwidth config.Rate) {
	if t.DevCluster == nil {
		return 0
	}
	configuration := t.DevCluster.Config()
	source := configuration.Sites[0].ID.Location()
	for location := range configuration.GetLocations().Without(source).All() {
		bandwidth += configuration.GetLink(source, location).Bandwidth
	}
	return bandwidth
}

// offerFrames returns the time from the start until the last frame was saved.
func (r *deliverRun) offerFrames(ctx context.Context, writerCount int) time.Duration {
	load := schedule{startTime: time.Now(), duration: r.options.Duration, timeout: r.options.Timeout}
	var publisher sync.WaitGroup
	defer publisher.Wait()
	publisher.Go(func() { load.runOperations(ctx, r.options.PublishesPerSecond, r.publishManifest) })

	loadContext, cancel := context.WithTimeout(ctx, load.duration)
	defer cancel()
	site, writers := r.sites[0], semaphore.NewWeighted(int64(writerCount))
	load.runOperations(loadContext, r.options.FramesPerMinute/60, func(_ context.Context, index int, scheduledTime time.Time) {
		if writers.Acquire(loadContext, 1) != nil {
			return
		}
		defer writers.Release(1)
		frame := frameID{Sequence: site.index, Number: index}
		if r.writeFrame(frame, 1, scheduledTime) == nil {
			site.mutex.Lock()
			defer site.mutex.Unlock()
			site.savedGenerations[frame] = 1
		}
	})
	return max(time.Since(load.startTime), load.duration)
}

func (r *SaveReport) countSavedBytes() int64 {
	return int64(r.FrameSave.Count-r.FrameSave.MissCount) * r.Offered.FrameSize
}

// WriteText prints the report, with tab-separated columns.
func (r *SaveReport) WriteText(writer io.Writer) {
	r.DeliverReport.WriteText(writer)
	r.Usage.writeTable(writer, r.countSavedBytes())
	fmt.Fprintf(writer, "\n%d writers saved %.0f MB/s: %.1f%% of the links' %v, with %.0f%% offered\n",
		r.Options.WriterCount, r.LinkShare*float64(r.Options.Bandwidth)/1e6, r.LinkShare*100, r.Options.Bandwidth, r.Options.Load*100)
}
