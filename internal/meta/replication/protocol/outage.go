package protocol

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// An outage of a peer starts with a silence of minOutageSilence, the peer's recovery, full disks or hold of this site's stream, or offline mode at either site.
// It does not end when messages pass again, but when both sites have caught up, because a forwarded change waits for
// both backlogs. Once it has lasted for core.OutageTimeout it is known, and a change that needs the peer fails without being sent.
//
// While the backlog shrinks, timeouts count from the peer's return instead, so a catch-up that ends within them fails no call.
//
// Overload must cost only time. So a silence below core.OutageTimeout ends without a catch-up if it
// turns out that a leader was stalled or was being elected, and not that the links were cut.

const (
	// minOutageSilence leaves time to route around a failed link.
	minOutageSilence = 2 * linkTimeout
	// reconnectTimeout is how long after a peer's return changes wait for the catch-up. It is below the
	// margin of core.GetOutageWaitLimit, so a close that is still waiting then ends within save_timeout.
	reconnectTimeout = 1500 * time.Millisecond
	// maxBacklogWithoutOutage is a number of records that a site imports well within a call's timeout, unless they
	// are large and the link is slow. Changes that start after a peer's return wait for core.OutageTimeout for so few.
	maxBacklogWithoutOutage = 256
	// maxLastRoundDuration is the lag with which a catch-up ends, unless the lag has stopped shrinking.
	maxLastRoundDuration = 3 * time.Second
	// catchUpIdleTimeout is how long a backlog may stay the same and still count as shrinking. It covers a new bulk connection and one failed fetch.
	catchUpIdleTimeout = 4 * time.Second
)

// peerOutage is the latest outage of a peer. Times are uptimes. The zero value is an outage that
// began with the engine, which cannot know for how long its own site was down.
type peerOutage struct {
	hasEnded  bool
	startTime time.Duration
	// downTime is when the peer was last unreachable, recovering or offline. returnTime also counts a shorter silence.
	downTime, returnTime time.Duration
	// failureTime is when changes last failed at once because the peer was down, or zero.
	failureTime time.Duration
	// shrinkTime is when the backlogs of both sites, whose sum is now backlogCount, last became smaller, or zero.
	shrinkTime   time.Duration
	backlogCount uint64
	// A catch-up proceeds in rounds, each of which imports what accumulated during the previous one.
	roundStartTime, previousRoundDuration time.Duration
	// target is what either site had applied when the round began.
	target        core.Vector
	isTargetFinal bool
	// hasPeerCaughtUp means that the peer reached a target before this site. It lacks only records in transit of each later one.
	hasPeerCaughtUp bool
	// mayBeStall lasts until the peer has been down, or has returned from a silence that its stalls do not explain.
	mayBeStall                    bool
	longestSilence, stallDuration time.Duration
}

func (e *Engine) isServing(site core.SiteID) bool {
	return e.isReachable(site) && !e.peers[site].heartbeat.GetRecovering() && !e.peers[site].heartbeat.GetDiskFull() && !e.isHeldBy(site)
}

// isDiskFull reports whether the latest import has just failed for lack of space.
func (e *Engine) isDiskFull() bool { return e.uptime < e.diskFullUntil }

func (e *Engine) updateDiskState(importError error) {
	e.diskFullUntil = 0
	if core.GetKind(importError) == core.KindNoSpace {
		e.diskFullUntil = e.uptime + core.RemoteTimeout // Its records are fetched and imported again well before that.
	}
}

func (e *Engine) newDiskFullError(site core.SiteID) error {
	return core.Errorf(core.KindNoSpace, "the meta disks of site %s are nearly full", e.getSiteName(site))
}

func (e *Engine) updateOutages() {
	for site := range e.state.members.without(e.Site).all() {
		p := &e.peers[site]
		if e.awaitsSecondSite() { // No change needs the site yet.
			p.outage.startTime = e.uptime
		}
		isDown := !e.isServing(site) || p.heartbeat == nil || e.findOfflineEnd(site) != 0
		isSilent := e.getTimeSinceContact(site) >= minOutageSilence && e.getOutageDuration(site) < core.OutageTimeout
		switch outage := &p.outage; {
		case isDown || isSilent:
			if outage.hasEnded {
				*outage = peerOutage{startTime: e.uptime - e.getTimeSinceContact(site), mayBeStall: true}
			}
			if isDown {
				outage.downTime, outage.shrinkTime = e.uptime, 0
				if e.hasKnownOutage(site) {
					outage.failureTime = e.uptime
				}
			}
			outage.mayBeStall = outage.mayBeStall && e.isServing(site) && e.findOfflineEnd(site) == 0
			outage.longestSilence = max(outage.longestSilence, e.getTimeSinceContact(site))
			outage.returnTime, outage.previousRoundDuration, outage.isTargetFinal, outage.hasPeerCaughtUp = e.uptime, 0, false, false
		case outage.hasEnded:
		case outage.mayBeStall && outage.longestSilence-outage.stallDuration < minOutageSilence:
			outage.hasEnded = true
		case !outage.isTargetFinal:
			outage.target, outage.roundStartTime = e.state.applied.Max(p.applied), e.uptime
			outage.isTargetFinal = p.contactTime-p.roundTrip > outage.returnTime // The first heartbeats predate the return.
			outage.mayBeStall = outage.mayBeStall && !outage.isTargetFinal
		case e.countLargerBacklog(p) == 0:
			duration := e.uptime - outage.roundStartTime
			outage.hasEnded = duration <= maxLastRoundDuration || outage.previousRoundDuration > 0 && duration >= outage.previousRoundDuration*9/10
			outage.target, outage.roundStartTime, outage.previousRoundDuration = e.state.applied.Max(p.applied), e.uptime, duration
		case e.countOutageBacklog(p, p.applied) == 0:
			outage.hasPeerCaughtUp = true
		}
		if !isDown && !p.outage.hasEnded {
			e.measureBacklog(p)
		}
	}
}

