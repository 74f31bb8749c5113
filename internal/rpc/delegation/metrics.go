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
		Name: "shotfs_delegation_recall_seconds", Help: "Time until all holders of a name or inode had given it up.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 2, 12),
	})
	expiredRecallCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_delegation_expired_recalls_total", Help: "Recalls that ended with the holder's lease, without an acknowledgment.",
	})
	blockingRecallCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_delegation_blocking_recalls_total", Help: "Commands whose recall also delayed the site's later commands.",
	})
	mountRenewalCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_delegation_mount_renewals_total", Help: "Renewals that mounts sent to this meta node.",
	})
	leaderRenewalCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_delegation_leader_renewals_total", Help: "Renewals that meta nodes sent to this one, each for all their mounts.",
	})
)
