package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

func init() { registerMerger("volumes", mergeVolumesReports) }

// VolumesOptions describes the volumes workload. It measures a maximum, so its load is closed-loop.
type VolumesOptions struct {
	FrameCount  int         `json:"frame_count"` // Per worker.
	FrameSize   config.Size `json:"frame_size"`
	StreamCount int         `json:"stream_count"` // The frames that a worker saves or reads at once.
	// SpareVolume, if set, names an empty volume that takes no part in the load. It is then added, and removed again.
	SpareVolume string `json:"spare_volume,omitempty"`
}

// NewVolumesOptions returns about 1 GB of frames of the mean size.
func NewVolumesOptions() VolumesOptions {
	return VolumesOptions{FrameCount: 80, FrameSize: MeanFrameSize, StreamCount: 4}
}

func (o VolumesOptions) newShot(directory string, workerIndex int) ColdShot {
	return ColdShot{Directory: filepath.Join(directory, strconv.Itoa(workerIndex)), FrameCount: o.FrameCount, FrameSize: o.FrameSize}
}

// Validate returns an error of core.KindInvalid if a field is out of range.
func (o VolumesOptions) Validate() error {
	if o.StreamCount < 1 || o.StreamCount > maxConcurrentOperations {
		return core.Errorf(core.KindInvalid, "got %d streams, expected 1 to %d", o.StreamCount, maxConcurrentOperations)
	}
	return o.newShot("", 0).Validate()
}

// VolumesReport is the result of one worker of the volumes workload, or of all.
type VolumesReport struct {
	Options     VolumesOptions `json:"options"`
	WorkerCount int            `json:"worker_count"`
	VolumeCount int            `json:"volume_count"` // Without the spare.
	// SaveSeconds and ReadSeconds are those of the slowest worker.
	SaveSeconds float64           `json:"save_seconds"`
	ReadSeconds float64           `json:"read_seconds"`
	Membership  *MembershipReport `json:"membership,omitempty"`
}

// RunVolumes runs the workload at the first site of target, which must be a dev cluster.
func RunVolumes(ctx context.Context, target Target, options VolumesOptions) (*VolumesReport, error) {
	if target.DevCluster == nil {
		return nil, core.Errorf(core.KindInvalid, "the volumes workload needs a dev cluster, or --start")
	}
	endpoint, err := target.DevCluster.OpenAdminEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	if err := target.replacePolicy(ctx, "- {match: /volumes-*/**, durability: site}\n"); err != nil {
		return nil, err
	}
	worker := Worker{Site: target.Sites[0].Name, Count: 1, StartTime: time.Now().Add(time.Second)}
	return RunVolumesWorker(ctx, target, endpoint, options, worker, func() error { return target.DevCluster.Kill(ctx, options.SpareVolume) })
}

// RunVolumesWorker saves frames and, once all workers have, reads those of the next worker. Worker 0
// then adds the spare volume, calls killSpare and removes it, for which endpoint must be an administrator's.
func RunVolumesWorker(ctx context.Context, target Target, endpoint *transport.Endpoint, options VolumesOptions, worker Worker, killSpare func() error) (*VolumesReport, error) {
	ctx, cancel := context.WithDeadline(ctx, worker.StartTime.Add(coldTimeout))
	defer cancel()
	site, err := endpoint.Config().FindSite(worker.Site)
	if err != nil {
		return nil, err
	}
	report := &VolumesReport{Options: options, WorkerCount: 1, VolumeCount: len(endpoint.Config().ListNodes(site.ID, config.RoleVolume))}
	measureThroughput := func() error { return report.measureThroughput(ctx, target.getSite(worker.Site), worker) }
	if options.SpareVolume != "" {
		report.VolumeCount--
	}
	if options.SpareVolume == "" || worker.Index > 0 {
		return report, measureThroughput()
	}
	spare, err := drainSpareVolume(ctx, endpoint, site.ID, options.SpareVolume)
	if err != nil {
		return nil, err
	}
	if err := measureThroughput(); err != nil {
		return nil, err
	}
	report.Membership = spare.measureMembership(ctx, uint64(worker.Count*options.FrameCount*spare.countCopies(int(options.FrameSize))), killSpare)
	return report, nil
}

