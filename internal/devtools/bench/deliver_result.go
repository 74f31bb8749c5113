package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

func init() { registerMerger("deliver", mergeDeliverResults) }

// DeliverResult is what one worker measured.
type DeliverResult struct {
	Target         Target         `json:"target"`
	Offered        DeliverOptions `json:"offered"`
	Directory      string         `json:"directory"`
	RenderDuration time.Duration  `json:"render_duration_nanoseconds"` // Until the last frame was saved.
	WrongReads     WrongReads     `json:"wrong_reads"`
	Load           ClusterLoad    `json:"load,omitzero"`
	// Publishes has this worker's part in each publish, by the name of its manifest.
	Publishes      map[string]publishOutcome `json:"publishes"`
	FrameSave      latencyHistogram          `json:"frame_save"`
	FrameClose     latencyHistogram          `json:"frame_close"`
	CloseOverFloor latencyHistogram          `json:"close_over_floor"`
	Lookup         latencyHistogram          `json:"lookup"`
	Listing        latencyHistogram          `json:"listing"`
	LongListing    latencyHistogram          `json:"long_listing"`
	Task           latencyHistogram          `json:"task"`
	Audit          latencyHistogram          `json:"audit"`
	Watch          latencyHistogram          `json:"watch"`
	Farm           *farmResult               `json:"farm,omitempty"`
}

// slowestResult is the longest latency and the first error of several sites.
type slowestResult struct {
	Latency time.Duration `json:"nanoseconds"`
	Error   string        `json:"error,omitempty"`
}

func newSlowestResult(latency time.Duration, err error) slowestResult {
	if err != nil {
		return slowestResult{Latency: latency, Error: err.Error()}
	}
	return slowestResult{Latency: latency}
}

func (s *slowestResult) addResult(other slowestResult) {
	s.Latency, s.Error = max(s.Latency, other.Latency), cmp.Or(s.Error, other.Error)
}

func (s *slowestResult) getError() error {
	if s.Error == "" {
		return nil
	}
	return errors.New(s.Error)
}

// publishOutcome is one publish, as seen by some of the sites.
type publishOutcome struct {
	Kind  manifestKind  `json:"kind,omitempty"`              // Set by the publisher.
	Floor time.Duration `json:"floor_nanoseconds,omitempty"` // Set by the publisher, if it knows the round trips.
	// Preparation is the time that the publish script ran before it created the manifest.
	Preparation time.Duration `json:"preparation_nanoseconds,omitempty"`
	Script      slowestResult `json:"script,omitzero"`
	Published   slowestResult `json:"published,omitzero"`
	Delivered   slowestResult `json:"delivered,omitzero"`
	// Trace is that of the slowest site, if the manifest names a shot.
	Trace *DeliveryTrace `json:"trace,omitempty"`

	publishRoute
	ScheduledTime time.Time  `json:"scheduled_time,omitzero"` // Set by the publisher.
	Spans         []siteSpan `json:"spans,omitempty"`
}

// publishRecorder combines the sites' outcomes of each publish. It is safe for concurrent use.
type publishRecorder struct {
	mutex    sync.Mutex
	outcomes map[string]publishOutcome
}

func (r *publishRecorder) addOutcome(manifestName string, other publishOutcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.outcomes == nil {
		r.outcomes = map[string]publishOutcome{}
	}
	outcome := r.outcomes[manifestName]
	outcome.Kind, outcome.Floor = cmp.Or(outcome.Kind, other.Kind), cmp.Or(outcome.Floor, other.Floor)
	outcome.ScheduledTime = cmp.Or(outcome.ScheduledTime, other.ScheduledTime)
	outcome.Preparation = cmp.Or(outcome.Preparation, other.Preparation)
	outcome.Publisher, outcome.Owner = cmp.Or(outcome.Publisher, other.Publisher), cmp.Or(outcome.Owner, other.Owner)
	if other.Published.Latency > outcome.Published.Latency {
		outcome.Reader = other.Reader
	}
	if other.Delivered.Latency > outcome.Delivered.Latency {
		outcome.Trace = other.Trace
	}
	outcome.Spans = append(outcome.Spans, other.Spans...)
	outcome.Script.addResult(other.Script)
	outcome.Published.addResult(other.Published)
	outcome.Delivered.addResult(other.Delivered)
	r.outcomes[manifestName] = outcome
}

