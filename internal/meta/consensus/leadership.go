package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/shotfs/proto/pb"
)

const shutdownTransferTimeout = electionTicks * tickInterval

// leadership is the state of one term in which this node leads.
type leadership struct {
	ctx    context.Context // Ends with the term.
	cancel context.CancelFunc

	joinRequests   map[string]uint64 // The Raft IDs that wait to become learners, by name.
	changePending  bool              // A membership is proposed and not yet applied.
	promotionIndex uint64            // A learner has caught up once its log reaches this index.
}

// knownLeader is the node that this one takes for the leader, until tenure ends.
type knownLeader struct {
	name      string
	tenure    context.Context
	endTenure context.CancelFunc
}

// GetLeader returns the leader's name, or "" if it is unknown.
func (g *Group) GetLeader() string {
	if leader := g.leader.Load(); leader != nil {
		return leader.name
	}
	return ""
}

// WaitForLeader returns the leader's name once it is known. tenure ends when this node loses that leader.
func (g *Group) WaitForLeader(ctx context.Context) (name string, tenure context.Context, err error) {
	var leader *knownLeader
	if err := g.leaderChanged.WaitUntil(ctx, func() bool {
		leader = g.leader.Load()
		return leader != nil
	}); err != nil {
		return "", nil, err
	}
	return leader.name, leader.tenure, nil
}

// publishLeader runs with the mutex held. name is "" if there is no leader.
func (g *Group) publishLeader(name string) {
	var next *knownLeader
	if name != "" {
		next = &knownLeader{name: name}
		next.tenure, next.endTenure = context.WithCancel(g.lifetime)
	}
	if previous := g.leader.Swap(next); previous != nil {
		previous.endTenure()
	}
}

// RunWhileLeader calls task once per term in which this node leads, after all entries
// of earlier terms are applied. The task's context ends with the term. RunWhileLeader
// returns when ctx ends and task has returned.
func (g *Group) RunWhileLeader(ctx context.Context, task func(ctx context.Context)) {
	var current *leadership
	isLeading := func() bool {
		current = nil
		g.updateReplica(func(r *replica) { current = r.leadership })
		return current != nil
	}
	for ctx.Err() == nil && g.leaderChanged.WaitUntil(ctx, isLeading) == nil {
		termContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(current.ctx, cancel)
		task(termContext)
		<-termContext.Done()
		stop()
		cancel()
	}
}

// ConfirmLeadership waits for this node's earlier proposals, and then for a barrier.
// It returns the barrier's index and the term in which this node leads, or KindNotLeader.
func (g *Group) ConfirmLeadership(ctx context.Context) (index, term uint64, err error) {
	var current *leadership
	g.updateReplica(func(r *replica) { current, term = r.leadership, r.term })
	if current == nil {
		return 0, 0, g.newNotLeaderError()
	}
	err = g.proposals.waitForEarlierProposals(ctx)
	if err == nil {
		index, err = g.WaitForBarrier(ctx)
	}
	if current.ctx.Err() != nil {
		return 0, 0, g.newNotLeaderError()
	}
	return index, term, err
}

func (r *replica) isLeader() bool { return r.leaderID == r.id }

func (r *replica) setLeader(id uint64) {
	if r.isLeader() {
		r.group.proposals.failAppendedProposals()
	}
	if r.leadership != nil {
		r.leadership.cancel()
		r.leadership = nil
	}
	r.leaderID, r.ticksSinceLeaderContact, r.leaderChangeTime = id, 0, time.Now()
	if r.isLeader() {
		time.AfterFunc(r.group.options.LeaderDelay, r.group.proposals.wakeup.wakeWorker)
	}
	r.group.publishLeader(r.findNodeName(id))
	r.group.leaderChanged.Broadcast()
	r.group.proposals.wakeup.wakeWorker()
	if id != raft.None {
		r.ticksUntilCampaign = 0
		r.group.forceRecovery.Store(false)
		r.group.isRestored.Store(false)
		leaderChangesCounter.Inc()
		r.group.logger.Info("the Raft leader changed", "leader", r.group.GetLeader(), "term", r.term)
	}
}

