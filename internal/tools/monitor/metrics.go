package monitor

import (
	"cmp"
	"math"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	siteLabels = []string{"site"}
	linkLabels = []string{"from", "to"}

	problemsMetric        = prometheus.NewDesc("shotfs_cluster_problems", "Problems that `shotfs status` lists.", nil, nil)
	siteReadyMetric       = prometheus.NewDesc("shotfs_cluster_site_ready", "1 if the site has a leader and serves.", siteLabels, nil)
	unstableRecordsMetric = prometheus.NewDesc("shotfs_cluster_unstable_records", "Applied records that some site has not confirmed.", siteLabels, nil)
	timeUntilFullMetric   = prometheus.NewDesc("shotfs_cluster_seconds_until_full", "When the volumes of a site will be full at their recent growth. Infinite unless they grow.", siteLabels, nil)
	nodeReadyMetric       = prometheus.NewDesc("shotfs_cluster_node_ready", "1 if the node serves.", []string{"site", "node"}, nil)
	linkReadyMetric       = prometheus.NewDesc("shotfs_cluster_link_ready", "1 if the direct link works.", linkLabels, nil)
	lagRecordsMetric      = prometheus.NewDesc("shotfs_cluster_lag_records", "Records of one site that another has not applied.", linkLabels, nil)
	failedSavesMetric     = prometheus.NewDesc("shotfs_cluster_mounts_with_failed_saves", "Connected mounts that keep a failed save.", nil, nil)
)

// CollectMetrics sends the status as gauges. Unlike registered gauges, these disappear with a removed node or retired site.
func (s *Status) CollectMetrics(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	valueByState := map[State]float64{StateReady: 1, StateDraining: 1}
	sendGauge(problemsMetric, float64(len(s.Problems)))
	sendGauge(failedSavesMetric, float64(len(s.FailedSaves)))
	for _, site := range s.Sites {
		if site.State != StateRetired {
			sendGauge(siteReadyMetric, valueByState[site.State], site.Name)
			sendGauge(timeUntilFullMetric, cmp.Or(float64(site.SecondsUntilFull.Value), math.Inf(1)), site.Name)
		}
		if site.UnstableRecordCount.IsKnown {
			sendGauge(unstableRecordsMetric, float64(site.UnstableRecordCount.Value), site.Name)
		}
	}
	for _, node := range s.Nodes {
		if node.State != StateRemoved {
			sendGauge(nodeReadyMetric, valueByState[node.State], node.Site, node.Name)
		}
	}
	for _, link := range s.Links {
		sendGauge(linkReadyMetric, valueByState[link.State], link.From, link.To)
		if link.LagRecordCount.IsKnown {
			sendGauge(lagRecordsMetric, float64(link.LagRecordCount.Value), link.From, link.To)
		}
	}
}
