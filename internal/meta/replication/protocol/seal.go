package protocol

import (
	"cmp"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// firstSealSurveyTimeout is how long a seal waits for a site before it checks whether that site owns a part of the tree.
	firstSealSurveyTimeout = time.Second
	// sealRollbackTimeout is the end of a request's time that is reserved for completing or undoing it.
	sealRollbackTimeout   = 1500 * time.Millisecond
	departurePollInterval = 100 * time.Millisecond
)

// TreeInspector starts namespace.View.InspectTree on the present state, outside the engine. It returns a cheap function that
// reports whether the result is set.
type TreeInspector func(directory core.InodeID, sites core.LocationSet, setResult func(namespace.TreeInspection, error)) (poll func() bool)

// ChangeSeal is Submit for a client's pb.ChangeSeal. It continues a pending seal until it is active, and a withdrawal until
// every site has it. If that fails it restores the previous state, unless this leader or the directory's owner fails too.
func (e *Engine) ChangeSeal(mutation *pb.Mutation, timeout time.Duration, inspect TreeInspector, done func(*pb.MutationResult, error)) {
	e.startTask(e.uptime+timeout, func(t *task) { done(t.changeSeal(mutation, inspect)) })
}

func (t *task) changeSeal(mutation *pb.Mutation, inspect TreeInspector) (*pb.MutationResult, error) {
	request, deadline := mutation.GetChangeSeal(), t.deadline
	submitStep := func(step *pb.ChangeSeal, isDurable bool) (*pb.MutationResult, error) {
		return t.submitMutation(&pb.Mutation{Origin: mutation.Origin, Caller: mutation.Caller, Durable: isDurable, Operation: &pb.Mutation_ChangeSeal{ChangeSeal: step}}, nil)
	}
	if err := t.checkSealIsPossible(); err != nil {
		return nil, err
	}
	result, err := submitStep(request, false) // An error must leave no seal that this task does not undo.
	if err != nil {
		return nil, err
	}
	seal := result.GetInode().GetSeal()
	next := &pb.ChangeSeal{Directory: request.GetDirectory(), ExpectedGeneration: seal.GetGeneration()}
	undoneState := pb.SealState_SEAL_STATE_NONE
	t.deadline -= sealRollbackTimeout
	switch seal.GetState() {
	case pb.SealState_SEAL_STATE_PENDING:
		position := t.state.applied.Get(t.Site)
		if next.State, err = pb.SealState_SEAL_STATE_ACTIVE, t.waitUntilTreeIsFinal(core.InodeID(request.GetDirectory()), inspect); err == nil {
			err = t.waitUntilSealIsDurable(position) // Mounts cache the tree before the next step is durable.
		}
	case pb.SealState_SEAL_STATE_WITHDRAWING:
		next.State, undoneState, err = pb.SealState_SEAL_STATE_WITHDRAWN, pb.SealState_SEAL_STATE_PENDING, t.confirmWithdrawal()
	default:
		t.deadline = deadline
		return result, t.waitUntilSealIsDurable(t.state.applied.Get(t.Site))
	}
	t.deadline = deadline
	if err != nil {
		next.State = undoneState
		_, _ = submitStep(next, false) // The tree otherwise stays read-only and uncached, until either command is repeated.
		return nil, err
	}
	if result, err = submitStep(next, true); err != nil {
		return nil, err
	}
	return result, t.checkSealIsPossible()
}

func (t *task) waitUntilSealIsDurable(position uint64) error {
	return cmp.Or(t.waitForSecondSite(position), t.checkSealIsPossible())
}

func (t *task) checkSealIsPossible() error {
	if t.state.offline {
		return core.Errorf(core.KindUnreachable, "site %s is in offline mode, so other sites would not learn of the seal", t.getSiteName(t.Site))
	}
	if t.isIsolated() {
		return t.newIsolationError()
	}
	return nil
}

// confirmVector returns the sites that have not applied vector within timeout. This site has all that the others emitted before.
func (t *task) confirmVector(vector core.Vector, timeout time.Duration) (unconfirmed core.LocationSet, err error) {
	defer func(deadline time.Duration) { t.deadline = deadline }(t.deadline)
	t.deadline = min(t.deadline, t.uptime+timeout)
	unanswered, err := t.surveySitesAfter(vector, 0, &pb.PositionQuery{})
	for site := range (unanswered | t.state.members&t.state.fenced).all() {
		unconfirmed = unconfirmed.With(site.Location())
	}
	return unconfirmed, cmp.Or(err, t.checkNotRetired(unanswered))
}

// confirmWithdrawal returns once no mount can observe an active seal any more.
func (t *task) confirmWithdrawal() error {
	vector, err := namespace.ReadView(t.Environment.View, (*namespace.View).GetVector)
	if err != nil {
		return err
	}
	unconfirmed, err := t.confirmVector(vector, core.RemoteTimeout)
	for site := range t.state.members.all() {
		if unconfirmed.Contains(site.Location()) {
			return core.Errorf(core.KindUnreachable, "site %s is unreachable or too far behind, and its mounts may be caching the tree", t.getSiteName(site))
		}
	}
	return err
}

// waitUntilTreeIsFinal returns once no site can change the tree of a pending seal any more.
//
// One survey is not enough. A site that has applied the seal may not know yet that its directory was moved into the tree
// concurrently. So surveys repeat until one has brought no change to the tree's entries: each site that answered then
// knows all of them. Any other site owns nothing in the tree, and would receive the seal with the first object.
func (t *task) waitUntilTreeIsFinal(directory core.InodeID, inspect TreeInspector) error {
	inspectTree := func(sites core.LocationSet) (inspection namespace.TreeInspection, err error) {
		if waitErr := t.waitUntil(inspect(directory, sites, func(result namespace.TreeInspection, resultErr error) { inspection, err = result, resultErr })); waitErr != nil {
			return namespace.TreeInspection{}, waitErr
		}
		return inspection, err
	}
	before, err := inspectTree(0)
	for surveyTimeout := firstSealSurveyTimeout; err == nil; {
		var unconfirmed core.LocationSet
		var after namespace.TreeInspection
		if unconfirmed, err = t.confirmVector(before.Vector, surveyTimeout); err == nil {
			after, err = inspectTree(unconfirmed)
		}
		switch {
		case err != nil:
		case after.Owner != 0 && surveyTimeout != firstSealSurveyTimeout:
			return core.Errorf(core.KindUnreachable, "site %s owns a part of the tree, and is unreachable or too far behind", t.getSiteName(after.Owner))
		case after.Owner != 0:
			surveyTimeout = (t.deadline - t.uptime) / 2
		case after.HasDeparture:
			before, err = after, t.sleep(departurePollInterval)
		case after.Digest != before.Digest:
			before = after
		default:
			return nil
		}
	}
	return err
}
