package meta

import (
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/core"
)

var (
	queryCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_meta_queries_total", Help: "Lookups, listings and other queries answered.",
	})
	readDuration = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "shotfs_meta_read_seconds", Help: "Time to pass the barrier and answer a batch of queries.",
		Buckets: prometheus.ExponentialBuckets(50e-6, 3, 11),
	})
	mutationDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "shotfs_meta_mutation_seconds", Help: "Time to execute a mutation. The outcome is ok, refused (a POSIX error) or failed.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	}, []string{"operation", "outcome"})
	relayedMutationCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_meta_relayed_mutations_total", Help: "Mutations that other meta nodes passed to this one for their clients.",
	})
	waitingMutationCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_meta_waiting_mutations", Help: "Mutations of bulk writers that wait for admission.",
	})
	inlineRefusalCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_meta_inline_refusals_total", Help: "Small files sent to volumes because the inline budget was spent.",
	})
	activeLeaseCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_meta_leases", Help: "Active client leases of the site. Zero except on its leader.",
	})
)

func recordMutationDuration(operation string, duration time.Duration, err error) {
	outcome := "refused"
	if err == nil {
		outcome = "ok"
	} else if core.ConvertToErrno(err) == syscall.EIO {
		outcome = "failed"
	}
	mutationDuration.WithLabelValues(operation, outcome).Observe(duration.Seconds())
}