// handleAppliedBatch runs after each applied batch.
func (r *replica) handleAppliedBatch(position *pb.RaftPosition, membership *pb.RaftMembership) {
	// A provisional membership overrides those of earlier terms that are still being applied.
	if membership.GetRevision() != r.membership.GetRevision() && membership.GetTerm() >= r.membership.GetTerm() {
		r.adoptMembership(membership)
	}
	if r.isLeader() && r.leadership == nil && position.GetTerm() == r.term {
		r.leadership = &leadership{joinRequests: map[string]uint64{}, promotionIndex: r.commitIndex}
		r.leadership.ctx, r.leadership.cancel = context.WithCancel(r.group.lifetime)
		r.group.leaderChanged.Broadcast()
		r.group.membershipWakeup.wakeWorker()
	}
}

// mayCampaign is false during a recovery for every node but the coordinator, because
// a majority that includes a rolled-back disk could elect an incomplete log.
func (r *replica) mayCampaign() bool {
	return !r.membership.GetProvisional() || r.coordinatesRecovery
}

func (r *replica) startCampaign() {
	if r.mayCampaign() && r.membership.GetVoters()[r.id] != "" {
		_ = r.node.Campaign() // Raft logs a refusal and returns nil.
	}
}

// detectLeaderFailure runs on each tick of a node that does not lead. Raft's own
// timeout is up to twice as long, and never expires on a node that cannot campaign.
func (r *replica) detectLeaderFailure() {
	r.ticksSinceLeaderContact++
	if r.ticksSinceLeaderContact == electionTicks {
		r.handleDisconnection(r.leaderID)
	}
	if r.ticksUntilCampaign > 0 {
		r.ticksUntilCampaign--
		if r.ticksUntilCampaign == 0 {
			r.startCampaign()
		}
	}
}

// handleDisconnection starts an election when the leader is silent or its stream closes,
// as it does when its process dies. Voters campaign in turn to avoid a split vote.
// If the leader is alive, the other voters ignore the PreVote.
func (r *replica) handleDisconnection(id uint64) {
	if id != raft.None && id == r.leaderID {
		_ = r.node.ForgetLeader() // It returns nil in every state.
		rank := slices.Index(slices.Sorted(maps.Keys(r.membership.GetVoters())), r.id)
		r.ticksUntilCampaign = rank*heartbeatTicks + 1
	}
}

// transferLeadership starts a transfer to the eligible voter with the longest log.
// It reports whether a transfer is in progress.
func (r *replica) transferLeadership(isEligible func(name string) bool) bool {
	if r.node.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	targetID, targetMatch := raft.None, r.commitIndex
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		name := r.membership.GetVoters()[id]
		if r.senderIDs[name] == id && progress.Match >= targetMatch && isEligible(name) {
			targetID, targetMatch = id, progress.Match
		}
	})
	if targetID == raft.None || r.membership.GetProvisional() {
		return false
	}
	r.node.TransferLeader(targetID)
	return true
}

// TransferLeadership starts a transfer to an eligible voter with a healthy disk. It reports whether one is in progress.
func (g *Group) TransferLeadership(isEligible func(name string) bool) (isTransferring bool) {
	g.updateReplica(func(r *replica) {
		isTransferring = r.isLeader() && r.transferLeadership(func(name string) bool { return isEligible(name) && g.peers.isHealthy(name) })
	})
	return isTransferring
}

// resignLeadership waits until another node leads, for at most timeout.
func (g *Group) resignLeadership(timeout time.Duration) {
	if !g.TransferLeadership(func(string) bool { return true }) {
		return
	}
	ctx, cancel := context.WithTimeout(g.lifetime, timeout)
	defer cancel()
	if err := g.leaderChanged.WaitUntil(ctx, func() bool { return g.GetLeader() != "" && g.GetLeader() != g.options.Name }); err != nil {
		g.logger.Info("no other node took over Raft leadership", "timeout", timeout)
	}
}
