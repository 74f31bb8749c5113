package collector

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	submittedExpiries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_collector_expiries_total", Help: "Retained versions and deleted inodes submitted for expiry.",
	})
	expiryLag = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shotfs_collector_expiry_lag_seconds", Help: "How long the entries of the expiry queue that a scan last submitted had been due. Zero after a scan that found none.",
	}, []string{"scan"})
	removedLostFiles = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_collector_lost_files_total", Help: "Files with site durability that were removed because their site was retired.",
	})
	queuedDeletions = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_collector_queued_deletions", Help: "Chunk deletions that a volume or the bucket has not yet acknowledged.",
	})
)
