package metaclient

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	retryCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_client_meta_retries_total", Help: "Meta calls repeated after a failure or hedged after a delay.",
	})
	barrierCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_client_barriers_total", Help: "Batches of queries sent to a meta node.",
	})
)