func (r *VolumesReport) measureThroughput(ctx context.Context, site Site, worker Worker) error {
	directory := fmt.Sprintf("volumes-%d", worker.StartTime.Unix())
	own, next := r.Options.newShot(directory, worker.Index), r.Options.newShot(directory, (worker.Index+1)%worker.Count)
	if err := os.MkdirAll(site.GetPath(0, own.Directory), directoryMode); err != nil {
		return err
	}
	if err := sleepUntil(ctx, worker.StartTime); err != nil {
		return err
	}
	if err := r.Options.visitFrames(ctx, func(index int) error {
		_, err := writeContent(site.GetPath(index, own.getFramePath(index)), own.newFrameHeader(index))
		return err
	}); err != nil {
		return err
	}
	r.SaveSeconds = time.Since(worker.StartTime).Seconds()
	if err := worker.waitForWorkers(ctx, site.GetPath(0, filepath.Join(directory, "saved"))); err != nil {
		return err
	}
	readTime := time.Now()
	if err := r.Options.visitFrames(ctx, func(index int) error {
		_, err := verifyContent(site.GetPath(index+1, next.getFramePath(index)), next.newFrameHeader(index))
		return err
	}); err != nil {
		return err
	}
	r.ReadSeconds = time.Since(readTime).Seconds()
	return worker.waitForWorkers(ctx, site.GetPath(0, filepath.Join(directory, "read")))
}

func (o VolumesOptions) visitFrames(ctx context.Context, visit func(index int) error) error {
	streams, streamContext := errgroup.WithContext(ctx)
	streams.SetLimit(o.StreamCount)
	for index := 0; index < o.FrameCount && streamContext.Err() == nil; index++ {
		streams.Go(func() error { return visit(index) })
	}
	return cmp.Or(streams.Wait(), ctx.Err())
}

// waitForWorkers returns once all workers of the site have called it with directory.
func (w Worker) waitForWorkers(ctx context.Context, directory string) error {
	if err := os.MkdirAll(filepath.Join(directory, strconv.Itoa(w.Index)), directoryMode); err != nil {
		return err
	}
	return retryWhile(ctx, isPending, func() error {
		entries, err := os.ReadDir(directory)
		if err == nil && len(entries) < w.Count {
			err = fmt.Errorf("%w: %s lists %d of %d workers", errPending, directory, len(entries), w.Count)
		}
		return err
	})
}

func mergeVolumesReports(reports []*VolumesReport) (*VolumesReport, error) {
	merged := &VolumesReport{Options: reports[0].Options, WorkerCount: len(reports), VolumeCount: reports[0].VolumeCount}
	for _, report := range reports {
		if report.Options != merged.Options {
			return nil, fmt.Errorf("a result has options %+v, expected %+v", report.Options, merged.Options)
		}
		merged.SaveSeconds, merged.ReadSeconds = max(merged.SaveSeconds, report.SaveSeconds), max(merged.ReadSeconds, report.ReadSeconds)
		merged.Membership = cmp.Or(merged.Membership, report.Membership)
	}
	return merged, nil
}

// CheckResults implements Report. A worker with a wrong read or a failed save has no result.
func (r *VolumesReport) CheckResults() error {
	if r.Membership != nil && r.Membership.Error != "" {
		return fmt.Errorf("the spare volume was not added and repaired: %s", r.Membership.Error)
	}
	return nil
}

// WriteText implements Report.
func (r *VolumesReport) WriteText(writer io.Writer) {
	megabytes := float64(r.WorkerCount) * float64(r.Options.FrameCount) * float64(r.Options.FrameSize) / 1e6
	fmt.Fprintf(writer, "%d workers, %d volumes, %.0f MB\n\nPHASE\tSECONDS\tMB/s\tMB/s PER VOLUME\n", r.WorkerCount, r.VolumeCount, megabytes)
	writeRow := func(phase string, megabytes, seconds float64) {
		fmt.Fprintf(writer, "%s\t%.1f\t%.0f\t%.1f\n", phase, seconds, megabytes/seconds, megabytes/seconds/float64(r.VolumeCount))
	}
	writeRow("save", megabytes, r.SaveSeconds)
	writeRow("read", megabytes, r.ReadSeconds)
	if m := r.Membership; m != nil && m.Error == "" {
		writeRow("add a volume", float64(m.MovedBytes)/1e6, m.AddSeconds)
		writeRow("repair its loss", float64(m.MovedBytes)/1e6, m.RepairSeconds)
		fmt.Fprintf(writer, "\nThe added volume received %.0f MB, %.2f x its share; the others received %d bytes\n",
			float64(m.MovedBytes)/1e6, float64(m.MovedBytes)/float64(m.StoredBytes)*float64(r.VolumeCount+1), m.OtherMovedBytes)
	}
}
