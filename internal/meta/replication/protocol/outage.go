package protocol

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// An outage of a peer starts with a silence of core.OutageTimeout, the peer's recovery, or offline mode at either site.
// It does not end when messages pass again, but when both sites have caught up, because a forwarded change waits for
// both backlogs. Once an outage is known, a change that needs the peer fails without being sent.

const (
	// reconnectTimeout is how long after a peer's return changes wait for the catch-up. It is below the
	// margin of core.GetOutageWaitLimit, so a close that is still waiting then ends within save_timeout.
	reconnectTimeout = 1500 * time.Millisecond
	// maxBacklogWithoutOutage is a number of records that any site imports well within a call's timeout.
	maxBacklogWithoutOutage = 256
)

// peerOutage is the latest outage of a peer. Times are uptimes. The zero value is an outage that
// began with the engine, which cannot know for how long its own site was down.
type peerOutage struct {
	hasEnded  bool
	startTime time.Duration
	// returnTime is when the peer was last seen to be unreachable or recovering.
	returnTime time.Duration
	// target is what either site had applied when the peer returned. Later records do not
	// count, so the usual lag under load cannot prolong the outage.
	target        core.Vector
	isTargetFinal bool
}

func (e *Engine) isServing(site core.SiteID) bool {
	return e.isReachable(site) && !e.peers[site].heartbeat.GetRecovering()
}

func (e *Engine) updateOutages() {
	for site := range e.state.members.without(e.Site).all() {
		p := &e.peers[site]
		switch outage := &p.outage; {
		case !e.isServing(site) || p.heartbeat == nil || e.findOfflineEnd(site) != 0:
			if outage.hasEnded {
				*outage = peerOutage{startTime: e.uptime - e.getTimeSinceContact(site)}
			}
			outage.returnTime, outage.isTargetFinal = e.uptime, false
		case outage.hasEnded:
		case !outage.isTargetFinal:
			outage.target = e.state.applied.Max(p.applied)
			outage.isTargetFinal = p.contactTime-p.roundTrip > outage.returnTime // The first heartbeats predate the return.
		default:
			outage.hasEnded = !e.hasOutageBacklog(p, e.state.applied) && !e.hasOutageBacklog(p, p.applied)
		}
	}
}

// hasOutageBacklog reports whether applied, of this site or of p, is still far from the target. A restore can lower that.
func (e *Engine) hasOutageBacklog(p *peer, applied core.Vector) bool {
	return countBacklog(applied, p.outage.target.Min(e.state.applied.Max(p.applied))) > maxBacklogWithoutOutage
}

func countBacklog(applied, target core.Vector) (recordCount uint64) {
	for stream, position := range target {
		recordCount += position - min(position, applied.Get(core.SiteID(stream)))
	}
	return recordCount
}

func (e *Engine) getOutageDuration(site core.SiteID) time.Duration {
	if outage := e.peers[site].outage; !outage.hasEnded {
		return e.uptime - outage.startTime
	}
	return 0
}

// hasKnownOutage reports whether a change that needs site fails at once.
func (e *Engine) hasKnownOutage(site core.SiteID) bool {
	isReturning := e.isServing(site) && e.uptime < e.peers[site].outage.returnTime+reconnectTimeout
	return !e.isReachable(site) || e.findOfflineEnd(site) != 0 || e.getOutageDuration(site) >= core.OutageTimeout && !isReturning
}

// newUnreachableError explains why site cannot answer a request.
func (e *Engine) newUnreachableError(site core.SiteID) error {
	p, duration, name, ownName := &e.peers[site], e.getOutageDuration(site), e.getSiteName(site), e.getSiteName(e.Site)
	switch {
	case !e.isReachable(site):
		return core.NewOutageError(duration, "site %s is unreachable from site %s", name, ownName)
	case e.findOfflineEnd(site) != 0:
		return core.NewOutageError(duration, "site %s is in offline mode until its backlog has drained", e.getSiteName(e.findOfflineEnd(site)))
	case p.heartbeat.GetRecovering():
		return core.NewOutageError(duration, "site %s accepts no changes until it has recovered", name)
	}
	return core.NewOutageError(duration, "sites %s and %s are catching up, with %d and %d records left",
		name, ownName, countBacklog(p.applied, e.state.applied), countBacklog(e.state.applied, p.applied))
}

// isIsolated reports whether other sites exist and none can import a new record. This site's own backlog is no obstacle.
func (e *Engine) isIsolated() bool {
	for site := range e.getActivePeers().all() {
		if p := &e.peers[site]; !e.hasKnownOutage(site) || e.isServing(site) && !e.hasOutageBacklog(p, p.applied) {
			return false
		}
	}
	return !e.isOnlySite()
}

// newIsolationError requires isIsolated.
func (e *Engine) newIsolationError() error {
	duration := noDeadline
	for site := range e.state.members.without(e.Site).all() {
		duration = min(duration, e.getOutageDuration(site))
	}
	return core.NewOutageError(duration, "no other site is reachable from site %s and caught up, so the change cannot be made durable", e.getSiteName(e.Site))
}
