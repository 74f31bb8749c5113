package replication

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_replication_sent_bytes_total", Help: "Bytes of messages sent to other sites.",
	})
	droppedEnvelopes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_replication_dropped_messages_total", Help: "Messages dropped because a link was down or its queue was full.",
	})
	replacedStreams = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_replication_replaced_connections_total", Help: "Connections replaced because packet loss had shrunk their congestion window.",
	})
	installedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_replication_installed_bytes_total", Help: "Bytes of another site's state that this node has committed as the leader.",
	})
	peerReachable = newPeerGauge("shotfs_peer_reachable", "1 if the site is reachable over any route.")
	peerLag       = newPeerGauge("shotfs_peer_lag_records", "Records of this site that the other site has not applied.")
	peerRoundTrip = newPeerGauge("shotfs_peer_round_trip_seconds", "Round trip of heartbeats to the site.")
)

func newPeerGauge(name, help string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help + " Only the leader reports it."}, []string{"peer"})
}

// recordPeerMetrics also removes the series of every site that is not in peers.
func recordPeerMetrics(cluster *config.Cluster, peers []*pb.PeerStatus) {
	unreported := cluster.GetLocations()
	for _, peer := range peers {
		location := core.Location(peer.GetSite())
		unreported = unreported.Without(location)
		name, reachable := cluster.GetLocationName(location), 0.0
		if peer.GetReachable() {
			reachable = 1
		}
		peerReachable.WithLabelValues(name).Set(reachable)
		peerLag.WithLabelValues(name).Set(float64(peer.GetLagRecords()))
		peerRoundTrip.WithLabelValues(name).Set(time.Duration(peer.GetRoundTripNanoseconds()).Seconds())
	}
	for location := range unreported.All() {
		for _, gauge := range []*prometheus.GaugeVec{peerReachable, peerLag, peerRoundTrip} {
			gauge.DeleteLabelValues(cluster.GetLocationName(location))
		}
	}
}
