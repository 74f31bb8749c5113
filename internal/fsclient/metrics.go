package fsclient

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	delegatedLookups = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_client_delegated_lookups_total", Help: "Lookups answered under a delegation, without a barrier.",
	})
	savedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_client_saved_bytes_total", Help: "Bytes of chunks saved to volumes.",
	})
	clonedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_client_cloned_bytes_total", Help: "Bytes of chunks cloned instead of uploaded.",
	})
	commitDuration = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "shotfs_client_commit_duration_seconds", Help: "Time from the start of a close or fsync to its successful return.",
	})
	failedSaveCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_client_failed_saves_total", Help: "Commits that failed.",
	})
)
