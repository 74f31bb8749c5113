package placement

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	copiedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_placement_copied_bytes_total", Help: "Bytes of the instances that this site has added.",
	}, []string{"class"})
	queuedFiles = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shotfs_placement_queued_files", Help: "Files in the in-memory queue of a class.",
	}, []string{"class"})
	feedLag = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_placement_feed_lag_records", Help: "Applied records that placement had not read after its latest page of the change feed.",
	})
	walkedFiles = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_placement_walked_files_total", Help: "Files and directories evaluated by tree walks.",
	})
	failures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_placement_failures_total", Help: "Attempts to meet a file's objective that failed.",
	})
	misalignedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_placement_misaligned_bytes", Help: "Bytes of the files that did not meet their objective in the leader's latest survey.",
	})
	unprotectedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_placement_unprotected_bytes", Help: "Bytes in fewer than two failure domains in the leader's latest survey, without those under `durability: site`.",
	})
	siteDurabilityBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_placement_site_durability_bytes", Help: "Bytes that `durability: site` leaves in one failure domain in the leader's latest survey.",
	})
)
