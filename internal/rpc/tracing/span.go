// Package tracing times the stages of a publish: the save of a small file or a rename,
// from the publisher's mount to a reader at another site.
//
// No message carries a trace context. Every process on the path already knows the inode and
// the version that it handles, and the two are the trace ID. So all processes sample the
// same publishes, and a close and the rename that follows it share one trace.
//
// Each span goes to a histogram, to a ring of recent spans, and, if it is sampled or slow, to
// an OpenTelemetry collector.
package tracing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Stage is one step of a publish. Its value is a metric label and a span name.
type Stage string

// The stages, in the order in which they start.
const (
	// StageMount is a client's call of its site, with all retries.
	StageMount Stage = "mount"
	// StageAdmission is the leader's authorization and its fair queue.
	StageAdmission Stage = "admission"
	// StageReplication follows it, until the owner has committed and a second site has the change.
	StageReplication Stage = "replication"
	// StageRecall is the wait for mounts to give up their delegations, before a commit or an import.
	StageRecall Stage = "recall"
	// StageRaft is the commit at the owner.
	StageRaft Stage = "raft"
	// StageWAN runs from the start of that commit, by the owner's clock, until its record reaches another site.
	StageWAN Stage = "wan"
	// StageImportQueue is the record's wait for its dependencies and for a batch.
	StageImportQueue Stage = "import_queue"
	// StageImport is the commit of the record at that site.
	StageImport Stage = "import"
	// StageBarrier is a client's lookup that finds a recent publish.
	StageBarrier Stage = "barrier"
)

// TraceID identifies one version of a file, or a directory.
type TraceID struct {
	Inode   uint64 `json:"inode"`
	Version uint64 `json:"version"`
}

// Span is one stage of one publish.
type Span struct {
	TraceID
	Stage Stage `json:"stage"`
	Start int64 `json:"start_unix_nanoseconds"`
	End   int64 `json:"end_unix_nanoseconds"`
}

func (s Span) getDuration() time.Duration { return time.Duration(s.End - s.Start) }

var stageDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "shotfs_publish_stage_seconds", Help: "Time that saves of small files and renames spent in each stage.",
	Buckets: prometheus.ExponentialBuckets(250e-6, 2, 16),
}, []string{"stage"})

// RecordSpan never blocks on I/O. A start after end, which clock skew can cause, counts as end.
func RecordSpan(id TraceID, stage Stage, start, end time.Time) {
	span := Span{TraceID: id, Stage: stage, Start: min(start.UnixNano(), end.UnixNano()), End: end.UnixNano()}
	stageDuration.WithLabelValues(string(stage)).Observe(span.getDuration().Seconds())
	recentSpans.addSpan(span)
	if current := activeExporter.Load(); current != nil {
		current.offerSpan(span)
	}
}
