package simulation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// save is a pending save with its history. This file drives the production pendingsave.Machine, as fsclient does.
type save struct {
	// request has the records that committed the save's version, under any request ID.
	request

	state       *pb.PendingSave
	line        []byte    // The content, if it is inline.
	reusedChunk *pb.Chunk // Of a partial overwrite.
	// seenVectors has the request.seenVector of each request ID's sequence. A restore can lower it between two.
	seenVectors map[uint64]core.Vector
	// startTime is when the save was sealed. waitEndTime is when its caller stopped waiting, or zero.
	startTime, waitEndTime time.Duration
	// isRejected lasts from a run with that outcome until the next send.
	isRejected bool
	// contradictions are the executions that a later rejection denied.
	contradictions []*pb.Record
}

// clientLease implements pendingsave.Lease.
type clientLease struct {
	holder *client
	grant  *pb.Lease
}

func (l clientLease) ID() core.LeaseID { return core.LeaseID(l.grant.GetId()) }

// BeginRequest often leaves earlier request IDs valid, as a mount with another call in progress does.
func (l clientLease) BeginRequest() *pb.RequestId {
	id := &pb.RequestId{Lease: l.grant.GetId(), Sequence: l.holder.allocateID()}
	if l.holder.drawChance(0.3) {
		id.CompletedBelow = id.GetSequence()
	}
	return id
}

func (clientLease) CompleteRequest(*pb.RequestId) {}

func (l clientLease) OwnsInode(id core.InodeID) bool {
	return uint64(id)-l.grant.GetFirstInode() < l.grant.GetInodeCount()
}

func (l clientLease) AllocateInode() (core.InodeID, error) {
	return core.InodeID(l.grant.GetFirstInode() + l.holder.allocateID()), nil
}

// sealSave addresses an existing regular file by its inode, as an open descriptor does.
func (c *client) sealSave(link *pb.Link, mode pb.CommitMode) *save {
	commit := &pb.CommitFile{Link: link, Mode: mode, Version: &pb.Version{Id: c.allocateID()}}
	if existing := c.findInode(link); existing.GetVersion() != nil {
		commit.Link, commit.Inode = nil, existing.GetId()
	}
	now := startTime.Add(c.now + c.clockSkew).UnixNano()
	sealed := &save{startTime: c.now, seenVectors: map[uint64]core.Vector{}, state: pendingsave.Seal(commit, &pb.SaveId{Time: now, Nonce: c.allocateID()})}
	sealed.mutation = &pb.Mutation{Origin: uint32(c.id), Durable: true, Operation: &pb.Mutation_CommitFile{CommitFile: commit}}
	sealed.state.Link, sealed.state.NameTime = link, now
	c.saves[commit.GetVersion().GetId()] = sealed
	return sealed
}

// retryFailedSave takes the oldest failed save. One that has a conflict is then discarded.
func (c *client) retryFailedSave(done completion) {
	failed := c.failedSaves[0]
	c.failedSaves = c.failedSaves[1:]
	failed.state = proto.CloneOf(failed.state) // Only this survives the client's process.
	c.counts["retry"]++
	c.runSave(failed, drawElement(c.simulation, []pendingsave.Trigger{pendingsave.ManualRetry, pendingsave.AutomaticRetry}), done)
}

// saveRun is one close or retry.
type saveRun struct {
	*client
	*save

	machine *pendingsave.Machine
	done    completion
}

// runSave is sometimes interrupted, with or without the loss of the lease, while a request is in progress.
func (c *client) runSave(pending *save, trigger pendingsave.Trigger, done completion) {
	run := &saveRun{client: c, save: pending, done: done, machine: pendingsave.NewMachine(pending.state, trigger, saveTimeout, c.drawDuration)}
	c.activeCount++
	run.scheduleUnlessFinished(saveTimeout, func() { run.machine.Stop(context.DeadlineExceeded) })
	if c.drawChance(0.2) {
		run.scheduleUnlessFinished(c.drawDuration(maxThinkTime), func() { run.machine.Stop(context.Canceled) })
	}
	run.advance()
	if c.drawChance(0.1) {
		c.abandonLease()
	}
}

func (r *saveRun) scheduleUnlessFinished(delay time.Duration, input func()) {
	r.scheduleEvent(delay, func() { r.applyInput(input) })
}

func (r *saveRun) applyInput(input func()) {
	if r.machine.GetResult() == nil {
		input()
		r.advance()
	}
}

