package collector

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	submittedExpiries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_collector_expiries_total", Help: "Retained versions and deleted inodes submitted for expiry.",
	})
	removedLostFiles = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_collector_lost_files_total", Help: "Files with site durability that were removed because their site was retired.",
	})
	queuedDeletions = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_collector_queued_deletions", Help: "Chunk deletions that a volume or the bucket has not yet acknowledged.",
	})
)
