package namespace

import (
	"encoding/binary"
	"errors"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file is the owner's side of the protocol in package pendingsave.
//
// All sends of one save address one name or one inode. A name changes its file only at the owner of
// both, so the records of one save are causally ordered, whichever sites emit them. An acknowledgement
// follows the outcome that it removes, and the horizon only rises, so concurrent records commute.

// maxOutcomeExpiryCount bounds the outcomes that one ExpireSaveOutcomes selects.
const maxOutcomeExpiryCount = 1024

func makeSaveOutcomeKey(id *pb.SaveId) []byte {
	return tableSaveOutcome.makeKey(uint64(max(id.GetTime(), 0)), id.GetNonce())
}

func (v *View) readSaveHorizon() int64 {
	if v.saveHorizon == nil {
		v.saveHorizon = new(int64)
		v.readValue(tableSaveHorizon.makeKey(), func(value []byte) { *v.saveHorizon = int64(getTrailingNumber(value)) })
	}
	return *v.saveHorizon
}

func (p *planner) recordsOutcome(request *pb.CommitFile) bool {
	return request.GetSaveId() != nil && p.hasClusterVersion(core.ClusterVersion3)
}

// findSaveOutcome returns the outcome of a committed save, or nil.
func (p *planner) findSaveOutcome(request *pb.CommitFile) *pb.RequestOutcome {
	if !p.recordsOutcome(request) {
		return nil
	}
	return readMessage[pb.RequestOutcome](p.View, makeSaveOutcomeKey(request.SaveId))
}

// planSave plans a save that is not committed.
func (p *planner) planSave(request *pb.CommitFile) error {
	if p.recordsOutcome(request) && request.ResolvedRequest != nil {
		return p.planFence(request)
	}
	return p.planCommitFile(request)
}

// planFence runs at the site that would execute a delayed send, so the absence of an outcome there is final.
// The fence is a refusal in the request table, which lasts for as long as that send could be executed.
func (p *planner) planFence(request *pb.CommitFile) error {
	if _, err := p.requireCommitTarget(request); errors.Is(err, errNotOwner) {
		return err
	}
	if request.SaveId.Time < p.readSaveHorizon() {
		return core.Errorf(core.KindConflict, "the outcome of the save is unknown: outcomes are kept for %v", core.SaveOutcomeRetention)
	}
	p.outcome = &pb.RequestOutcome{}
	id := &pb.RequestId{Lease: request.ResolvedRequest.Lease, Sequence: request.ResolvedRequest.Sequence}
	if hasTarget := len(p.required) > 0; hasTarget && !p.hasKey(tableRequest.makeKey(id.Lease, id.Sequence)) {
		refusal := &pb.RequestOutcome{Error: core.EncodeError(core.Errorf(core.KindConflict, "the client has given up this request"))}
		p.addEffect(&pb.Effect{Change: &pb.Effect_CompleteRequest{CompleteRequest: &pb.RequestEffect{Id: id, Outcome: refusal}}})
	}
	return nil
}

// planSaveOutcome adds to the effect that completes a request.
func (p *planner) planSaveOutcome(request *pb.CommitFile, effect *pb.RequestEffect) {
	if !p.recordsOutcome(request) {
		return
	}
	if p.outcome.VersionNumber != 0 {
		effect.SaveId = request.SaveId
	}
	for _, id := range request.AcknowledgedSaves[:min(len(request.AcknowledgedSaves), core.MaxQueryCount)] {
		if p.hasKey(makeSaveOutcomeKey(id)) {
			effect.AcknowledgedSaves = append(effect.AcknowledgedSaves, id)
		}
	}
}

func (t *transaction) updateSaveOutcomes(effect *pb.RequestEffect) {
	for _, id := range effect.GetAcknowledgedSaves() {
		t.deleteKey(makeSaveOutcomeKey(id))
	}
	if id := effect.GetSaveId(); id != nil && id.Time >= t.readSaveHorizon() {
		t.writeMessage(makeSaveOutcomeKey(id), effect.GetOutcome())
	}
}

// findNextSaveHorizon returns the horizon that expires the oldest outcomes before beforeTime, or zero if there is none.
func (v *View) findNextSaveHorizon(beforeTime int64) int64 {
	pairs := v.scanRange(makeSaveOutcomeKey(&pb.SaveId{Time: v.readSaveHorizon()}), makeSaveOutcomeKey(&pb.SaveId{Time: beforeTime}))
	times := collectPage(pairs, maxOutcomeExpiryCount, func(key, _ []byte) int64 { return int64(getKeyNumber(key, 0)) })
	if len(times) == 0 {
		return 0
	}
	return times[len(times)-1] + 1
}

// HasSaveOutcomeBefore reports whether an ExpireSaveOutcomes with beforeTime would remove anything.
func (v *View) HasSaveOutcomeBefore(beforeTime int64) (bool, error) {
	return finishRead(v, v.findNextSaveHorizon(beforeTime) != 0, nil)
}

func (p *planner) planExpireSaveOutcomes(request *pb.ExpireSaveOutcomes) {
	if horizon := p.findNextSaveHorizon(request.GetBeforeTime()); horizon != 0 {
		p.addEffect(&pb.Effect{Change: &pb.Effect_RaiseSaveHorizon{RaiseSaveHorizon: horizon}})
	}
}

func (t *transaction) raiseSaveHorizon(horizon int64) {
	if previous := t.readSaveHorizon(); horizon > previous {
		t.deleteKeys(makeSaveOutcomeKey(&pb.SaveId{Time: previous}), makeSaveOutcomeKey(&pb.SaveId{Time: horizon}))
		t.writeBytes(tableSaveHorizon.makeKey(), binary.BigEndian.AppendUint64(nil, uint64(horizon)))
		t.saveHorizon = &horizon
	}
}
