package protocol

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// adoptFences stops this site from accepting anything from the given sites. A fence is
// permanent, and spreads through heartbeats, requests and responses.
func (e *Engine) adoptFences(sites siteSet) {
	added := sites &^ e.state.fenced
	if added == 0 {
		return
	}
	e.state.fenced |= added
	for site := range added.all() {
		e.Logger.Warn("fenced a site that is being retired", "site", e.getSiteName(site))
		e.discardUnproposedRecords(site)
	}
	// If this commit fails, the one that precedes any report of a position repeats it.
	e.startTask(noDeadline, func(t *task) { _ = t.commitFences() })
}

func (t *task) commitFences() error {
	if t.isRetired() {
		return t.setRecovering(true) // No peer answers a fenced site, so this recovery never ends.
	}
	fence := &pb.FenceCommand{}
	for site := range t.state.fenced.all() {
		fence.Sites = append(fence.Sites, uint32(site))
	}
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Fence{Fence: fence}})
	return err
}

// isRetired reports whether this site has learned that the others have fenced it.
func (e *Engine) isRetired() bool { return e.state.fenced.contains(e.Site) }

// getCoordinator returns the one site that may emit retirements: the lowest that is not
// fenced. A successor first adopts all of its predecessor's stream, so retirements are
// totally ordered and no site gets two heirs.
func (e *Engine) getCoordinator() core.SiteID {
	for site := range (e.state.members &^ e.state.fenced).all() {
		return site
	}
	return e.Site
}

// SubmitRetirement is Submit for a RetireSite. Every check precedes the fence, which is permanent.
// A recovering site accepts it too, because its recovery may be waiting for the site that is lost.
func (e *Engine) SubmitRetirement(mutation *pb.Mutation, timeout time.Duration, done func(*pb.MutationResult, error)) (cancel func()) {
	site, deadline := core.SiteID(mutation.GetRetireSite().GetSite()), e.uptime+min(timeout, core.RemoteTimeout)
	return e.startTask(deadline, func(t *task) {
		result, err := t.submitRetirement(mutation)
		// A stamp of the new epoch starts a second recovery, which cancels this task.
		if err != nil && t.state.fenced.contains(site) && t.isRecovering() && t.deadline != deadline {
			t.deadline = deadline
			result, err = t.submitRetirement(mutation)
		}
		if err != nil && t.state.fenced.contains(site) {
			err = core.Errorf(core.GetKind(err), "site %s is fenced for good, but its retirement is incomplete; repeat the command: %w", t.getSiteName(site), err)
		}
		done(result, err)
	}).cancel
}

func (t *task) submitRetirement(mutation *pb.Mutation) (*pb.MutationResult, error) {
	retirement := mutation.GetRetireSite()
	site := core.SiteID(retirement.GetSite())
	if t.isRetired() {
		return nil, errRetired
	}
	if err := t.validateRetirement(retirement); err != nil {
		return nil, err
	}
	if retirement.GetRequireUnreachable() && !t.state.fenced.contains(site) {
		if err := t.requireUnreachable(site); err != nil {
			return nil, err
		}
	}
	if t.isRecovering() {
		if err := t.recoverWithoutSite(site, !retirement.GetRequireUnreachable()); err != nil {
			return nil, err
		}
		if !t.state.members.contains(site) { // The state predates its addition.
			return &pb.MutationResult{}, nil
		}
	}
	mutation = proto.CloneOf(mutation)
	mutation.GetRetireSite().RequireUnreachable = false
	return t.submitMutation(mutation, nil)
}

func (e *Engine) validateRetirement(retirement *pb.RetireSite) error {
	switch site, heir := core.SiteID(retirement.GetSite()), core.SiteID(retirement.GetHeir()); {
	case e.state.retired.contains(site):
	case !e.state.members.contains(site) && (!e.isRecovering() || !(e.getUnknownSites() | e.state.fenced).contains(site)):
		return core.Errorf(core.KindInvalid, "site %s is not a member of the cluster", e.getSiteName(site))
	case site == e.Site:
		return core.Errorf(core.KindInvalid, "site %s cannot retire itself; send the request to another site", e.getSiteName(site))
	case !(e.state.members &^ e.state.fenced).without(site).contains(heir):
		return core.Errorf(core.KindInvalid, "heir %s is not a site that remains in the cluster", e.getSiteName(heir))
	}
	return nil
}

