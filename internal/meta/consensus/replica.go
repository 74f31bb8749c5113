package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	tickInterval   = 25 * time.Millisecond
	heartbeatTicks = 2
	// A follower campaigns after electionTicks without a leader. See core.TimeoutScale.
	electionTicks = 20
)

// replica is a running Raft node. Group.mutex guards it, and none of its methods
// waits for a disk write or for the network.
type replica struct {
	group      *Group
	node       *raft.RawNode
	id         uint64
	membership *pb.RaftMembership // The configuration of node. Never modified, only replaced.
	senderIDs  map[string]uint64  // The latest ID of each peer, which membership may lack.
	// wasMember records that a membership has listed id. A removed ID is never added again.
	wasMember bool
	// coordinatesRecovery permits campaigning under a provisional membership.
	coordinatesRecovery bool
	outbox              outbox

	// The state of node as of the last Ready.
	term, commitIndex, lastIndex, leaderID uint64

	leaderChangeTime        time.Time
	timeSinceRaftTick       time.Duration // A sum of tick intervals, so it omits stalls of this process.
	ticksSinceLeaderContact int
	ticksWithSlowDisk       int
	ticksUntilCampaign      int         // Zero if no early campaign is scheduled.
	leadership              *leadership // Set once this node leads and has applied an entry of its term.
}

// raftStorage completes logStore to a raft.Storage.
type raftStorage struct {
	*logStore
	membership *pb.RaftMembership
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.getState()
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commitIndex}, convertToConfState(s.membership), nil
}

// startReplica starts a Raft node under id, with the applied membership or, if it
// is newer, the given one. The caller holds lifecycleMutex and has stopped the previous node.
func (g *Group) startReplica(id uint64, membership *pb.RaftMembership) error {
	applied, state := g.snapshot.Load(), g.log.getState()
	if applied.membership.GetTerm() >= membership.GetTerm() {
		membership = applied.membership
	}
	if len(membership.GetVoters()) == 0 {
		// Raft cannot change a configuration without voters. No process has this ID.
		membership = &pb.RaftMembership{Voters: map[uint64]string{generateID(): g.options.Name}}
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{g.log, membership},
		Applied:                   applied.position.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  maxApplyingSize,
		MaxInflightMsgs:           streamQueueLength / 2,
		MaxInflightBytes:          4 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    pebbleio.NewLogger(g.logger),
		// Entries carry whole memberships, and reconcileMembership proposes one at a time.
		DisableConfChangeValidation: true,
	})
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.replica = &replica{
		group: g, node: node, id: id, membership: membership, senderIDs: map[string]uint64{},
		wasMember: findName(membership, id) != "",
		term:      state.term, commitIndex: state.commitIndex, lastIndex: state.last.GetIndex(),
	}
	return nil
}

// detachReplica stops the Raft node and returns it. Its storage writes may still be queued.
func (g *Group) detachReplica() *replica {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	stopped := g.replica
	if stopped != nil {
		stopped.setLeader(raft.None)
	}
	g.replica = nil
	return stopped
}

// updateReplica calls update, unless no Raft node is running, and dispatches the work that results.
func (g *Group) updateReplica(update func(*replica)) {
	g.mutex.Lock()
	defer g.unlockAndSend()
	if g.replica == nil {
		return
	}
	update(g.replica)
	for g.replica.node.HasReady() {
		g.replica.processReady()
	}
}

func (r *replica) processReady() {
	ready := r.node.Ready()
	if count := len(ready.Entries); count > 0 {
		r.lastIndex = ready.Entries[count-1].GetIndex()
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		r.term, r.commitIndex = ready.GetTerm(), ready.GetCommit()
	}
	for _, message := range ready.Messages {
		r.routeMessage(message)
	}
	if ready.SoftState != nil && ready.Lead != r.leaderID {
		r.setLeader(ready.Lead)
	}
}

func (r *replica) routeMessage(message *raftpb.Message) {
	switch to := message.GetTo(); to {
	case raft.LocalAppendThread:
		r.group.appendQueue.addMessage(message)
	case raft.LocalApplyThread:
		r.group.enqueueCommitted(message)
	case r.id:
		r.stepNode(message)
	default:
		r.sendEnvelope(r.findNodeName(to), r.newEnvelope(to), message)
	}
}

