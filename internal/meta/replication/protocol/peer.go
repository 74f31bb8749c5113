package protocol

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxSilencePerHeartbeat limits a peer's silence by the number of unanswered heartbeats. A
	// stalled leader sends none, so it does not mistake its own stall for an outage of every peer.
	maxSilencePerHeartbeat = heartbeatInterval * 3 / 2
	// firstContactTimeout is how long a new leader waits for a site that its predecessor could not reach.
	firstContactTimeout = 1500 * time.Millisecond
)

// peer is what this leader knows of another site. Times are uptimes of this engine.
type peer struct {
	incarnation   uint64
	heartbeat     *pb.SiteHeartbeat // The latest, or nil.
	heartbeatTime time.Duration
	applied       core.Vector   // The positions of heartbeat's heads.
	directUntil   time.Duration // The link from the peer counts as working until then.
	busyUntil     time.Duration // Its bulk channel counts as busy until then. See isBulkRouteBusy.
	// contactTime is the arrival of the last heartbeat which showed that the peer receives from
	// this site. It is zero or negative until then.
	contactTime     time.Duration
	unansweredCount int // Heartbeats sent since the last such one arrived.
	outage          peerOutage
	roundTrip       time.Duration
	relay           core.SiteID // The first hop toward the peer; zero for the direct link.
	actsAsMember    bool        // The peer has sent a change, or a heartbeat that lists it as a member.
	forked          bool        // The peer has a different record at a position of the own stream.
	isHeld          bool        // See tail_hold.go.
	isTailRead      bool        // This site has ended the hold by reading the tail.
	isForeign       bool        // Its latest heartbeat came from another namespace, so its messages are discarded.

	pendingReport, coveredReport *pb.StabilityReport
}

// isReachable reports whether messages recently passed both ways, over any route.
func (e *Engine) isReachable(site core.SiteID) bool {
	return (e.getTimeSinceContact(site) < core.OutageTimeout || e.uptime < firstContactTimeout) && !e.state.fenced.contains(site)
}

func (e *Engine) getTimeSinceContact(site core.SiteID) time.Duration {
	p := &e.peers[site]
	return min(e.uptime-p.contactTime, time.Duration(p.unansweredCount)*maxSilencePerHeartbeat)
}

// restoreContactTimes continues the timers of PreviousPeers, so that an election does not restart an outage's timeout.
func (e *Engine) restoreContactTimes() {
	for _, previous := range e.PreviousPeers {
		if site, silence := previous.GetSite(), time.Duration(previous.GetSilenceNanoseconds()); int(site) < len(e.peers) {
			e.peers[site].contactTime, e.peers[site].unansweredCount = -silence, int(silence/heartbeatInterval)
			e.peers[site].outage.startTime = -max(silence, time.Duration(previous.GetOutageNanoseconds()))
			e.peers[site].outage.mayBeStall = previous.GetOutageNanoseconds() == 0 && e.PreviousPeersAge < core.OutageTimeout
		}
	}
}

// hasHeartbeatWithin reports whether a heartbeat of site arrived during the last duration.
func (e *Engine) hasHeartbeatWithin(site core.SiteID, duration time.Duration) bool {
	p := &e.peers[site]
	return p.heartbeat != nil && e.uptime-p.heartbeatTime < duration && !e.state.fenced.contains(site)
}

// getActivePeers returns the other sites that are neither retired nor fenced.
func (e *Engine) getActivePeers() siteSet { return e.state.members.without(e.Site) &^ e.state.fenced }

func (e *Engine) isOnlySite() bool { return e.state.members.without(e.Site) == 0 }

// GetPeerStatus describes every other site that is not retired.
func (e *Engine) GetPeerStatus() []*pb.PeerStatus {
	var statuses []*pb.PeerStatus
	position := e.state.applied.Get(e.Site)
	for site := range e.state.members.without(e.Site).all() {
		p := &e.peers[site]
		statuses = append(statuses, &pb.PeerStatus{
			Site:                 uint32(site),
			Reachable:            p.contactTime > 0 && e.isReachable(site),
			RelaySite:            uint32(p.relay),
			RoundTripNanoseconds: int64(p.roundTrip),
			SilenceNanoseconds:   int64(e.getTimeSinceContact(site)),
			LagRecords:           position - min(position, p.applied.Get(e.Site)),
			BacklogRecords:       countBacklog(e.state.applied, p.applied),
			OutageNanoseconds:    int64(e.getOutageDuration(site)),
			Offline:              e.findOfflineEnd(site) != 0,
		})
	}
	return statuses
}

// sendHeartbeats also addresses fenced sites, so that one that returns learns of its retirement.
func (e *Engine) sendHeartbeats() error {
	if e.isRetired() {
		return nil
	}
	heads, err := e.readHeads()
	if err != nil {
		return err
	}
	e.heartbeatCount++
	heartbeat := &pb.SiteHeartbeat{
		Sequence:      e.heartbeatCount,
		Leader:        e.Node,
		Term:          e.Term,
		Uptime:        int64(e.uptime),
		Heads:         heads,
		InboundLinks:  e.listInboundLinks(),
		MemberSites:   uint64(e.state.members),
		FencedSites:   uint64(e.state.fenced),
		Recovering:    e.state.recovering,
		Offline:       e.state.offline,
		DiskFull:      e.isDiskFull(),
		Withholding:   e.state.withheldPosition != 0,
		StreamIds:     e.state.streamIDs,
		TailUnread:    e.hasUnreadTail(),
		TailReadSites: uint64(e.selectPeers(func(p *peer) bool { return p.isTailRead })),
		HeldSites:     uint64(e.getHeldSites()),

		DeferredCopyDigest: e.readDeferredCopyDigest(e.Site),
	}
	if len(e.PreviousPeers) > 0 {
		heartbeat.ElectionDuration = new(int64(e.PreviousPeersAge))
	}
	for site := range (e.state.members | e.state.fenced | e.knownSites | e.queriedSites).without(e.Site).all() {
		e.peers[site].unansweredCount++
		e.transmitEnvelope(site, e.addressEnvelope(site, &pb.Envelope{Body: &pb.Envelope_Heartbeat{Heartbeat: heartbeat}}))
	}
	return nil
}

