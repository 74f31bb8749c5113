package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the certificate of this process expires.",
	})
	openConnections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_transport_connections",
		Help: "Open authenticated connections, inbound and outbound.",
	})
	directConnections = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_transport_direct_connections_total",
		Help: "Connections opened for one busy stream each, inbound and outbound.",
	})
	multiplexedCalls = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_transport_multiplexed_calls_total",
		Help: "Calls that a busy connection delivered in batches on one stream.",
	})
	failedHandshakes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_transport_failed_handshakes_total",
		Help: "TLS handshakes that failed, inbound and outbound.",
	})
	deniedCalls = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_transport_denied_calls_total",
		Help: "Calls refused because of the caller's role or site.",
	})
)
