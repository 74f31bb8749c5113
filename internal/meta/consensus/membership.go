package consensus

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// generateID returns a random value that is valid as a Raft ID. A counter would
// repeat after a disk is rolled back.
func generateID() uint64 { return 1 + rand.Uint64N(math.MaxInt64) }

// findName returns the name of the member with the given Raft ID, or "".
func findName(membership *pb.RaftMembership, id uint64) string {
	return cmp.Or(membership.GetVoters()[id], membership.GetOutgoingVoters()[id], membership.GetLearners()[id])
}

func getSortedNames(namesByID map[uint64]string) []string {
	return slices.Compact(slices.Sorted(maps.Values(namesByID)))
}

func isJoint(membership *pb.RaftMembership) bool { return len(membership.GetOutgoingVoters()) > 0 }

// getAllVoters returns the incoming and outgoing voters. The caller must not modify the result.
func getAllVoters(membership *pb.RaftMembership) map[uint64]string {
	if !isJoint(membership) {
		return membership.GetVoters()
	}
	voters := maps.Clone(membership.GetOutgoingVoters())
	maps.Copy(voters, membership.GetVoters())
	return voters
}

func hasMajority(voters map[uint64]string, isCounted func(id uint64) bool) bool {
	count := 0
	for id := range voters {
		if isCounted(id) {
			count++
		}
	}
	return count > len(voters)/2
}

func hasQuorum(membership *pb.RaftMembership, isCounted func(id uint64) bool) bool {
	return hasMajority(membership.GetVoters(), isCounted) && (!isJoint(membership) || hasMajority(membership.GetOutgoingVoters(), isCounted))
}

// listNames returns the names of members; with votersOnly, without the read replicas.
func listNames(members []Member, votersOnly bool) []string {
	var names []string
	for _, member := range members {
		if !votersOnly || !member.ReadReplica {
			names = append(names, member.Name)
		}
	}
	return names
}

func convertToConfState(membership *pb.RaftMembership) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters:         slices.Sorted(maps.Keys(membership.GetVoters())),
		VotersOutgoing: slices.Sorted(maps.Keys(membership.GetOutgoingVoters())),
		Learners:       slices.Sorted(maps.Keys(membership.GetLearners())),
		AutoLeave:      new(false),
	}
}

func decodeMembershipEntry(entry *raftpb.Entry) (*pb.RaftMembership, error) {
	change, membership := &raftpb.ConfChangeV2{}, &pb.RaftMembership{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, err
	}
	return membership, proto.Unmarshal(change.GetContext(), membership)
}

// adoptMembership reconfigures the Raft node. A leader only ever takes one step of
// joint consensus; a follower that replays the log may skip any number of them.
func (r *replica) adoptMembership(next *pb.RaftMembership) {
	leaveJoint := &raftpb.ConfChangeV2{}
	if isJoint(r.membership) {
		r.node.ApplyConfChange(leaveJoint)
	}
	current := r.membership
	if isJoint(next) && !maps.Equal(current.GetVoters(), next.GetOutgoingVoters()) {
		current = &pb.RaftMembership{Voters: next.GetOutgoingVoters()}
		r.node.ApplyConfChange(computeJointChange(r.membership, current))
		r.node.ApplyConfChange(leaveJoint)
	}
	r.node.ApplyConfChange(computeJointChange(current, next))
	if !isJoint(next) {
		r.node.ApplyConfChange(leaveJoint)
	}
	r.membership = next
	r.wasMember = r.wasMember || findName(next, r.id) != ""
	if r.leadership != nil {
		r.leadership.changePending, r.leadership.promotionIndex = false, r.commitIndex
		r.group.membershipWakeup.wakeWorker()
	}
}

// computeJointChange returns the change from the incoming half of current to that of next.
func computeJointChange(current, next *pb.RaftMembership) *raftpb.ConfChangeV2 {
	changeTypes := map[uint64]raftpb.ConfChangeType{}
	setChangeType := func(members map[uint64]string, changeType raftpb.ConfChangeType) {
		for id := range members {
			changeTypes[id] = changeType
		}
	}
	setChangeType(current.GetVoters(), raftpb.ConfChangeRemoveNode)
	setChangeType(current.GetLearners(), raftpb.ConfChangeRemoveNode)
	setChangeType(next.GetVoters(), raftpb.ConfChangeAddNode)
	setChangeType(next.GetLearners(), raftpb.ConfChangeAddLearnerNode)
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for id, changeType := range changeTypes {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(id)})
	}
	return change
}
