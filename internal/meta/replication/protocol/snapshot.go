package protocol

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// BegunSnapshot is a snapshot whose marker every site has applied, except those of Unconfirmed. This site has
// applied all that the others emitted before the marker. It may be completed unless an unconfirmed site owns a part of it.
type BegunSnapshot struct {
	*pb.Snapshot
	Unconfirmed core.LocationSet
	// MayConfirmMore means that a longer surveyTimeout may confirm more sites. A site
	// can report the timeout before this one reaches it, so each reachable one counts.
	MayConfirmMore bool
}

// BeginSnapshot submits a CreateSnapshot, and waits up to surveyTimeout for the other sites to apply its record. It may be repeated.
// If done gets a snapshot, even with an error, the caller must finally submit the mutation that PlanSnapshotEnd returns.
func (e *Engine) BeginSnapshot(mutation *pb.Mutation, timeout, surveyTimeout time.Duration, done func(BegunSnapshot, error)) (cancel func()) {
	return e.startTask(e.uptime+timeout, func(t *task) { done(t.beginSnapshot(mutation, surveyTimeout)) }).cancel
}

func (t *task) beginSnapshot(mutation *pb.Mutation, surveyTimeout time.Duration) (begun BegunSnapshot, err error) {
	if t.state.offline {
		return begun, core.Errorf(core.KindUnreachable, "site %s is in offline mode, so a snapshot would not be durable", t.getSiteName(t.Site))
	}
	if t.isIsolated() {
		return begun, t.newIsolationError()
	}
	request := mutation.GetCreateSnapshot()
	if _, err := t.submitMutation(&pb.Mutation{Origin: mutation.Origin, Caller: mutation.Caller, Operation: mutation.Operation}, nil); err != nil {
		return begun, err
	}
	vector, err := namespace.ReadView(t.Environment.View, func(view *namespace.View) (core.Vector, error) {
		snapshot, err := view.GetSnapshotByName(core.InodeID(request.GetDirectory()), request.GetName())
		if snapshot.GetNonce() != request.GetNonce() && (err == nil || core.IsNotFound(err)) {
			return nil, core.Errorf(core.KindConflict, "snapshot %q was replaced by a concurrent one of the same name", request.GetName())
		}
		begun.Snapshot = snapshot
		vector, vectorErr := view.GetVector()
		return vector, cmp.Or(err, vectorErr)
	})
	if err != nil || !begun.Pending {
		return begun, err
	}
	t.deadline = min(t.deadline, t.uptime+surveyTimeout)
	unanswered, err := t.surveySitesAfter(vector, 0, &pb.PositionQuery{})
	for site := range unanswered.all() {
		begun.MayConfirmMore = begun.MayConfirmMore || t.isReachable(site)
	}
	for site := range (unanswered | t.state.members&t.state.fenced).all() {
		begun.Unconfirmed = begun.Unconfirmed.With(site.Location())
	}
	return begun, cmp.Or(err, t.checkNotRetired(unanswered))
}

// CheckSnapshotOwners fails if a site that has not confirmed the marker owns a part of the snapshot. Any other site can
// change the tree only after it has received an object from a site that has confirmed, and with it the marker.
func CheckSnapshotOwners(ctx context.Context, view *namespace.View, begun BegunSnapshot) error {
	if begun.Unconfirmed == 0 {
		return nil
	}
	owner, err := view.FindSnapshotOwner(ctx, begun.Snapshot, begun.Unconfirmed)
	if owner == 0 {
		return err
	}
	status, err := view.GetStatus()
	state := newSiteState(status)
	return cmp.Or(err, core.Errorf(core.KindUnreachable, "site %s owns a part of the tree, and is unreachable or too far behind", state.getSiteName(owner)))
}

// PlanSnapshotEnd returns the mutation that completes the snapshot durably or, if failure is not nil, aborts it.
func PlanSnapshotEnd(begun BegunSnapshot, failure error) *pb.Mutation {
	request := &pb.FinishSnapshot{Directory: begun.GetDirectory(), Id: begun.GetId(), Abort: failure != nil}
	return &pb.Mutation{Durable: failure == nil, Operation: &pb.Mutation_FinishSnapshot{FinishSnapshot: request}}
}
