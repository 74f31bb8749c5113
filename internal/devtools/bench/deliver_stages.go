package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/rpc/tracing"
)

// A publish is explained along its critical path, in three phases: until the owner has committed
// its last change, until the slowest reader's site has imported that, and until that reader has
// the manifest. Each instant goes to the innermost span that covers it.

// Stages that the benchmark derives from the time between the spans of meta nodes.
const (
	stageCreate      tracing.Stage = "create" // The publisher's path walk, create and write, and its call until that reaches the leader.
	stageRename      tracing.Stage = "rename" // The same for the rename, and the reply to the close.
	stageReader      tracing.Stage = "reader" // The reader's polling, path walk, barriers and read.
	stageUnexplained tracing.Stage = "unexplained"
)

// maxListedPublishCount bounds the rows of single publishes in the text report.
const maxListedPublishCount = 20

var (
	reportedStages = []tracing.Stage{
		stageCreate, stageRename, tracing.StageAdmission, tracing.StageReplication, tracing.StageRecall, tracing.StageRaft,
		tracing.StageWAN, tracing.StageImportQueue, tracing.StageImport, stageReader, stageUnexplained,
	}
	// A stage precedes those that can contain it.
	stagesInnermostFirst = []tracing.Stage{
		tracing.StageRecall, tracing.StageRaft, tracing.StageImport, tracing.StageImportQueue, tracing.StageWAN,
		tracing.StageAdmission, tracing.StageReplication, stageCreate,
	}
)

// siteSpan is a span of a meta node of Site.
type siteSpan struct {
	tracing.Span
	Site string `json:"site"`
}

// publishRoute is the critical path of a publish.
type publishRoute struct {
	Publisher string `json:"publisher,omitempty"`
	Owner     string `json:"owner,omitempty"`
	Reader    string `json:"reader,omitempty"` // The slowest.
}

// StageMilliseconds divides the latency of a publish between its stages.
type StageMilliseconds map[tracing.Stage]float64

// ExplainedPublish is one publish with its stages.
type ExplainedPublish struct {
	publishRoute
	Manifest     string            `json:"manifest"`
	StartTime    time.Time         `json:"start_time"`
	Milliseconds float64           `json:"ms"`
	Stages       StageMilliseconds `json:"stage_ms"`
}

// StageReport says where publishes spent their time.
type StageReport struct {
	Mean        StageMilliseconds  `json:"mean_ms"`
	SlowestMean StageMilliseconds  `json:"slowest_mean_ms"`
	Slowest     []ExplainedPublish `json:"slowest"` // The slowest 1%, in descending order.
}

func convertToMilliseconds(nanoseconds int64) float64 {
	return float64(nanoseconds) / float64(time.Millisecond)
}

// addPhase divides the time from start to end between spans. What none covers goes to defaultStage.
func (m StageMilliseconds) addPhase(start, end int64, spans []siteSpan, defaultStage tracing.Stage) {
	slices.SortFunc(spans, func(a, b siteSpan) int {
		return slices.Index(stagesInnermostFirst, a.Stage) - slices.Index(stagesInnermostFirst, b.Stage)
	})
	for start < end {
		stage, next := defaultStage, end
		for _, span := range spans {
			if span.Start > start {
				next = min(next, span.Start)
			} else if span.End > start {
				stage, next = span.Stage, min(next, span.End)
				break
			}
		}
		m[stage] += convertToMilliseconds(next - start)
		start = next
	}
}

func (o publishOutcome) selectSpans(isSelected func(siteSpan) bool) []siteSpan {
	return slices.DeleteFunc(slices.Clone(o.Spans), func(span siteSpan) bool { return !isSelected(span) })
}

// listSpans returns the spans of one stage at site, in order.
func (o publishOutcome) listSpans(site string, stage tracing.Stage) []siteSpan {
	spans := o.selectSpans(func(span siteSpan) bool { return span.Site == site && span.Stage == stage })
	slices.SortFunc(spans, func(a, b siteSpan) int { return cmp.Compare(a.Start, b.Start) })
	return spans
}

func (o publishOutcome) getLatency() time.Duration { return o.Published.Latency - o.Preparation }

