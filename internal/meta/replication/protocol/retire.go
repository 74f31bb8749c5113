package protocol

import (
	"cmp"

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

// retireSite fences a site at every survivor, adopts the longest prefix of its stream
// that any of them has, and then commits the retirement, which depends on that prefix.
func (t *task) retireSite(retirement *pb.RetireSite) (outcome, error) {
	site, heir := core.SiteID(retirement.GetSite()), core.SiteID(retirement.GetHeir())
	switch {
	case t.state.retired.contains(site):
		return outcome{result: &pb.MutationResult{}}, nil
	case !t.state.members.contains(site):
		return outcome{}, core.Errorf(core.KindInvalid, "site %s is not a member of the cluster", t.getSiteName(site))
	case site == t.Site:
		return outcome{}, core.Errorf(core.KindInvalid, "site %s cannot retire itself; send the request to another site", t.getSiteName(site))
	case !(t.state.members &^ t.state.fenced).without(site).contains(heir):
		return outcome{}, core.Errorf(core.KindInvalid, "heir %s is not a site that remains in the cluster", t.getSiteName(heir))
	}
	t.adoptFences(siteSet(0).with(site))
	if coordinator := t.getCoordinator(); coordinator != t.Site {
		return outcome{executor: coordinator}, nil
	}
	if err := t.surveySurvivors(); err != nil {
		return outcome{}, core.Errorf(core.GetKind(err),
			"site %s is fenced, but its retirement needs every remaining site; repeat it once they are reachable or retired: %w", t.getSiteName(site), err)
	}
	// Without another survivor the survey ends at once, before adoptFences has proposed the fence.
	if err := t.commitFences(); err != nil {
		return outcome{}, err
	}
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Retire{Retire: retirement}})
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
