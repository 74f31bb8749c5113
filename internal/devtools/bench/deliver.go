package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// Limits of DeliverOptions. Every frame and publish keeps an entry in memory.
const (
	maxOperationCount = 100_000_000
	maxShotFrameCount = 100_000
)

// DeliverOptions describes the load of the main job. Rates are totals over all sites.
type DeliverOptions struct {
	Mix                string        `json:"mix"`
	Duration           time.Duration `json:"duration_nanoseconds"`
	FramesPerMinute    float64       `json:"frames_per_minute"`
	FrameSize          int64         `json:"frame_size"`
	ShotFrameCount     int           `json:"shot_frame_count"`
	PublishesPerSecond float64       `json:"publishes_per_second"`
	LookupsPerSecond   float64       `json:"lookups_per_second"`
	ListingsPerSecond  float64       `json:"listings_per_second"`
	// DeliveryInterval is the time between the manifests of one site that name a whole
	// shot. Its other manifests name the frame that it saved last.
	DeliveryInterval time.Duration `json:"delivery_interval_nanoseconds"`
	Timeout          time.Duration `json:"timeout_nanoseconds"` // Of each operation.
	Farm             FarmOptions   `json:"farm"`                // Only MixFarm uses them.
	// PresyncSiteCount is how many of the first site's links a pre-sync saturates. It needs a dev cluster.
	PresyncSiteCount int `json:"presync_site_count,omitempty"`
	// Kill or Pause selects a node of FaultSite, by default the first site. They need a dev cluster.
	Kill      string `json:"kill,omitempty"`
	Pause     string `json:"pause,omitempty"`
	FaultSite string `json:"fault_site,omitempty"`
	// Watch, if set, measures how soon the change feed gives each manifest to the site that owns its directory.
	Watch WatchFunc `json:"-"`
	// ReportProgress, if set, is called concurrently with the frames saved or verified so far.
	ReportProgress func(completed, total int64, phase string) `json:"-"`
}

// NewDeliverOptions returns the studio's peak load, with small frames.
func NewDeliverOptions() DeliverOptions {
	return DeliverOptions{
		Mix: MixPlain, Duration: time.Minute, FramesPerMinute: 40_000, FrameSize: 100_000, ShotFrameCount: 48,
		PublishesPerSecond: 20, LookupsPerSecond: 1000, ListingsPerSecond: 2,
		DeliveryInterval: 5 * time.Second, Timeout: time.Minute,
		Farm: FarmOptions{ReadPeriod: 4, RerenderDelay: 10 * time.Second, AuditPeriod: 1},
	}
}

// Validate returns an error of core.KindInvalid if an option is out of range.
func (o DeliverOptions) Validate() error {
	for _, perSecond := range []float64{o.FramesPerMinute / 60, o.PublishesPerSecond, o.LookupsPerSecond, o.ListingsPerSecond} {
		if isInRange := perSecond >= 0 && perSecond*o.Duration.Seconds() <= maxOperationCount; !isInRange {
			return core.Errorf(core.KindInvalid, "a rate of %g/s for %v is not between 0 and %d operations", perSecond, o.Duration, maxOperationCount)
		}
	}
	switch {
	case !slices.Contains([]string{MixFarm, MixStudio, MixPlain}, o.Mix):
		return core.Errorf(core.KindInvalid, "the mix is %q, expected %s, %s or %s", o.Mix, MixFarm, MixStudio, MixPlain)
	case o.Mix == MixFarm && (min(o.Farm.ReadPeriod, o.Farm.AuditPeriod) < 1 || o.Farm.RerenderDelay < 0):
		return core.Errorf(core.KindInvalid, "the farm's options are %+v, expected periods of 1 or more, and no negative delay", o.Farm)
	case o.Duration <= 0 || o.Timeout <= 0:
		return core.Errorf(core.KindInvalid, "duration %v and timeout %v must be positive", o.Duration, o.Timeout)
	case !slices.Contains([]string{"", nodeLeader, nodeFollower, nodeVolume}, o.getFailedNode()):
		return core.Errorf(core.KindInvalid, "cannot kill or pause %q, expected %s, %s or %s", o.getFailedNode(), nodeLeader, nodeFollower, nodeVolume)
	case o.PresyncSiteCount < 0:
		return core.Errorf(core.KindInvalid, "the number of pre-synced sites is %d, expected 0 or more", o.PresyncSiteCount)
	case o.FrameSize < contentHeaderSize:
		return core.Errorf(core.KindInvalid, "frame size is %d bytes, the minimum is %d", o.FrameSize, contentHeaderSize)
	case o.ShotFrameCount < 1 || o.ShotFrameCount > maxShotFrameCount:
		return core.Errorf(core.KindInvalid, "a shot has %d frames, expected 1 to %d", o.ShotFrameCount, maxShotFrameCount)
	}
	return nil
}

