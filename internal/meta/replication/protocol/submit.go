package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// outcome is the result of a mutation or, if result is nil, the site that must execute it.
type outcome struct {
	result    *pb.MutationResult
	remainder *pb.Mutation // The independent parts that other sites own.
	executor  core.SiteID
}

// Submit executes mutation wherever its objects are owned, and calls done once this site
// has applied it and, if it is durable, a second site has too. Only a durable CommitFile
// waits for longer than core.RemoteTimeout, and nothing waits for a known outage to end. After cancel the
// mutation is not proposed or forwarded again. It must have passed namespace.SanitizeMutation.
//
// required is an optional, possibly outdated View.GetRequiredObjects. It saves a forwarded
// mutation one Raft commit. The caller must then have passed a read barrier instead, because
// the client may have read from a replica that is ahead of the leader.
func (e *Engine) Submit(mutation *pb.Mutation, required []namespace.Object, timeout time.Duration, done func(*pb.MutationResult, error)) (cancel func()) {
	if !isDurableSave(mutation) {
		timeout = min(timeout, core.RemoteTimeout)
	}
	if mutation.GetSetOwner() != nil && mutation.GetDurable() {
		return e.startTask(e.uptime+timeout, func(t *task) { done(t.submitOwnerChange(mutation)) }).cancel
	}
	return e.startTask(e.uptime+timeout, func(t *task) { done(t.submitMutation(mutation, required)) }).cancel
}

func isDurableSave(mutation *pb.Mutation) bool {
	return mutation.GetDurable() && mutation.GetCommitFile() != nil
}

func (t *task) submitMutation(mutation *pb.Mutation, required []namespace.Object) (*pb.MutationResult, error) {
	if mutation.GetDurable() && (mutation.GetFlush() == nil || mutation.GetFlush().GetProbe()) && !t.canProtectRecords() && !t.acknowledgesLocally() {
		return nil, t.newIsolationError()
	}
	if mutation.GetLockLease() != 0 && t.isIsolated() {
		return nil, t.newIsolationError()
	}
	if err := t.checkOfflineMutation(mutation); err != nil {
		return nil, err
	}
	var formerOwners siteSet
	for step := (outcome{executor: t.chooseExecutor(required)}); ; {
		executor, err := cmp.Or(step.executor, t.Site), t.checkServing()
		if err == nil {
			step, err = t.executeAt(executor, mutation)
		}
		if core.GetKind(err) == core.KindUnreachable && executor != t.Site && !formerOwners.contains(executor) && t.hasTransferredObjects(executor, mutation) {
			step, formerOwners = outcome{}, formerOwners.with(executor)
			continue
		}
		if err != nil {
			return nil, err
		}
		if step.result != nil && step.remainder == nil {
			return step.result, nil
		}
		mutation = cmp.Or(step.remainder, mutation)
	}
}

// hasTransferredObjects reports whether mutation no longer needs site, whose last records may have arrived through another.
func (e *Engine) hasTransferredObjects(site core.SiteID, mutation *pb.Mutation) bool {
	required, err := namespace.ReadView(e.Environment.View, func(view *namespace.View) ([]namespace.Object, error) { return view.GetRequiredObjects(mutation) })
	return err == nil && !slices.ContainsFunc(required, func(object namespace.Object) bool { return object.Owner == site })
}

// executeAt returns no result if site does not own the objects. This site then knows their owner.
func (t *task) executeAt(site core.SiteID, mutation *pb.Mutation) (outcome, error) {
	if site == t.Site {
		local, err := t.executeMutation(mutation)
		if err != nil || local.result == nil {
			return local, err
		}
		return local, t.waitUntilDurable(mutation)
	}
	if t.isDiskFull() { // The owner would apply a change that this site cannot show.
		return outcome{}, t.newDiskFullError(t.Site)
	}
	vector, err := namespace.ReadView(t.Environment.View, (*namespace.View).GetVector) // Clients can see a commit before the engine does.
	if err != nil {
		return outcome{}, err
	}
	// A forwarded change is durable on return: its executor and this site have applied it.
	response, err := t.callAndCatchUp(site, &pb.PeerRequest{Vector: vector, Body: &pb.PeerRequest_Mutation{Mutation: mutation}})
	return outcome{result: response.GetResult(), remainder: response.GetRemainder()}, err
}

func (t *task) waitUntilDurable(mutation *pb.Mutation) error {
	position := t.state.applied.Get(t.Site)
	if mutation.GetLockLease() != 0 {
		if err := t.confirmLockLease(mutation, position); err != nil {
			return err
		}
	}
	if !mutation.GetDurable() {
		return nil
	}
	err := t.waitForSecondSite(position)
	if err == nil && mutation.GetFinishSnapshot() != nil && t.GetReplicatedPosition() < position && !t.lacksSecondSite() {
		return core.Errorf(core.KindUnreachable, "site %s has entered offline mode, so the snapshot is not durable", t.getSiteName(t.Site))
	}
	return err
}

// requireSecondSite waits for a condition that only another site can make true.
func (t *task) requireSecondSite(condition func() bool) error {
	err := t.waitUntil(func() bool { return condition() || t.isIsolated() })
	if err == nil && !condition() {
		return t.newIsolationError()
	}
	return err
}

func (t *task) prepareMutation(mutation *pb.Mutation) error {
	if t.Preparer == nil {
		return nil
	}
	if isReady := t.Preparer.PrepareMutation(mutation); isReady != nil {
		return cmp.Or(t.waitUntil(isReady), t.checkActive())
	}
	return nil
}

// commitAsOwner commits mutation here, borrowing objects as needed, unless another site owns more of them.
func (t *task) commitAsOwner(mutation *pb.Mutation) (outcome, error) {
	if err := t.prepareMutation(mutation); err != nil {
		return outcome{}, err
	}
	if err := t.waitForBatch(mutation); err != nil {
		return outcome{}, err
	}
	var holds holdList
	defer t.releaseHolds(&holds)
	for {
		if err := t.checkServing(); err != nil {
			return outcome{}, err
		}
		if retirement := mutation.GetRetireSite(); retirement != nil {
			return t.retireSite(retirement)
		}
		if err := t.revokeLostBlockers(mutation); err != nil {
			return outcome{}, err
		}
		result, err := t.commitCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}})
		if err != nil {
			return outcome{}, err
		}
		objects := result.Required
		if len(objects) == 0 {
			return outcome{result: result.Outcome, remainder: result.Remainder}, nil
		}
		// A concurrent change can add a directory to the objects. Borrowing it would let an outage of this site stop its owner.
		if executor := t.chooseExecutor(objects); executor != t.Site && (len(holds) == 0 || t.hasRemoteDirectory(objects)) {
			return outcome{executor: executor}, nil
		}
		if err := t.collectObjectsOrTree(mutation, objects, &holds); err != nil {
			return outcome{}, err
		}
	}
}

// chooseExecutor returns the site that has to borrow the fewest directories, and then the fewest objects, preferring this one.
func (e *Engine) chooseExecutor(objects []namespace.Object) core.SiteID {
	var weights [core.MaxSiteID + 1]int
	for _, required := range objects {
		weights[required.Owner]++
		if !required.IsLeaf {
			weights[required.Owner] += len(objects)
		}
	}
	executor := e.Site
	for _, required := range objects {
		if weights[required.Owner] > weights[executor] {
			executor = required.Owner
		}
	}
	return executor
}
