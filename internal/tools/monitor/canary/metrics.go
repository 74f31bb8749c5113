package canary

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	publishLatency = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shotfs_canary_publish_latency_seconds",
		Help:    "Time from the start of a publish at one site until another has read it.",
		Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1, 2.5, 5, 10, 30},
	}, []string{"from", "to"})
	lastReceiveTime = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shotfs_canary_last_receive_timestamp_seconds",
		Help: "Unix time at which a site last read a publish of another.",
	}, []string{"from", "to"})
	failureCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_canary_failures_total",
		Help: "Failed attempts of the canary to connect, publish or watch.",
	}, []string{"site", "operation"})
)