// deliverRun is the state of one run of the deliver workload.
type deliverRun struct {
	target  Target
	options DeliverOptions
	worker  Worker
	// nameIndex keeps the files of this worker apart from the others'. The workers of MixFarm share theirs.
	nameIndex        int
	farm             *farmRun   // Nil unless the mix is MixFarm.
	writers          writerPool // May be nil.
	load             ClusterLoad
	id               uint64
	directory        string // Holds every file of the run.
	publishDirectory string
	sites            []*siteState
	// sequences has one sequence for each site, and last the one that receives 75% of the frames.
	sequences []*sequence

	frameSave, frameClose, closeOverFloor, task, lookup, listing, longListing, audit latencyRecorder
	publishes                                                                        publishRecorder
	wrongReads                                                                       wrongReadRecorder
	watcher                                                                          manifestWatcher
}

// RunDeliver runs the main job on target: farms save and re-render frames, every site
// publishes manifests, and all other sites read each manifest and the frames that it
// names. Afterwards every frame is verified at another site. The files are left in place.
func RunDeliver(ctx context.Context, target Target, options DeliverOptions) (*DeliverReport, error) {
	result, err := RunDeliverWorker(ctx, target, options, Worker{Count: 1})
	if err != nil {
		return nil, err
	}
	return mergeDeliverResults([]*DeliverResult{result})
}

// RunDeliverWorker runs worker's share of RunDeliver at the local sites of target. All workers
// write into the same directories. Except in MixFarm, each reads what those with its index write
// at other sites, so all sites need the same number. Without a start time, the load starts once the directories exist.
func RunDeliverWorker(ctx context.Context, target Target, options DeliverOptions, worker Worker) (*DeliverResult, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if len(target.Sites) < 2 {
		return nil, core.Errorf(core.KindInvalid, "the deliver workload needs at least 2 sites, got %d", len(target.Sites))
	}
	if target.DevCluster == nil && (options.getFailedNode() != "" || options.PresyncSiteCount > 0) {
		return nil, core.Errorf(core.KindInvalid, "killing or pausing a node and pre-syncing need a dev cluster")
	}
	run := newDeliverRun(target, options, worker)
	if err := run.createDirectories(ctx); err != nil {
		return nil, fmt.Errorf("create the benchmark's directories: %w", err)
	}
	stopWatching, err := run.startWatching(ctx)
	if err != nil {
		return nil, fmt.Errorf("watch the manifests: %w", err)
	}
	defer stopWatching()
	run.writers = startWriterPool(min(int(options.FramesPerMinute/60), maxConcurrentOperations))
	defer close(run.writers)
	var renderDuration time.Duration
	finishCollectingSpans := run.startCollectingSpans(ctx)
	run.load, err = run.stressCluster(ctx, func() { renderDuration = run.generateLoad(ctx) })
	finishCollectingSpans()
	if err != nil {
		return nil, err
	}
	if run.farm != nil {
		run.farm.auditShots(ctx)
	} else {
		run.auditFrames(ctx)
	}
	return run.buildResult(renderDuration), ctx.Err()
}

// FormatRunDirectory returns the name of the directory that holds a run's files. The runID of workers is their start, in Unix seconds.
func FormatRunDirectory(runID uint64) string { return fmt.Sprintf("bench-%016x", runID) }