func (r *saveRun) advance() {
	if result := r.machine.GetResult(); result != nil {
		r.finishRun(result)
	} else if delay := r.machine.GetDelay(); delay > 0 {
		r.scheduleEvent(delay, r.executeStep)
	} else {
		r.executeStep()
	}
}

func (r *saveRun) executeStep() {
	switch {
	case r.machine.GetResult() != nil:
		return
	case !r.isServing():
		r.scheduleEvent(retryInterval, r.executeStep)
		return
	case r.lease == nil:
		r.submitMutation(newGrantLease(), func(result *pb.MutationResult, _ error) {
			r.applyInput(func() { r.lease = result.GetLease() })
		})
		return
	}
	switch r.machine.BeginStep(clientLease{r.client, r.lease}) {
	case pendingsave.StepReadTarget:
		r.applyInput(func() { r.machine.HandleObservation(r.readTarget()) })
	case pendingsave.StepStore:
		r.applyInput(func() { r.machine.HandleContent(r.storeContent(), nil) })
	case pendingsave.StepSend:
		r.recordContradictions()
		r.sendMutation()
	case pendingsave.StepResolve:
		r.counts["resolution"]++
		r.sendMutation()
	}
}

func (r *saveRun) readTarget() (observed pendingsave.Observation, err error) {
	commit, view := r.state.GetCommit(), r.getView()
	observed.ClusterVersion, err = view.GetClusterVersion()
	r.checkError(err)
	id := commit.GetInode()
	if commit.GetLink() != nil {
		id = commit.GetLink().GetParent()
	}
	current, _ := view.GetInode(core.InodeID(id), false) // An expired inode has no links either.
	if current.GetLinkCount() == 0 {
		return observed, core.Errorf(core.KindNotFound, "inode %d was deleted", id)
	}
	if commit.GetLink() != nil {
		current = r.findInode(commit.GetLink())
	}
	observed.Version = current.GetVersion()
	return observed, nil
}

func (r *saveRun) storeContent() *pb.Version {
	switch {
	case r.line != nil:
		return newVersion(r.newChunkWithData(r.line))
	case r.reusedChunk != nil && r.machine.GetRefusal() == nil:
		return newVersion(proto.CloneOf(r.reusedChunk), r.uploadChunk())
	}
	return newVersion(r.uploadChunk())
}

func (r *saveRun) sendMutation() {
	mutation := r.machine.BuildMutation()
	mutation.GetCommitFile().AcknowledgedSaves, r.acknowledgedSaves = r.acknowledgedSaves, nil
	sequence, vector := mutation.GetRequestId().GetSequence(), r.getStatus().Vector
	if previous := r.seenVectors[sequence]; previous != nil {
		vector = vector.Min(previous) // Any send may be the one that executes. Only a restore makes a later one lower.
	}
	r.seenVectors[sequence] = vector
	r.submitMutation(mutation, func(result *pb.MutationResult, err error) {
		r.logEvent("response", "mutation", mutation, "error", err)
		r.applyInput(func() {
			if core.GetKind(err) == core.KindLeaseEnded && mutation.GetRequestId().GetLease() == r.lease.GetId() {
				r.abandonLease()
			}
			r.machine.HandleResponse(result, err, true)
		})
	})
}

func (r *saveRun) finishRun(result *pendingsave.Result) {
	r.countEvent(string(result.Outcome)+" save", "state", r.state, "error", result.Err)
	r.activeCount--
	r.waitEndTime = cmp.Or(r.waitEndTime, r.now)
	r.isRejected = result.Outcome == pendingsave.Rejected
	if result.Outcome == pendingsave.Committed {
		r.checkSuccessfulRequest(&r.request)
	} else if pendingsave.IsTransient(result.Err) {
		r.failedSaves = append(r.failedSaves, r.save)
	}
	if directory := core.InodeID(r.state.GetLink().GetParent()); r.succeeded && r.line != nil {
		r.runOnceProtected(&r.request, func() {
			r.acknowledgedLines[directory] = append(r.acknowledgedLines[directory], string(r.line))
		})
	}
	if r.machine.IsAcknowledgeable() {
		r.acknowledgedSaves = append(r.acknowledgedSaves, r.state.GetCommit().GetSaveId())
	}
	r.done(result.Commit, result.Err)
}

// recordContradictions ends the period in which the save must not have been committed.
func (s *save) recordContradictions() {
	if s.isRejected {
		s.contradictions, s.isRejected = slices.Clone(s.executions), false
	}
}
