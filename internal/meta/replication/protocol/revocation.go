package protocol

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Only its own site ends a lease. If that site is lost, an owner revokes the leases whose locks or reservations block a
// mutation. It commits a fence, has every remaining site apply it, applies all that they had, and only then releases the locks.
//
// The lost site may be merely cut off, and a lock file guards other files, that site's own included. So a change by the holder
// of a revocable lock succeeds only if a second site applied it before the fence, and the next holder sees every such change.
// The timeout decides only when to revoke. Safety does not depend on it.

// getLostSites returns the members whose leases would have expired by now, had they been lost with their sites.
func (e *Engine) getLostSites() (lost siteSet) {
	for site := range e.state.members.without(e.Site).all() {
		if e.getTimeSinceContact(site) >= core.LeaseTimeout {
			lost = lost.with(site)
		}
	}
	return lost
}

// revokeLostBlockers returns nil once mutation has no blocker, or one whose site is not lost.
func (t *task) revokeLostBlockers(mutation *pb.Mutation) error {
	for lost := t.getLostSites(); lost != 0 && mutation.GetRequestId().GetLease() != 0; lost = t.getLostSites() {
		blockers, err := namespace.ReadView(t.Environment.View, func(view *namespace.View) ([]namespace.Blocker, error) {
			return view.ListBlockers(mutation, t.Site, t.Environment.GetTime().UnixNano())
		})
		if err != nil || len(blockers) == 0 || slices.ContainsFunc(blockers, func(blocker namespace.Blocker) bool { return !lost.contains(blocker.Lease.Site()) }) {
			return err
		}
		if err := t.checkRevocable(blockers, lost); err != nil {
			if mutation.GetSetLock().GetTest() {
				break
			}
			return err
		}
		if t.wasRecentlyCutOff(lost) {
			break
		}
		if err := t.revokeLeases(blockers); err != nil {
			return err
		}
	}
	return nil
}

// checkRevocable requires every site but the holder's. Any other may have acknowledged its changes, and this one may be cut off.
// With two sites only the bucket shows that it is not, which a new leader has yet to find out.
func (e *Engine) checkRevocable(blockers []namespace.Blocker, lost siteSet) error {
	site := blockers[0].Lease.Site()
	isRevocable := !slices.ContainsFunc(blockers, func(blocker namespace.Blocker) bool { return !blocker.IsRevocable })
	for other := range e.state.members.without(e.Site).without(site).all() {
		isRevocable = isRevocable && !lost.contains(other) && e.isServing(other)
	}
	if isRevocable && (!e.isBucketOnlyWitness() || e.uptime < e.bucket.usableUntil || e.uptime < core.OutageTimeout) {
		return nil
	}
	return core.Errorf(core.KindHolderUnreachable, "a client of site %s holds a conflicting lock or reserved name that cannot be revoked: "+
		"that site has been unreachable from site %s for %v", e.getSiteName(site), e.getSiteName(e.Site), e.getTimeSinceContact(site).Round(time.Second))
}

func (e *Engine) isBucketOnlyWitness() bool {
	return e.supportsBucketFences() && core.LocationSet(e.getActivePeers()).Len() < 2
}

// wasRecentlyCutOff reports whether a cut of this site, whose links return one by one, may explain much of the silence of lost.
func (e *Engine) wasRecentlyCutOff(lost siteSet) bool {
	const minConnectedDuration = core.LeaseTimeout * 2 / 3
	for other := range (e.state.members.without(e.Site) &^ lost).all() {
		if e.uptime-e.peers[other].outage.downTime < minConnectedDuration {
			return true
		}
	}
	return e.isBucketOnlyWitness() && (e.uptime >= e.bucket.usableUntil || e.uptime-e.bucket.usableSince < minConnectedDuration)
}

// revokeLeases requires blockers of one site.
func (t *task) revokeLeases(blockers []namespace.Blocker) error {
	site, leases := blockers[0].Lease.Site(), make([]uint64, len(blockers))
	for index, blocker := range blockers {
		leases[index] = uint64(blocker.Lease)
	}
	slices.Sort(leases)
	leases = slices.Compact(leases)
	if err := t.commitRevocation(&pb.RevokeLeases{Leases: leases}); err != nil {
		return err
	}
	unanswered, err := t.surveySitesAfter(t.state.applied, siteSet(0).with(site), &pb.PositionQuery{})
	if err != nil {
		return err
	}
	for other := range (unanswered | t.state.members&t.state.fenced).without(site).all() {
		return t.newUnreachableError(other)
	}
	t.Logger.Warn("revoked leases of an unreachable site, because their locks or reserved names block a change", "site", t.getSiteName(site), "count", len(leases))
	return t.commitRevocation(&pb.RevokeLeases{Leases: leases, Release: true})
}

func (t *task) commitRevocation(request *pb.RevokeLeases) error {
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: &pb.Mutation{Operation: &pb.Mutation_RevokeLeases{RevokeLeases: request}}}})
	return err
}

// confirmLockLease fails unless a peer has applied the own stream up to position before any revocation of the mutation's lock_lease.
func (t *task) confirmLockLease(mutation *pb.Mutation, position uint64) error {
	var witnessed [core.MaxSiteID + 1]core.Vector // The first vector of each peer that includes position.
	if err := t.requireSecondSite(func() bool {
		for site := range t.getActivePeers().all() {
			if p := &t.peers[site]; witnessed[site] == nil && !p.forked && p.applied.Get(t.Site) >= position {
				witnessed[site] = p.applied
			}
			if witnessed[site] != nil && t.state.applied.Covers(witnessed[site]) {
				return true
			}
		}
		return t.lacksSecondSite()
	}); err != nil {
		return err
	}
	return t.Environment.View(func(view *namespace.View) error { return view.CheckLockLease(mutation) })
}
