package collector

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	submittedExpiries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_collector_expiries_total", Help: "Retained versions and deleted inodes submitted for expiry.",
	})
	queuedDeletions = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_collector_queued_deletions", Help: "Chunk deletions that a volume or the bucket has not yet acknowledged.",
	})
)