func (e *Engine) measureBacklog(p *peer) {
	recordCount := e.countOutageBacklog(p, e.state.applied) + e.countOutageBacklog(p, p.applied)
	if recordCount < p.outage.backlogCount {
		p.outage.shrinkTime = e.uptime
	}
	p.outage.backlogCount = recordCount
}

// isBacklogShrinking reports whether the catch-up with site has made progress, or has begun, within catchUpIdleTimeout.
func (e *Engine) isBacklogShrinking(site core.SiteID) bool {
	outage := &e.peers[site].outage
	progressTime := max(outage.shrinkTime, outage.failureTime)
	return progressTime > 0 && e.uptime < progressTime+catchUpIdleTimeout && e.isServing(site) && e.findOfflineEnd(site) == 0 &&
		e.getTimeSinceContact(site) < minOutageSilence
}

// getWaitedDuration returns the age of the outage of site from which a save counts its timeout.
func (e *Engine) getWaitedDuration(site core.SiteID) time.Duration {
	if e.isBacklogShrinking(site) {
		return min(e.getOutageDuration(site), e.uptime-e.peers[site].outage.failureTime)
	}
	return e.getOutageDuration(site)
}

// countOutageBacklog returns how far applied, of this site or of p, is from the target. A restore can lower that.
func (e *Engine) countOutageBacklog(p *peer, applied core.Vector) uint64 {
	return countBacklog(applied, p.outage.target.Min(e.state.applied.Max(p.applied)))
}

func (e *Engine) countLargerBacklog(p *peer) uint64 {
	return max(e.countOutageBacklog(p, e.state.applied), e.countOutageBacklog(p, p.applied))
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
	return !e.isReachable(site) || e.findOfflineEnd(site) != 0 || e.getOutageDuration(site) >= core.OutageTimeout && !e.isReturning(site)
}

// isReturning reports whether changes still wait for the catch-up with site.
func (e *Engine) isReturning(site core.SiteID) bool {
	p := &e.peers[site]
	return e.isServing(site) && (e.uptime < p.outage.returnTime+reconnectTimeout ||
		p.outage.failureTime > 0 && e.uptime < p.outage.failureTime+core.OutageTimeout && e.isBacklogShrinking(site) ||
		e.uptime < p.outage.downTime+core.OutageTimeout && e.countLargerBacklog(p) <= maxBacklogWithoutOutage)
}

// newUnreachableError explains why site cannot answer a request.
func (e *Engine) newUnreachableError(site core.SiteID) error {
	p, duration, name, ownName := &e.peers[site], e.getWaitedDuration(site), e.getSiteName(site), e.getSiteName(e.Site)
	switch {
	case !e.isReachable(site):
		return core.NewOutageError(duration, "site %s is unreachable from site %s", name, ownName)
	case e.findOfflineEnd(site) != 0:
		return core.NewOutageError(duration, "site %s is in offline mode until its backlog has drained", e.getSiteName(e.findOfflineEnd(site)))
	case p.heartbeat.GetDiskFull():
		return e.newDiskFullError(site)
	case e.isHeldBy(site):
		return e.newHoldError(site)
	case p.heartbeat.GetRecovering():
		return core.NewOutageError(duration, "site %s accepts no changes until it has recovered", name)
	}
	return core.NewOutageError(duration, "sites %s and %s are catching up, with %d and %d records left",
		name, ownName, countBacklog(p.applied, e.state.applied), countBacklog(e.state.applied, p.applied))
}

// isIsolated reports whether other sites exist and none can import a new record. This site's own backlog is no obstacle.
func (e *Engine) isIsolated() bool {
	for site := range e.getActivePeers().all() {
		if p := &e.peers[site]; !e.hasKnownOutage(site) || e.isServing(site) && (p.outage.hasPeerCaughtUp || e.countOutageBacklog(p, p.applied) == 0) {
			return false
		}
	}
	return !e.lacksSecondSite()
}

// newIsolationError requires isIsolated.
func (e *Engine) newIsolationError() error {
	duration := noDeadline
	for site := range e.state.members.without(e.Site).all() {
		if e.isReachable(site) && e.isHeldBy(site) {
			return e.newHoldError(site)
		}
		duration = min(duration, e.getWaitedDuration(site))
	}
	return core.NewOutageError(duration, "no other site is reachable from site %s and caught up, so the change cannot be made durable", e.getSiteName(e.Site))
}
