package mount

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	nodeCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_mount_nodes",
		Help: "Inodes that the kernel holds.",
	})
	liveSaveInterval = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_mount_live_save_interval_seconds",
		Help: "The interval of the saves of live files, which follows how many the site has open.",
	})
	failedLiveSaves = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_mount_failed_live_saves_total",
		Help: "Periodic saves of live files that failed. The file's next save covers their bytes.",
	})
	repeatedWalks = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_mount_repeated_walks_total",
		Help: "Path walks that the kernel had to repeat, for a write open or a changed directory.",
	})
	resolvedRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_mount_resolved_requests_total",
		Help: "Requests that shared the barrier of an earlier request of their system call.",
	})
)