func (r *publishRecorder) fillReport(report *DeliverReport) {
	var publish, publishOverFloor, script latencyHistogram
	deliveries := map[manifestKind]*latencyHistogram{manifestOfFrame: {}, manifestOfShot: {}, manifestOfRerender: {}}
	timeout := report.Offered.Timeout
	for _, outcome := range r.outcomes {
		script.addSample(outcome.Script.Latency, timeout, outcome.Script.getError())
		latency := outcome.Published.Latency - outcome.Preparation
		publish.addSample(latency, timeout, outcome.Published.getError())
		if outcome.Floor > 0 {
			publishOverFloor.addSample(latency-outcome.Floor, timeout, outcome.Published.getError())
		}
		if delivery := deliveries[outcome.Kind]; delivery != nil {
			delivery.addSample(outcome.Delivered.Latency-outcome.Preparation, timeout, outcome.Delivered.getError())
		}
	}
	report.Publish, report.PublishOverFloor = publish.buildSummary(), publishOverFloor.buildSummary()
	report.PublishScript, report.Stages = script.buildSummary(), buildStageReport(r.outcomes)
	report.Deliveries = listDeliveryTraces(r.outcomes)
	report.FrameDelivery = deliveries[manifestOfFrame].buildSummary()
	report.ShotDelivery = deliveries[manifestOfShot].buildSummary()
	report.RerenderDelivery = deliveries[manifestOfRerender].buildSummary()
}

func (r *deliverRun) buildResult(renderDuration time.Duration) *DeliverResult {
	r.wrongReads.mutex.Lock() // An abandoned read may still end.
	defer r.wrongReads.mutex.Unlock()
	return &DeliverResult{
		Target: r.target, Offered: r.options, Directory: r.directory, RenderDuration: renderDuration,
		WrongReads: r.wrongReads.counts, Publishes: r.publishes.outcomes, Load: r.load,
		FrameSave: r.frameSave.histogram, FrameClose: r.frameClose.histogram, CloseOverFloor: r.closeOverFloor.histogram,
		Lookup: r.lookup.histogram, Listing: r.listing.histogram, Audit: r.audit.histogram, Watch: r.watcher.latency.histogram,
		LongListing: r.longListing.histogram, Task: r.task.histogram, Farm: r.farm.getResult(),
	}
}

func mergeDeliverResults(results []*DeliverResult) (*DeliverReport, error) {
	report := &DeliverReport{Offered: results[0].Offered, Directory: results[0].Directory, Load: results[0].Load}
	var total DeliverResult
	var publishes publishRecorder
	for _, result := range results {
		if (result.Farm == nil) != (results[0].Farm == nil) {
			return nil, fmt.Errorf("the results have two mixes: %s and %s", results[0].Offered.Mix, result.Offered.Mix)
		}
		report.Target.addClients(result.Target)
		report.WrongReads.addCounts(result.WrongReads)
		for name, outcome := range result.Publishes {
			publishes.addOutcome(name, outcome)
		}
		total.RenderDuration = max(total.RenderDuration, result.RenderDuration)
		total.FrameSave.addHistogram(result.FrameSave)
		total.FrameClose.addHistogram(result.FrameClose)
		total.CloseOverFloor.addHistogram(result.CloseOverFloor)
		total.Lookup.addHistogram(result.Lookup)
		total.Listing.addHistogram(result.Listing)
		total.LongListing.addHistogram(result.LongListing)
		total.Task.addHistogram(result.Task)
		total.Audit.addHistogram(result.Audit)
		total.Watch.addHistogram(result.Watch)
	}
	if index := slices.IndexFunc(report.Target.Sites, func(site Site) bool { return !site.isLocal() }); index >= 0 {
		return nil, fmt.Errorf("site %s has no result", report.Target.Sites[index].Name)
	}
	publishes.fillReport(report)
	if results[0].Farm != nil {
		report.mergeFarmResults(results)
	}
	report.Watch, report.LongListing, report.Task = total.Watch.buildSummary(), total.LongListing.buildSummary(), total.Task.buildSummary()
	report.FrameSave, report.FrameClose, report.CloseOverFloor = total.FrameSave.buildSummary(), total.FrameClose.buildSummary(), total.CloseOverFloor.buildSummary()
	report.Lookup, report.Listing, report.Audit = total.Lookup.buildSummary(), total.Listing.buildSummary(), total.Audit.buildSummary()
	report.AchievedFramesPerMinute = float64(report.FrameSave.Count-report.FrameSave.MissCount) / total.RenderDuration.Minutes()
	return report, nil
}
