package volumeclient

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var saveStepSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "shotfs_save_step_seconds", Help: "Duration of one step in the save of a chunk.", Buckets: prometheus.ExponentialBuckets(0.004, 2, 13),
}, []string{"step"})

// RecordSaveStep records a step that began at startTime, and returns the present time.
func RecordSaveStep(step string, startTime time.Time) time.Time {
	now := time.Now()
	saveStepSeconds.WithLabelValues(step).Observe(now.Sub(startTime).Seconds())
	return now
}
