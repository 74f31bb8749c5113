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
	repeatedWalks = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_mount_repeated_walks_total",
		Help: "Path walks that the kernel had to repeat, for a write open or a changed directory.",
	})
	failedOperations = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_mount_failed_operations_total",
		Help: "Operations that failed for a reason other than their arguments.",
	}, []string{"operation"})
)
