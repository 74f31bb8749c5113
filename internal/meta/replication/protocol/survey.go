package protocol

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// surveySites applies everything that each active site has applied, and returns the sites
// for which that failed. It repeats if the survey reveals a new member or a new fence,
// so every site that answered had committed all fences that this site knows.
func (t *task) surveySites(query *pb.PositionQuery) (siteSet, error) {
	return t.surveySitesAfter(nil, 0, query)
}

// surveySitesAfter is surveySites that omits skipped, and has the other sites apply vector first.
func (t *task) surveySitesAfter(vector core.Vector, skipped siteSet, query *pb.PositionQuery) (siteSet, error) {
	for {
		members, fenced, unanswered := t.state.members, t.state.fenced, t.getActivePeers()&^skipped
		remainingCount := 0
		for site := range unanswered.all() {
			remainingCount++
			t.startTask(t.deadline, func(t *task) {
				if _, err := t.callAndCatchUp(site, &pb.PeerRequest{Vector: vector, Body: &pb.PeerRequest_PositionQuery{PositionQuery: query}}); err == nil {
					unanswered = unanswered.without(site)
				}
				remainingCount--
			})
		}
		err := t.waitUntil(func() bool { return remainingCount == 0 })
		switch {
		case t.stopped:
			return 0, errTermEnded
		case members == t.state.members && fenced == t.state.fenced:
			return unanswered, nil
		case err != nil:
			return 0, err
		}
	}
}

// surveyAllSites is surveySites that fails unless every site answers.
func (t *task) surveyAllSites(query *pb.PositionQuery) error {
	unanswered, err := t.surveySites(query)
	for site := range unanswered.all() {
		return t.newUnreachableError(site)
	}
	return err
}

// servePositionQuery commits the fences before the response reports the applied vector.
// The commit also proves that this node still leads, and follows every proposed import.
func (t *task) servePositionQuery(source core.SiteID, query *pb.PositionQuery) error {
	if query.GetForRecovery() {
		if err := t.admitSite(source); err != nil {
			return err
		}
		t.discardUnproposedRecords(source)
	} else if err := t.waitUntil(func() bool { return !t.isRecovering() || t.recovery.blockedByFork }); err != nil {
		return err
	}
	return t.commitFences()
}

func (e *Engine) discardUnproposedRecords(stream core.SiteID) {
	queue := e.getInbox(stream)
	queue.resetTo(queue.proposed)
}
