package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// reconcileMembership proposes, on the leader, the next step toward the configured members.
func (g *Group) reconcileMembership() error {
	if g.GetLeader() != g.options.Name {
		return nil
	}
	members := g.options.GetMembers()
	g.updateReplica(func(r *replica) {
		if r.leadership == nil || r.leadership.changePending {
			return
		}
		next := r.planMembership(members)
		r.leadership.promotionIndex = r.commitIndex
		if r.membership.GetProvisional() || isJoint(r.membership) || isJoint(next) || !maps.Equal(next.GetLearners(), r.membership.GetLearners()) {
			r.proposeMembership(next)
		} else if voterNames := listNames(members, true); len(voterNames) > 0 && !slices.Contains(voterNames, g.options.Name) && len(next.GetVoters()) > len(voterNames) {
			r.transferLeadership(r.group.peers.isHealthy) // The next leader removes this node.
		}
	})
	return nil
}

func (r *replica) proposeMembership(next *pb.RaftMembership) {
	encoded, err := proto.Marshal(next)
	if err == nil {
		err = r.node.ProposeConfChange(&raftpb.ConfChangeV2{Context: encoded})
	}
	r.leadership.changePending = err == nil
	r.group.logger.Info("proposed a Raft membership", "voters", getSortedNames(next.GetVoters()),
		"learners", getSortedNames(next.GetLearners()), "joint", isJoint(next), "accepted", err == nil)
}

// planMembership returns the membership that follows the current one.
func (r *replica) planMembership(members []Member) *pb.RaftMembership {
	current := r.membership
	next := &pb.RaftMembership{Voters: maps.Clone(current.GetVoters()), Learners: map[uint64]string{}, Term: r.term, Revision: generateID()}
	maps.Copy(next.GetLearners(), current.GetLearners())
	if current.GetProvisional() {
		next.OutgoingVoters = current.GetOutgoingVoters()
		return next
	}
	if isJoint(current) {
		return next
	}
	progress := r.node.Status().Progress
	r.admitLearners(next, listNames(members, false))
	r.promoteLearners(next, listNames(members, true), progress)
	r.removeSurplusVoter(next, listNames(members, true), progress)
	if !maps.Equal(next.GetVoters(), current.GetVoters()) {
		next.OutgoingVoters = current.GetVoters()
	}
	return next
}

// assignID makes id the only Raft ID of name in namesByID.
func assignID(namesByID map[uint64]string, name string, id uint64) {
	maps.DeleteFunc(namesByID, func(_ uint64, other string) bool { return other == name })
	namesByID[id] = name
}

func (r *replica) admitLearners(next *pb.RaftMembership, memberNames []string) {
	for name, id := range r.leadership.joinRequests {
		if findName(next, id) == "" {
			assignID(next.GetLearners(), name, id)
		}
	}
	clear(r.leadership.joinRequests)
	maps.DeleteFunc(next.GetLearners(), func(_ uint64, name string) bool { return !slices.Contains(memberNames, name) })
}

// promoteLearners replaces a restarted voter's old ID only now that its new ID has caught
// up. The voter count thus never falls, and every commit is on a majority of the disks.
func (r *replica) promoteLearners(next *pb.RaftMembership, voterNames []string, progress map[uint64]tracker.Progress) {
	for id, name := range next.GetLearners() {
		if slices.Contains(voterNames, name) && progress[id].RecentActive && progress[id].Match >= r.leadership.promotionIndex {
			delete(next.GetLearners(), id)
			assignID(next.GetVoters(), name, id)
		}
	}
}

// removeSurplusVoter removes one voter that is no longer configured, after its
// replacement, if it has one, is a voter, and only if an active majority remains.
func (r *replica) removeSurplusVoter(next *pb.RaftMembership, voterNames []string, progress map[uint64]tracker.Progress) {
	if len(voterNames) == 0 || len(next.GetVoters()) <= len(voterNames) {
		return
	}
	isActive := func(id uint64) bool { return progress[id].RecentActive }
	for id, name := range next.GetVoters() {
		remaining := maps.Clone(next.GetVoters())
		delete(remaining, id)
		if id != r.id && !slices.Contains(voterNames, name) && hasMajority(remaining, isActive) {
			next.Voters = remaining
			return
		}
	}
}