func newDeliverRun(target Target, options DeliverOptions, worker Worker) *deliverRun {
	r := &deliverRun{target: target, options: options, worker: worker, nameIndex: worker.Index, id: rand.Uint64()}
	if !worker.StartTime.IsZero() {
		r.id = uint64(worker.StartTime.Unix())
	}
	r.directory = FormatRunDirectory(r.id)
	for _, recorder := range []*latencyRecorder{&r.frameSave, &r.frameClose, &r.closeOverFloor, &r.task, &r.lookup, &r.listing, &r.longListing, &r.audit} {
		recorder.timeout = options.Timeout
	}
	for index, site := range target.Sites {
		r.sites = append(r.sites, &siteState{Site: site, index: index, savedGenerations: map[frameID]uint64{}, seenGenerations: map[frameID]uint64{}})
		r.sequences = append(r.sequences, &sequence{site: r.sites[index], owner: index, directory: filepath.Join(r.directory, fmt.Sprint("frames-", index))})
	}
	r.sequences = append(r.sequences, &sequence{site: r.sites[0], directory: filepath.Join(r.directory, "frames-hot")})
	r.publishDirectory = r.directory
	if r.isStudioMix() {
		r.applyStudioLayout()
		r.reserveWorkstations()
	} else if options.Mix == MixFarm {
		r.applyStudioLayout()
		r.nameIndex, r.farm = 0, newFarmRun(r)
	}
	return r
}

func (r *deliverRun) createDirectories(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	ownersByPath := map[string]int{}
	for _, sequence := range r.sequences {
		ownersByPath[sequence.directory] = sequence.owner
		if r.isStudioMix() {
			ownersByPath[sequence.getLogDirectory()] = sequence.owner
		}
	}
	for publisher := range r.sites {
		for _, owner := range []int{publisher, chooseRemoteOwner(publisher) % len(r.sites)} {
			ownersByPath[r.getManifestDirectory(publisher, owner)] = owner
		}
	}
	if err := r.target.createTrees(ctx, ownersByPath); err != nil || r.farm == nil {
		return err
	}
	clear(ownersByPath)
	for _, site := range r.sites {
		ownersByPath[r.farm.getReportDirectory(site)] = site.index
	}
	return r.target.createDirectories(ctx, ownersByPath)
}

// generateLoad returns the time from the start until the last frame was saved.
func (r *deliverRun) generateLoad(ctx context.Context) (renderDuration time.Duration) {
	startTime := cmp.Or(r.worker.StartTime, time.Now())
	for _, site := range r.sites {
		site.nextDeliveryTime = startTime.Add(r.options.DeliveryInterval * time.Duration(site.index) / time.Duration(len(r.sites)))
		// The workers of a site deliver in turn: one new shot and then its re-render.
		site.nextNewShotTime = site.nextDeliveryTime.Add(r.options.DeliveryInterval * time.Duration(2*r.worker.Index))
		site.newShotInterval = r.options.DeliveryInterval * time.Duration(2*r.worker.Count-1)
	}
	load := schedule{startTime: startTime, duration: r.options.Duration, timeout: r.options.Timeout}
	var generators sync.WaitGroup
	defer generators.Wait()
	generators.Go(func() { load.runShare(ctx, r.worker, r.options.LookupsPerSecond, r.lookUpFrame) })
	generators.Go(func() { load.runShare(ctx, r.worker, r.options.ListingsPerSecond, r.listFrames) })
	if r.farm != nil {
		generators.Go(func() { load.runOperations(ctx, r.options.PublishesPerSecond, r.publishManifest) })
		return r.farm.renderShots(ctx, load)
	}
	generators.Go(func() { load.runShare(ctx, r.worker, r.options.PublishesPerSecond, r.publishManifest) })
	load.runShare(ctx, r.worker, r.options.FramesPerMinute/60, r.saveFrame)
	defer r.publishSavedGenerations() // Other sites must not wait for a slow listing here.
	return max(time.Since(load.startTime), load.duration)
}

func (r *deliverRun) reportProgress(completed, total int, phase string) {
	if r.options.ReportProgress != nil {
		r.options.ReportProgress(int64(completed), int64(total), phase)
	}
}
