package protocol

import (
	"cmp"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxHopCount ends a routing loop while sites disagree about the links.
	maxHopCount = 6
	// Large transfers use their own channel, so that commits and heartbeats do not queue behind them.
	bulkChannel = 1
)

// computeRoutes chooses for each site the route with the fewest hops, and of those
// the fastest. Links are directed: a site reports the sites whose heartbeats it receives directly.
// A site without a known route is tried directly.
func (e *Engine) computeRoutes() {
	var latencies [core.MaxSiteID + 1]time.Duration
	var unrouted siteSet
	for site := range e.knownSites.all() {
		e.peers[site].relay = 0
		if e.hasHeartbeatWithin(site, 2*linkTimeout) {
			unrouted = unrouted.with(site)
		}
	}
	for frontier := siteSet(0).with(e.Site); frontier != 0; unrouted &^= frontier {
		var reached siteSet
		for site := range unrouted.all() {
			for previous := range frontier.all() {
				link := e.peers[site].findInboundLink(previous)
				latency := latencies[previous] + time.Duration(link.GetRoundTrip())
				if !link.GetDirect() || reached.contains(site) && latency >= latencies[site] {
					continue
				}
				reached, latencies[site] = reached.with(site), latency
				if previous != e.Site {
					e.peers[site].relay = e.getNextHop(previous)
				}
			}
		}
		frontier = reached
	}
}

func (e *Engine) getNextHop(destination core.SiteID) core.SiteID {
	return cmp.Or(e.peers[destination].relay, destination)
}

func (e *Engine) addressEnvelope(destination core.SiteID, envelope *pb.Envelope) *pb.Envelope {
	envelope.Source, envelope.Destination, envelope.Incarnation = uint32(e.Site), uint32(destination), e.Incarnation
	return envelope
}

// sendEnvelope addresses envelope and sends it along the route to destination.
func (e *Engine) sendEnvelope(destination core.SiteID, envelope *pb.Envelope) {
	e.transmitEnvelope(e.getNextHop(destination), e.addressEnvelope(destination, envelope))
}

// transmitEnvelope uses the direct link to site. While its leader is in doubt, every voter gets a copy.
func (e *Engine) transmitEnvelope(site core.SiteID, envelope *pb.Envelope) {
	leader := ""
	if e.hasHeartbeatWithin(site, linkTimeout) {
		leader = e.peers[site].heartbeat.GetLeader()
	}
	e.Environment.Send(site, leader, envelope)
}

// relayEnvelope passes on an envelope that is addressed to another site.
func (e *Engine) relayEnvelope(envelope *pb.Envelope) {
	if destination := core.SiteID(envelope.GetDestination()); envelope.GetHopCount() < maxHopCount {
		e.transmitEnvelope(e.getNextHop(destination), copyForRelay(envelope, destination))
	}
}

// floodHeartbeat passes a new heartbeat to the sites that have no direct link from its source.
func (e *Engine) floodHeartbeat(sender core.SiteID, envelope *pb.Envelope) {
	source := core.SiteID(envelope.GetSource())
	for site := range e.getActivePeers().without(source).without(sender).all() {
		if !e.hasHeartbeatWithin(site, linkTimeout) || !e.peers[site].findInboundLink(source).GetDirect() {
			e.transmitEnvelope(site, copyForRelay(envelope, site))
		}
	}
}

func copyForRelay(envelope *pb.Envelope, destination core.SiteID) *pb.Envelope {
	return &pb.Envelope{
		Source:      envelope.GetSource(),
		Destination: uint32(destination),
		Incarnation: envelope.GetIncarnation(),
		HopCount:    envelope.GetHopCount() + 1,
		Channel:     min(envelope.GetChannel(), bulkChannel),
		Body:        envelope.GetBody(),
	}
}
