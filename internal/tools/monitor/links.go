package monitor

import (
	"fmt"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// LinkStatus describes the link from a site to another site or the bucket, as the former sees it.
type LinkStatus struct {
	From      string                `json:"from"`
	To        string                `json:"to"`
	State     State                 `json:"state"`
	Relay     string                `json:"relay,omitempty"`
	RoundTrip Figure[time.Duration] `json:"round_trip_nanoseconds"`
	// LagRecordCount counts the records of From that To has not applied.
	LagRecordCount Figure[uint64] `json:"lag_records"`
	Bandwidth      config.Rate    `json:"bytes_per_second"`
	// Sent and Received count the chunk bytes that the running volumes of both ends have moved since each started.
	Sent     Figure[config.Size] `json:"sent_bytes"`
	Received Figure[config.Size] `json:"received_bytes"`
}

func (s *Status) addLinks(cluster *config.Cluster, locations core.LocationSet, probes Probes) {
	for from := range locations.Without(core.LocationBucket).All() {
		leader, _ := probes.FindLeader(core.SiteID(from))
		for to := range locations.Without(from).All() {
			link := LinkStatus{
				From: cluster.GetLocationName(from), To: cluster.GetLocationName(to),
				State: StateUnknown, Bandwidth: cluster.GetLink(from, to).Bandwidth,
			}
			for _, probe := range probes {
				// A volume does not count saves that it receives, so between sites only the sender counts.
				switch probe.Node.Site.Location() {
				case from:
					link.addVolumeReport(findLinkReport(probe.Volume, to))
				case to:
					link.Received.addValue(config.Size(findLinkReport(probe.Volume, from).GetSentBytes()))
				}
			}
			link.addLeaderReport(cluster, leader.Meta, to)
			s.Links = append(s.Links, link)
		}
	}
	s.addLinkProblems()
}

// convertRoundTrip treats zero as not yet measured.
func convertRoundTrip(nanoseconds int64) Figure[time.Duration] {
	return newFigure(time.Duration(nanoseconds), nanoseconds > 0)
}

// FormatRoundTrip returns the round trip in whole milliseconds.
func (l LinkStatus) FormatRoundTrip() string {
	if !l.RoundTrip.IsKnown {
		return l.RoundTrip.String()
	}
	return fmt.Sprintf("%d ms", l.RoundTrip.Value.Milliseconds())
}

// findLinkReport returns nil if the volume did not answer or does not know the location.
func findLinkReport(volume *pb.VolumeStatus, location core.Location) *pb.VolumeLinkStatus {
	for _, report := range volume.GetLinks() {
		if core.Location(report.GetLocation()) == location {
			return report
		}
	}
	return nil
}

func (l *LinkStatus) addVolumeReport(report *pb.VolumeLinkStatus) {
	l.Sent.addValue(config.Size(report.GetSentBytes()))
	if l.To == config.BucketName {
		l.Received.addValue(config.Size(report.GetReceivedBytes()))
	}
	if report.GetReachable() {
		l.State, l.RoundTrip = StateReady, convertRoundTrip(report.GetRoundTripNanoseconds())
	} else if report != nil && l.State == StateUnknown {
		l.State = StateUnreachable
	}
}

// addLeaderReport overrides the volumes' state, because replication decides whether changes arrive.
func (l *LinkStatus) addLeaderReport(cluster *config.Cluster, leader *pb.MetaStatus, to core.Location) {
	for _, peer := range leader.GetPeers() {
		if core.Location(peer.GetSite()) != to {
			continue
		}
		l.State, l.LagRecordCount, l.RoundTrip = StateReady, newFigure(peer.GetLagRecords(), true), convertRoundTrip(peer.GetRoundTripNanoseconds())
		if !peer.GetReachable() {
			l.State, l.RoundTrip = StateUnreachable, Figure[time.Duration]{}
		} else if relay := peer.GetRelaySite(); relay != 0 {
			l.State, l.Relay = StateRelayed, cluster.GetLocationName(core.Location(relay))
		}
	}
}