func (r *replica) stepNode(message *raftpb.Message) {
	if err := r.node.Step(message); err != nil {
		r.group.logger.Debug("dropped a Raft message", "type", message.GetType(), "error", err)
	}
}

func (r *replica) newEnvelope(toID uint64) *pb.RaftEnvelope {
	return &pb.RaftEnvelope{Sender: r.group.options.Name, FromId: r.id, ToId: toID}
}

func (r *replica) findNodeName(id uint64) string {
	for name, senderID := range r.senderIDs {
		if senderID == id {
			return name
		}
	}
	return findName(r.membership, id)
}

// receiveEnvelope ignores whatever is addressed to an earlier Raft ID of this node.
func (r *replica) receiveEnvelope(envelope *pb.RaftEnvelope, message *raftpb.Message) {
	if envelope.GetToId() != r.id {
		return
	}
	r.senderIDs[envelope.GetSender()] = envelope.GetFromId()
	switch payload := envelope.GetPayload().(type) {
	case *pb.RaftEnvelope_Message:
		r.receiveMessage(message)
	case *pb.RaftEnvelope_BarrierRequest:
		reply := r.newEnvelope(envelope.GetFromId())
		reply.Payload = &pb.RaftEnvelope_BarrierResponse{BarrierResponse: r.answerBarrier(payload.BarrierRequest)}
		r.sendEnvelope(envelope.GetSender(), reply, nil)
	case *pb.RaftEnvelope_BarrierResponse:
		r.recordBarrierResponse(envelope.GetFromId(), payload.BarrierResponse)
	}
}

func (r *replica) receiveMessage(message *raftpb.Message) {
	if message.GetFrom() == r.leaderID {
		r.ticksSinceLeaderContact = 0
	}
	needsCheckpoint := message.GetSnapshot().GetMetadata().GetIndex() > r.commitIndex
	switch {
	case needsCheckpoint && !r.group.disk.acceptsEntries(), message.GetType() == raftpb.MsgApp && !r.acceptsEntriesFrom(message.GetFrom()):
		// The leader sends them again.
	case needsCheckpoint:
		r.group.requiredCheckpointIndex.Store(message.GetSnapshot().GetMetadata().GetIndex())
	default:
		r.stepNode(message)
	}
}

// acceptsEntriesFrom is also true on a full disk if the leader's is nearly full. That leader
// refuses commands, and serves reads only once it has committed an entry of its term.
func (r *replica) acceptsEntriesFrom(leaderID uint64) bool {
	disk := &r.group.disk
	if disk.acceptsEntries() {
		return true
	}
	name, isVoter := r.membership.GetVoters()[leaderID]
	return isVoter && !disk.isStalled() && !r.group.peers.isHealthy(name)
}

// advanceClock runs every tickInterval. Raft's clock is slower by the timeout scale.
func (r *replica) advanceClock() {
	r.outbox.lastAcknowledgement = acknowledgement{}
	r.timeSinceRaftTick += tickInterval
	if interval := r.group.peers.timeouts.ScaleDuration(tickInterval); r.timeSinceRaftTick >= interval {
		r.timeSinceRaftTick -= interval
		r.advanceRaftClock()
	}
	r.avoidStarvation(time.Now())
	r.sendBarrier()
}

func (r *replica) advanceRaftClock() {
	if r.isLeader() {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.State == tracker.StateSnapshot {
				// Raft repeats the snapshot message until the follower has installed a checkpoint.
				r.node.ReportSnapshot(id, raft.SnapshotFailure)
			}
		})
		if !r.group.disk.isHealthy() {
			r.transferLeadership(r.group.peers.isHealthy)
		}
		r.avoidSlowDisk()
	} else {
		r.detectLeaderFailure()
	}
	// An election does not time out during its own fsync, or slow disks would never finish one.
	isSyncingVote := r.leaderID == raft.None && r.group.disk.writeStartTime.Load() != nil
	if r.mayCampaign() && !isSyncingVote {
		r.node.Tick()
	}
}