// computeStages returns stages whose sum is getLatency.
func (o publishOutcome) computeStages() StageMilliseconds {
	const changeCount = 2 // The close and the rename.
	stages, start := StageMilliseconds{}, o.ScheduledTime.Add(o.Preparation).UnixNano()
	end := start + int64(o.getLatency())
	addPhase := func(phaseEnd int64, spans []siteSpan, defaultStage tracing.Stage) {
		phaseEnd = max(start, min(phaseEnd, end))
		stages.addPhase(start, phaseEnd, spans, defaultStage)
		start = phaseEnd
	}

	spans := o.selectSpans(func(span siteSpan) bool { return span.Site == o.Publisher || span.Site == o.Owner })
	publisherStage := stageUnexplained
	if admissions := o.listSpans(o.Publisher, tracing.StageAdmission); len(admissions) >= changeCount {
		publisherStage, spans = stageRename, append(spans, siteSpan{Span: tracing.Span{Stage: stageCreate, End: admissions[0].Start}})
	}
	commits := o.listSpans(o.Owner, tracing.StageRaft)
	if len(commits) == 0 {
		addPhase(end, spans, stageUnexplained)
		return stages
	}
	addPhase(commits[len(commits)-1].End, spans, publisherStage)

	if o.Reader != o.Owner {
		arrivals, imports := o.listSpans(o.Reader, tracing.StageWAN), o.listSpans(o.Reader, tracing.StageImport)
		if len(arrivals) == 0 || len(imports) == 0 {
			addPhase(end, nil, stageUnexplained)
			return stages
		}
		addPhase(arrivals[len(arrivals)-1].End, nil, tracing.StageWAN)
		addPhase(imports[len(imports)-1].End, o.selectSpans(func(span siteSpan) bool { return span.Site == o.Reader }), stageUnexplained)
	}
	addPhase(end, nil, stageReader)
	return stages
}

// buildStageReport returns nil if no meta node reported a span.
func buildStageReport(outcomes map[string]publishOutcome) *StageReport {
	var publishes []ExplainedPublish
	hasSpans := false
	for _, name := range slices.Sorted(maps.Keys(outcomes)) {
		if outcome := outcomes[name]; outcome.Published.Error == "" && !outcome.ScheduledTime.IsZero() {
			hasSpans = hasSpans || len(outcome.Spans) > 0
			publishes = append(publishes, ExplainedPublish{
				publishRoute: outcome.publishRoute, Manifest: name, StartTime: outcome.ScheduledTime.Add(outcome.Preparation),
				Milliseconds: convertToMilliseconds(int64(outcome.getLatency())), Stages: outcome.computeStages(),
			})
		}
	}
	if !hasSpans {
		return nil
	}
	slices.SortStableFunc(publishes, func(a, b ExplainedPublish) int { return cmp.Compare(b.Milliseconds, a.Milliseconds) })
	slowest := publishes[:(len(publishes)+99)/100]
	return &StageReport{Mean: computeMeanStages(publishes), SlowestMean: computeMeanStages(slowest), Slowest: slowest}
}

func computeMeanStages(publishes []ExplainedPublish) StageMilliseconds {
	mean := StageMilliseconds{}
	for _, publish := range publishes {
		for stage, milliseconds := range publish.Stages {
			mean[stage] += milliseconds / float64(len(publishes))
		}
	}
	return mean
}

func (r *StageReport) writeText(writer io.Writer) {
	writeRow := func(title string, stages StageMilliseconds) {
		cells, total := "", 0.0
		for _, stage := range reportedStages {
			cells, total = fmt.Sprintf("%s\t%.0f", cells, stages[stage]), total+stages[stage]
		}
		fmt.Fprintf(writer, "%s\t%.0f%s\n", title, total, cells)
	}
	fmt.Fprint(writer, "\nPUBLISH (start, publisher>owner>reader)\tms")
	for _, stage := range reportedStages {
		fmt.Fprint(writer, "\t", stage)
	}
	fmt.Fprintln(writer)
	writeRow("mean of all", r.Mean)
	writeRow("mean of the slowest 1%", r.SlowestMean)
	for _, publish := range r.Slowest[:min(len(r.Slowest), maxListedPublishCount)] {
		writeRow(fmt.Sprintf("%s %s>%s>%s", publish.StartTime.UTC().Format("15:04:05.0"), publish.Publisher, publish.Owner, publish.Reader), publish.Stages)
	}
}
