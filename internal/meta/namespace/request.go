package namespace

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// correctableKinds are the refusals after which a client sends a corrected request, possibly under the same ID.
var correctableKinds = []core.ErrorKind{core.KindChunkReleased, core.KindInlineRefused, core.KindUnprotected}

// maxBlindDeletionCount is the number of keys up to which deleting without reading is cheaper than an iterator.
// A client numbers its requests consecutively, so most of them exist.
const maxBlindDeletionCount = 1024

// planRequest executes a mutation at most once for each request ID.
//
// The outcome travels in the record. A retry needs an object that the first execution
// also needed, and whoever owns that object now has applied that record.
func (p *planner) planRequest(mutation *pb.Mutation) error {
	id := mutation.GetRequestId()
	if id.GetLease() == 0 {
		return p.planClientChange(mutation)
	}
	stored := p.findLease(id.Lease)
	if !isActiveLease(stored) {
		return newLeaseEndedError(id.Lease)
	}
	if err := p.checkLockLease(mutation); err != nil {
		return err
	}
	if completedBelow := max(stored.CompletedBelow, id.CompletedBelow); id.Sequence < completedBelow {
		return core.Errorf(core.KindRequestExpired, "sequence %d of lease %d is below completed_below %d", id.Sequence, id.Lease, completedBelow)
	}
	if id.Sequence <= stored.HighestSequence {
		if outcome := readMessage[pb.RequestOutcome](p.View, tableRequest.makeKey(id.Lease, id.Sequence)); outcome != nil {
			p.outcome = outcome
			return nil
		}
	}
	if committed := p.findSaveOutcome(mutation.GetCommitFile()); committed != nil {
		p.outcome = committed
		return nil
	}
	p.lease = stored
	err := p.planClientChange(mutation)
	if mutation.GetSetLock().GetTest() || (err != nil && !p.isFinalRefusal(err)) {
		return err
	}
	if err != nil {
		p.record, p.outcome = &pb.Record{}, &pb.RequestOutcome{Error: p.encodeRefusal(err)}
	}
	effect := &pb.RequestEffect{Id: id, Outcome: p.outcome}
	p.planSaveOutcome(mutation.GetCommitFile(), effect)
	p.addEffect(&pb.Effect{Change: &pb.Effect_CompleteRequest{CompleteRequest: effect}})
	return nil
}

// planClientChange is planOperation with what applies to every record of a client: the seals, the quotas and the author.
func (p *planner) planClientChange(mutation *pb.Mutation) error {
	if err := p.planOperation(mutation); err != nil {
		return err
	}
	if err := cmp.Or(p.checkSeals(), p.checkQuotas()); err != nil {
		p.backlog = nil
		return err
	}
	if author := mutation.GetAuthor(); author != nil && len(p.record.Events) > 0 && p.hasClusterVersion(core.ClusterVersion5) {
		p.record.Author = &pb.Author{Uid: author.Uid, Machine: author.Machine[:min(len(author.Machine), core.MaxMachineNameLength)]}
	}
	return nil
}

// getLeaseID returns zero for a request without a lease.
func (p *planner) getLeaseID() uint64 { return p.lease.GetLease().GetId() }

// isFinalRefusal reports whether err is the owner's decision. Such a refusal is recorded:
// otherwise a delayed duplicate of a failed unlink could remove a file that was created later.
func (p *planner) isFinalRefusal(err error) bool {
	return len(p.required) > 0 && !errors.Is(err, errNotOwner) && !slices.Contains(correctableKinds, core.GetKind(err))
}

// completeRequest leaves the same table in any order: the outcomes at or above
// the highest completed_below, while the lease lasts.
func (t *transaction) completeRequest(effect *pb.RequestEffect) {
	t.updateSaveOutcomes(effect)
	id := effect.GetId()
	stored := t.findLease(id.GetLease())
	if stored == nil {
		return
	}
	if id.CompletedBelow > stored.CompletedBelow {
		t.deleteRequests(id.Lease, stored.CompletedBelow, id.CompletedBelow)
		stored.CompletedBelow = id.CompletedBelow
	}
	stored.HighestSequence = max(stored.HighestSequence, id.Sequence)
	if created := effect.GetOutcome().GetInode(); isInLeaseRange(stored.Lease, created) {
		stored.HighestInode = max(stored.HighestInode, created)
	}
	t.writeLeaseCounters(stored)
	if id.Sequence >= stored.CompletedBelow {
		t.writeMessage(tableRequest.makeKey(id.Lease, id.Sequence), effect.GetOutcome())
	}
}

func (t *transaction) deleteRequests(lease, startSequence, endSequence uint64) {
	if endSequence-startSequence > maxBlindDeletionCount {
		t.deleteKeys(tableRequest.makeKey(lease, startSequence), tableRequest.makeKey(lease, endSequence))
		return
	}
	for sequence := startSequence; sequence < endSequence; sequence++ {
		t.deleteKey(tableRequest.makeKey(lease, sequence))
	}
}
