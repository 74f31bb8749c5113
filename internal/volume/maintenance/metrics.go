package maintenance

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	// MaintainedChunks counts by action. Clones and the rebuilds that other volumes request add to it too.
	MaintainedChunks = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_volume_maintained_chunks_total", Help: "Copies collected, copied, moved, rebuilt or repaired by background tasks, and chunks cloned or linked.",
	}, []string{"action"})
	failedPasses = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_volume_failed_passes_total", Help: "Passes of a background task that did not complete.",
	}, []string{"task"})
	lastCompletePass = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shotfs_volume_last_complete_pass_timestamp_seconds", Help: "End of the latest complete pass of a background task.",
	}, []string{"task"})
	visitedCopies = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_visited_copies_total", Help: "Copies that rebalancing or conversion has compared with their plans.",
	})
)
