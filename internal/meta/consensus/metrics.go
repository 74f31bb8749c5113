package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	appliedEntriesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_raft_applied_entries_total", Help: "Raft entries applied to the state.",
	})
	commitDurationHistogram = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "shotfs_raft_commit_duration_seconds", Help: "Time from proposing a command to applying it on the leader.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
	})
	barriersCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_raft_barriers_total", Help: "Completed read barriers. Each serves a batch of requests.",
	})
	leaderChangesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_raft_leader_changes_total", Help: "Times that this node learned of a leader.",
	})
	recoveriesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_raft_recoveries_total", Help: "Recoveries of a group without a leader that this node coordinated.",
	})
	checkpointBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_raft_checkpoint_received_bytes_total", Help: "Bytes of checkpoints downloaded.",
	})
	availableBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_raft_disk_available_bytes", Help: "Free space on the meta node's disk.",
	})
	capacityBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_raft_disk_capacity_bytes", Help: "Size of the meta node's disk.",
	})
)
