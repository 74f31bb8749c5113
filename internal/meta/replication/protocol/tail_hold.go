package protocol

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A site whose voters have all restarted may have returned to a snapshot from before its tail. Its next records would then take
// the positions of acknowledged ones. So its peer holds its stream, and acknowledges none of it, until either has read that tail.
// No timeout ends a hold, because nothing but the bucket tells such a rollback from a power loss.
//
// There is no hold if no tail can exist. A site writes one only under a permit: a record of its stream that its peer has applied.
// It withdraws the permit when a meta node stops in order, and emits the next once its state is confirmed.

const (
	// tailPermitDelay lets the other voters of a site stop too.
	tailPermitDelay = time.Second
	// tailReadInterval separates the attempts to read a tail.
	tailReadInterval = 500 * time.Millisecond
	// holdSyncTimeout bounds the wait of a sync for the end of a hold.
	holdSyncTimeout = 2 * time.Second
)

// hasUnreadTail reports whether the bucket may have records of this site that it lacks.
func (e *Engine) hasUnreadTail() bool {
	return !e.tail.isCompared && e.TailStore != nil && e.TailStore.HasBucket() && !e.TailStore.IsStateConfirmed()
}

// readOwnTail needs no peer, unlike ConfirmState.
func (t *task) readOwnTail() error {
	if err := t.waitUntil(func() bool {
		return !t.tail.isCompared && t.findOnlyPeer() != 0 && t.checkServing() == nil && t.mayHaveTail(t.Site) && t.hasUnreadTail()
	}); err != nil {
		return err
	}
	if t.compareOwnTail() != nil {
		return t.sleep(tailReadInterval) // The volumes report the bucket's errors.
	}
	t.tail.isCompared, t.nextHeartbeat = !t.isRecovering(), 0
	return nil
}

// updateHold follows each heartbeat of site. isNewLeader means that it is the first of its incarnation.
func (e *Engine) updateHold(site core.SiteID, isNewLeader bool) {
	p := &e.peers[site]
	p.isHeld = (isNewLeader || p.isHeld) && p.heartbeat.GetTailUnread() && e.state.tailSites.contains(site) && e.mayHaveTail(site)
	p.isTailRead = p.isTailRead && !isNewLeader && p.heartbeat.GetTailUnread()
}

func (e *Engine) getHeldSites() siteSet { return e.selectPeers(func(p *peer) bool { return p.isHeld }) }

func (e *Engine) selectPeers(isSelected func(*peer) bool) (selected siteSet) {
	for site := range e.getActivePeers().all() {
		if isSelected(&e.peers[site]) {
			selected = selected.with(site)
		}
	}
	return selected
}

// hasPeerReadTail reports whether the peer has every record of the own tail, so that a recovery needs no bucket.
func (e *Engine) hasPeerReadTail() bool {
	return e.hasUnreadTail() && e.selectPeers(func(p *peer) bool {
		return parseSiteSet(p.heartbeat.GetTailReadSites()).contains(e.Site) && p.findInboundLink(e.Site).GetIncarnation() == e.Incarnation
	}) != 0
}

// readHeldTails imports the tail of each held site, which then sees the fork of its stream, if there is one, and recovers.
func (t *task) readHeldTails() error {
	if err := t.waitUntil(func() bool { return t.getHeldSites() != 0 }); err != nil {
		return err
	}
	for site := range t.getHeldSites().all() {
		p := &t.peers[site]
		incarnation := p.incarnation
		err := t.importTail(site)
		if t.acceptDetachedTail(site, err) != nil {
			return t.sleep(tailReadInterval) // The held site reports the cause to its clients.
		}
		if p.incarnation == incarnation {
			p.isTailRead, p.isHeld, t.nextHeartbeat = p.isHeld && err == nil, false, 0
		}
	}
	return nil
}

// isHeldBy reports whether site imports no record of this one.
func (e *Engine) isHeldBy(site core.SiteID) bool {
	return parseSiteSet(e.peers[site].heartbeat.GetHeldSites()).contains(e.Site)
}

func (e *Engine) newHoldError(site core.SiteID) error {
	return core.NewOutageError(e.getWaitedDuration(site), "site %s has restarted after a crash, and the bucket may have saves that it lacks: "+
		"site %s accepts its changes once either reaches the bucket", e.getSiteName(e.Site), e.getSiteName(site))
}

// surveySitesAfterHolds is surveySites for a sync. The answer of a held site may omit its tail, so the survey is repeated after the hold.
// It fails if this site stays held. A peer that does is in getHeldSites.
func (t *task) surveySitesAfterHolds() (siteSet, error) {
	unanswered, err := t.surveySites(&pb.PositionQuery{})
	hasNoHold := func() bool {
		return t.selectPeers(func(p *peer) bool { return p.isHeld || parseSiteSet(p.heartbeat.GetHeldSites()).contains(t.Site) })&^unanswered == 0
	}
	if err != nil || hasNoHold() {
		return unanswered, err
	}
	if err := t.waitAtMost(holdSyncTimeout, hasNoHold); err != nil {
		return unanswered, err
	}
	if hasNoHold() {
		return t.surveySites(&pb.PositionQuery{})
	}
	for site := range (t.getActivePeers() &^ unanswered).all() {
		if t.isHeldBy(site) {
			return unanswered, t.newHoldError(site)
		}
	}
	return unanswered, nil
}

func (t *task) commitTailPermit(isGranted bool) error {
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_SetTailPermit{SetTailPermit: isGranted}})
	return err
}

// grantTailPermit waits until this site lacks a permit that it could use.
func (t *task) grantTailPermit() error {
	if err := t.waitUntil(func() bool {
		return !t.state.tailSites.contains(t.Site) && t.findOnlyPeer() != 0 && t.uptime >= t.tail.permitTime &&
			t.checkServing() == nil && t.supportsTails() && t.TailStore.IsStateConfirmed()
	}); err != nil {
		return err
	}
	return t.commitTailPermit(true)
}

// SuspendTail withdraws the permit for tailPermitDelay, and calls done once the peer knows. If all voters stop meanwhile, the site's
// saves need no bucket after its restart. During an outage of the peer it does nothing, because the remaining voters need the tail.
func (e *Engine) SuspendTail(done func(error)) {
	e.startTask(e.uptime+core.RemoteTimeout, func(t *task) { done(t.suspendTail()) })
}

func (t *task) suspendTail() error {
	peer := t.findOnlyPeer()
	if peer == 0 || !t.hasHeartbeatWithin(peer, linkTimeout) || t.getOutageDuration(peer) > 0 || t.checkServing() != nil ||
		!t.supportsTails() || t.state.clusterVersion < core.ClusterVersion5 {
		return nil
	}
	t.tail.permitTime = t.uptime + tailPermitDelay
	if err := t.commitTailPermit(false); err != nil {
		return err
	}
	position := t.state.applied.Get(t.Site)
	return t.waitAtMost(tailPermitDelay, func() bool { return t.replicatedPrefix >= position })
}