// requireUnreachable needs positive evidence: a silence of core.OutageTimeout here, and
// a heartbeat of every other remaining site which shows that it does not receive from site either.
func (t *task) requireUnreachable(site core.SiteID) error {
	hasAnswered := func() bool {
		return t.hasHeartbeatWithin(site, 2*linkTimeout) || t.peers[site].contactTime > 0 && t.isReachable(site)
	}
	if err := t.waitUntil(func() bool { return hasAnswered() || !t.isReachable(site) }); err != nil {
		return err
	}
	name, isReachable := t.getSiteName(site), hasAnswered()
	for other := range t.getActivePeers().without(site).all() {
		if !isReachable && !t.isConnected(other) {
			return core.Errorf(core.KindNotPermitted, "site %s reaches neither site %s nor site %s, so it may be the one that is cut off; pass --force if several sites are lost",
				t.getSiteName(t.Site), name, t.getSiteName(other))
		}
		isReachable = isReachable || t.peers[other].findInboundLink(site) != nil
	}
	if isReachable {
		return core.Errorf(core.KindNotPermitted, "site %s answered within the last few seconds; pass --force to retire it anyway", name)
	}
	return nil
}

// recoverWithoutSite fences site and waits for the end of the recovery, unless site may have the only usable state.
func (t *task) recoverWithoutSite(site core.SiteID, isForced bool) error {
	isLastSite := t.getActivePeers().without(site) == 0
	if t.state.incomplete || len(t.state.applied) == 0 || isLastSite && t.needsStateTransfer() {
		return core.Errorf(core.KindNotPermitted, "site %s has no namespace to continue from: name a site that has one as the heir, or restore its meta nodes from a backup", t.getSiteName(t.Site))
	}
	err := t.verifyStreamEnd(site, isForced)
	if err == nil {
		err = t.verifyRecovery(t.state.fenced.with(site), isLastSite && t.getUnknownSites().without(site) == 0)
	}
	if err != nil {
		return core.Errorf(core.KindNotPermitted, "site %s cannot recover without site %s: %v", t.getSiteName(t.Site), t.getSiteName(site), err)
	}
	t.adoptFences(siteSet(0).with(site))
	if err := t.waitUntil(func() bool { return !t.isRecovering() }); err != nil {
		return core.Errorf(core.KindUnreachable, "site %s is still recovering: %v", t.getSiteName(t.Site), cmp.Or(t.recovery.failure, err))
	}
	return nil
}

// retireSite fences a site at every survivor, adopts the longest prefix of its stream
// that any of them has, and then commits the retirement, which depends on that prefix.
func (t *task) retireSite(retirement *pb.RetireSite) (outcome, error) {
	site := core.SiteID(retirement.GetSite())
	if err := t.validateRetirement(retirement); err != nil {
		return outcome{}, err
	}
	if t.state.retired.contains(site) {
		return outcome{result: &pb.MutationResult{}}, nil
	}
	t.adoptFences(siteSet(0).with(site))
	if coordinator := t.getCoordinator(); coordinator != t.Site {
		return outcome{executor: coordinator}, nil
	}
	if err := t.surveySurvivors(); err != nil {
		return outcome{}, core.Errorf(core.GetKind(err),
			"every remaining site must be reachable or retired: %w", err)
	}
	// Without another survivor the survey ends at once, before adoptFences has proposed the fence.
	if err := t.commitFences(); err != nil {
		return outcome{}, err
	}
	if err := t.adoptTail(site); err != nil {
		return outcome{}, err
	}
	if err := t.putFence(site); err != nil {
		return outcome{}, err
	}
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Retire{Retire: retirement}})
	t.tail.isRemovalDue = true
	return outcome{result: &pb.MutationResult{}}, err
}

// surveySurvivors also catches up with each reachable site that acts as a member and is none here. Its
// addition may be known only to the sites being retired, and it may have the most of their streams.
func (t *task) surveySurvivors() error {
	err := t.surveyAllSites(&pb.PositionQuery{})
	for index := range t.peers {
		if site := core.SiteID(index); err == nil && t.peers[site].actsAsMember && !t.state.members.contains(site) && t.isReachable(site) {
			_, err = t.callAndCatchUp(site, &pb.PeerRequest{Body: &pb.PeerRequest_PositionQuery{PositionQuery: &pb.PositionQuery{}}})
			err = cmp.Or(err, t.surveyAllSites(&pb.PositionQuery{}))
		}
	}
	return err
}
