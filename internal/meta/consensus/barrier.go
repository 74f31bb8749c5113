package consensus

import (
	"context"
	"fmt"

	"github.com/tallowmere/shotfs/proto/pb"
)

// barrier is one ReadIndex, shared by every request that arrived before it was sent.
//
// The replica that needs the index collects the quorum itself, which takes one
// round trip where forwarding to the leader takes two. The leader answers with its
// commit index and the other voters with their terms. If a quorum was in no later
// term than the leader after the barrier was sent, no later leader had committed
// anything by then.
type barrier struct {
	sequence  uint64
	responses map[uint64]*pb.RaftBarrierResponse // By Raft ID.
	index     uint64                             // Valid once done is closed.
	done      chan struct{}
}

// barrierQueue is guarded by Group.mutex.
type barrierQueue struct {
	sent, unsent  *barrier
	lastSequence  uint64
	lastResponses map[uint64]*pb.RaftBarrierResponse // Of the barrier completed last.
}

// WaitForBarrier returns once this replica has applied every entry that was
// committed before the call, and returns an index that covers them. It works on any
// replica and continues across leader changes until ctx ends.
func (g *Group) WaitForBarrier(ctx context.Context) (uint64, error) {
	joined := g.joinBarrier()
	select {
	case <-joined.done:
	case <-g.lifetime.Done():
		return 0, errStopped
	case <-ctx.Done():
		return 0, fmt.Errorf("wait for a quorum of meta nodes: %w", ctx.Err())
	}
	var snapshot *stateSnapshot
	if err := g.snapshotReplaced.WaitUntil(ctx, func() bool {
		snapshot = g.snapshot.Load()
		return snapshot == nil || snapshot.position.GetIndex() >= joined.index
	}); err != nil {
		return 0, fmt.Errorf("wait until Raft index %d is applied: %w", joined.index, err)
	}
	if snapshot == nil {
		return 0, errStopped
	}
	return joined.index, nil
}

// joinBarrier never returns a barrier that was sent before the call: its index may
// predate a commit that the caller has already observed elsewhere.
func (g *Group) joinBarrier() *barrier {
	g.mutex.Lock()
	defer g.unlockAndSend()
	queue := &g.barriers
	if queue.unsent == nil {
		queue.lastSequence++
		queue.unsent = &barrier{sequence: queue.lastSequence, responses: map[uint64]*pb.RaftBarrierResponse{}, done: make(chan struct{})}
	}
	joined := queue.unsent
	if queue.sent == nil && g.replica != nil {
		g.replica.sendBarrier()
	}
	return joined
}

// sendBarrier retransmits the barrier in flight, or else sends the next one. The
// first attempt asks only the quorum that completed the previous barrier.
func (r *replica) sendBarrier() {
	queue := &r.group.barriers
	isFirstAttempt := queue.sent == nil
	if isFirstAttempt {
		queue.sent, queue.unsent = queue.unsent, nil
	}
	if queue.sent == nil {
		return
	}
	isPreferred := func(id uint64) bool { return id == r.id || id == r.leaderID || queue.lastResponses[id] != nil }
	asksAllVoters := !isFirstAttempt || !hasQuorum(r.membership, isPreferred)
	for id, name := range getAllVoters(r.membership) {
		if id != r.id && (asksAllVoters || isPreferred(id)) {
			envelope := r.newEnvelope(id)
			envelope.Payload = &pb.RaftEnvelope_BarrierRequest{BarrierRequest: queue.sent.sequence}
			r.sendEnvelope(name, envelope, nil)
		}
	}
	r.recordBarrierResponse(r.id, r.answerBarrier(queue.sent.sequence))
}

func (r *replica) answerBarrier(sequence uint64) *pb.RaftBarrierResponse {
	response := &pb.RaftBarrierResponse{Sequence: sequence, Term: r.term}
	if r.leadership != nil {
		response.CommitIndex, response.MembershipRevision = r.commitIndex, r.membership.GetRevision()
	}
	return response
}

func (r *replica) recordBarrierResponse(fromID uint64, response *pb.RaftBarrierResponse) {
	sent := r.group.barriers.sent
	if sent == nil || sent.sequence != response.GetSequence() {
		return
	}
	sent.responses[fromID] = response
	// A quorum of any membership but the leader's proves nothing about that leader.
	leader := sent.responses[r.leaderID]
	if leader.GetCommitIndex() == 0 || leader.GetMembershipRevision() != r.membership.GetRevision() {
		return
	}
	confirmsLeader := func(id uint64) bool {
		return sent.responses[id] != nil && sent.responses[id].GetTerm() <= leader.GetTerm()
	}
	if hasQuorum(r.membership, confirmsLeader) {
		sent.index = leader.GetCommitIndex()
		close(sent.done)
		barriersCounter.Inc()
		r.group.barriers.sent, r.group.barriers.lastResponses = nil, sent.responses
		r.sendBarrier()
	}
}
