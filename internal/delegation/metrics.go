package delegation

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	grantedKeyCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_delegation_keys", Help: "Names and inodes that this meta node has delegated, counted once per mount.",
	})
	recallDuration = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "shotfs_delegation_recall_seconds", Help: "Time for which a command waited for mounts to give up delegations.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 2, 12),
	})
	expiredRecallCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_delegation_expired_recalls_total", Help: "Recalls that ended with the mount's lease, without an acknowledgment.",
	})
)