func (e *Engine) listInboundLinks() []*pb.InboundLink {
	var links []*pb.InboundLink
	for site := range e.knownSites.all() {
		if p := &e.peers[site]; e.hasHeartbeatWithin(site, 2*linkTimeout) {
			links = append(links, &pb.InboundLink{
				Site:         uint32(site),
				Direct:       e.uptime < p.directUntil,
				Incarnation:  p.incarnation,
				EchoedUptime: int64(p.convertUptime(e.uptime)),
				RoundTrip:    int64(p.roundTrip),
			})
		}
	}
	return links
}

// convertUptime returns a lower bound of the peer's uptime at the given uptime of this engine.
func (p *peer) convertUptime(uptime time.Duration) time.Duration {
	return time.Duration(p.heartbeat.GetUptime()) + uptime - p.heartbeatTime
}

// findInboundLink returns the peer's report on site, or nil if the peer receives no heartbeats from it.
func (p *peer) findInboundLink(site core.SiteID) *pb.InboundLink {
	for _, link := range p.heartbeat.GetInboundLinks() {
		if core.SiteID(link.GetSite()) == site {
			return link
		}
	}
	return nil
}

// isNewHeartbeat rejects duplicates and the heartbeats of a deposed leader. A lower
// term is accepted after a silence, because a restored site's term goes back.
func (e *Engine) isNewHeartbeat(envelope *pb.Envelope) bool {
	source, heartbeat := core.SiteID(envelope.GetSource()), envelope.GetHeartbeat()
	p := &e.peers[source]
	if envelope.GetIncarnation() == p.incarnation {
		return heartbeat.GetUptime() > p.heartbeat.GetUptime()
	}
	return heartbeat.GetTerm() > p.heartbeat.GetTerm() || !e.hasHeartbeatWithin(source, 2*linkTimeout)
}

// measureStall returns for how long p has had no leader, or one that sent nothing, between its latest heartbeat and that of envelope.
func (e *Engine) measureStall(p *peer, envelope *pb.Envelope) time.Duration {
	heartbeat := envelope.GetHeartbeat()
	elapsed, sentCount := time.Duration(heartbeat.GetUptime()-p.heartbeat.GetUptime()), heartbeat.GetSequence()-p.heartbeat.GetSequence()
	if p.heartbeat == nil || heartbeat.GetSequence() == 0 {
		return 0
	} else if envelope.GetIncarnation() != p.incarnation {
		elapsed, sentCount = e.uptime-p.heartbeatTime, heartbeat.GetSequence()
		if heartbeat.ElectionDuration != nil { // The previous leader may have sent into a cut.
			elapsed = min(elapsed, time.Duration(heartbeat.GetElectionDuration()+heartbeat.GetUptime()))
		}
	}
	return max(0, elapsed-time.Duration(sentCount)*maxSilencePerHeartbeat)
}

func (e *Engine) receiveHeartbeat(sender core.SiteID, envelope *pb.Envelope) {
	if !e.isNewHeartbeat(envelope) {
		return
	}
	source, heartbeat := core.SiteID(envelope.GetSource()), envelope.GetHeartbeat()
	p := &e.peers[source]
	isNewLeader := p.incarnation != envelope.GetIncarnation()
	if isNewLeader {
		e.nextHeartbeat = 0 // A new leader can send no request before it has a heartbeat.
		e.newLeaderSites = e.newLeaderSites.with(source)
	}
	e.knownSites = e.knownSites.with(source)
	p.outage.stallDuration += e.measureStall(p, envelope)
	p.actsAsMember = parseSiteSet(heartbeat.GetMemberSites()).contains(source)
	p.incarnation, p.heartbeat, p.heartbeatTime = envelope.GetIncarnation(), heartbeat, e.uptime
	e.updateHold(source, isNewLeader)
	if link := p.findInboundLink(e.Site); link != nil {
		p.contactTime, p.unansweredCount = e.uptime, 0
		if link.GetIncarnation() == e.Incarnation {
			p.roundTrip = max(e.uptime-time.Duration(link.GetEchoedUptime()), 0)
		}
	}
	p.applied, p.forked = nil, false
	for _, head := range heartbeat.GetHeads() {
		stream := core.SiteID(head.GetSite())
		if stream.Location().IsSite() {
			p.applied = p.applied.With(stream, e.limitAnnouncedPosition(heartbeat, head))
		}
		if stream == e.Site {
			e.compareOwnStream(source, head)
		} else if stream == source && heartbeat.GetDeferredCopyDigest() != nil && !heartbeat.GetRecovering() {
			e.compareDeferredCopies(head, heartbeat.GetDeferredCopyDigest())
		}
	}
	if heartbeat.GetRecovering() {
		p.pendingReport, p.coveredReport = nil, nil
	}
	e.adoptFences(parseSiteSet(heartbeat.GetFencedSites()))
	e.floodHeartbeat(sender, envelope)
}
