package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	probeInterval   = 100 * time.Millisecond
	probeTimeout    = time.Second
	warningInterval = 5 * time.Second
)

var errDiverged = core.Errorf(core.KindCorrupt, "this node has committed entries that the site's Raft group does not have, "+
	"because the group was recovered or restored without it")

// IsDiverged reports whether Run ended because the group lacks entries that this node has committed.
func IsDiverged(err error) bool { return errors.Is(err, errDiverged) }

// leaderSearch connects a node that has no leader with one: it joins the leader
// that a peer reports, or else attempts a recovery.
type leaderSearch struct {
	group *Group
	// recoverableSince is when a recovery became possible, or zero if it is not.
	recoverableSince time.Time
	lastWarningTime  time.Time
	// reportedLeaders are probed too: a leader that is being removed is no longer configured.
	reportedLeaders []string
}

// searchLeader makes one attempt. It returns only errors that must stop the node.
func (s *leaderSearch) searchLeader() error {
	g := s.group
	if g.GetLeader() != "" {
		s.recoverableSince, s.lastWarningTime = time.Time{}, time.Now()
		return nil
	}
	// memberID is read before the probe, so a leader that lacks it has removed it.
	memberID, names := raft.None, append(listNames(g.options.GetMembers(), false), s.reportedLeaders...)
	g.updateReplica(func(r *replica) {
		names = append(names, getSortedNames(getAllVoters(r.membership))...)
		if r.wasMember {
			memberID = r.id
		}
	})
	reports := g.collectReports(names, probeTimeout, func(ctx context.Context, client pb.RaftClient) (*pb.RaftReport, error) {
		return client.GetReport(ctx, &pb.RaftEmpty{})
	})
	s.reportedLeaders = listReportedLeaders(reports)
	var err error
	if index := slices.IndexFunc(reports, (*pb.RaftReport).GetIsLeader); index >= 0 {
		s.recoverableSince = time.Time{}
		err = g.joinLeader(reports[index], memberID)
	} else {
		err = s.attemptRecovery(reports)
	}
	if errors.Is(err, errDiverged) {
		return err
	}
	if err != nil && time.Since(s.lastWarningTime) > warningInterval {
		s.lastWarningTime = time.Now()
		g.logger.Warn("this node has no Raft leader", "reason", err)
	}
	return nil
}

func listReportedLeaders(reports []*pb.RaftReport) []string {
	var names []string
	for _, report := range reports {
		if report.GetLeader() != "" {
			names = append(names, report.GetLeader())
		}
	}
	return names
}

// collectReports calls the named nodes, other than this one, in parallel and returns
// the reports that arrive within timeout. A leader's report ends the wait.
func (g *Group) collectReports(names []string, timeout time.Duration, call func(context.Context, pb.RaftClient) (*pb.RaftReport, error)) []*pb.RaftReport {
	names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return name == g.options.Name })
	results := make(chan *pb.RaftReport, len(names))
	for _, name := range names {
		go func() {
			report, err := callPeer(g.peers, name, timeout, call)
			if err != nil {
				g.logger.Debug("a Raft peer gave no report", "peer", name, "error", err)
			}
			results <- report
		}()
	}
	var reports []*pb.RaftReport
	for range names {
		if report := <-results; report != nil {
			reports = append(reports, report)
			if report.GetIsLeader() {
				break
			}
		}
	}
	return reports
}

// buildReport describes this node. The caller holds lifecycleMutex.
func (g *Group) buildReport() (*pb.RaftReport, error) {
	state := g.log.getState()
	commitTerm, err := g.log.Term(state.commitIndex)
	if err != nil {
		return nil, err
	}
	report := &pb.RaftReport{
		Name: g.options.Name, Last: state.last, ForceRecovery: g.forceRecovery.Load(),
		Committed: &pb.RaftPosition{Term: commitTerm, Index: state.commitIndex},
	}
	g.updateReplica(func(r *replica) {
		report.Id, report.Term, report.Membership = r.id, r.term, r.membership
		report.Leader, report.IsLeader = g.GetLeader(), r.leadership != nil
	})
	return report, nil
}

func (g *Group) getReport() (report *pb.RaftReport, err error) {
	err = g.runShared(func() error {
		report, err = g.buildReport()
		return err
	})
	return report, err
}

// joinLeader asks to become a learner, under a new ID if the group has removed memberID.
func (g *Group) joinLeader(leader *pb.RaftReport, memberID uint64) error {
	report, err := g.getReport()
	if err != nil || findName(leader.GetMembership(), report.GetId()) != "" {
		return err
	}
	if report.GetId() == memberID {
		if leader.GetTerm() < report.GetTerm() {
			return nil // The leader is deposed and its membership may be obsolete.
		}
		return g.runExclusive(func() error {
			_, err := g.renewIdentity(0)
			return err
		})
	}
	response, err := callPeer(g.peers, leader.GetName(), probeTimeout, func(ctx context.Context, client pb.RaftClient) (*pb.RaftJoinResponse, error) {
		return client.Join(ctx, report)
	})
	// The caller of Run judges the diverged entries by the state machine, so it must have replayed them.
	if response.GetDiverged() && g.snapshot.Load().position.GetIndex() >= report.GetCommitted().GetIndex() {
		return errDiverged
	}
	return err
}

// renewIdentity restarts the Raft node under a new ID, which is not a member, with a durable
// term of at least minTerm. It returns the last term of the old ID. The caller holds lifecycleMutex.
func (g *Group) renewIdentity(minTerm uint64) (previousTerm uint64, err error) {
	err = g.restartReplica(func(stopped *replica) (uint64, *pb.RaftMembership, error) {
		previousTerm = stopped.term
		return generateID(), nil, g.log.updateLog(nil, func(state *logState) { state.term, state.vote = max(state.term, minTerm), raft.None })
	})
	return previousTerm, err
}

// acceptJoinRequest queues the reporting process for admission as a learner.
func (g *Group) acceptJoinRequest(joiner *pb.RaftReport) (*pb.RaftJoinResponse, error) {
	if !slices.Contains(listNames(g.options.GetMembers(), false), joiner.GetName()) {
		return nil, core.Errorf(core.KindNotPermitted, "node %s is removed, or missing from the configuration of leader %s", joiner.GetName(), g.options.Name)
	}
	own, err := g.getReport()
	if err != nil || !own.GetIsLeader() || own.GetTerm() < joiner.GetCommitted().GetTerm() {
		return nil, g.newNotLeaderError()
	}
	found, err := g.containsPosition(joiner.GetCommitted())
	if err != nil {
		return nil, err
	}
	if !found && joiner.GetCommitted().GetTerm() == own.GetTerm() { // The followers can commit an entry before their leader has written it.
		return nil, core.Errorf(core.KindUnavailable, "leader %s has not yet written entry %d", g.options.Name, joiner.GetCommitted().GetIndex())
	}
	g.updateReplica(func(r *replica) {
		if found && r.leadership != nil {
			r.leadership.joinRequests[joiner.GetName()] = joiner.GetId()
		}
	})
	g.membershipWakeup.wakeWorker()
	return &pb.RaftJoinResponse{Diverged: !found}, nil
}

// containsPosition reports whether this node's history, truncated or not, has an entry at position.
func (g *Group) containsPosition(position *pb.RaftPosition) (bool, error) {
	var term uint64
	err := g.runShared(func() (err error) {
		term, err = g.log.Term(position.GetIndex())
		if !errors.Is(err, raft.ErrCompacted) {
			return err
		}
		return g.useSnapshot(func(snapshot *stateSnapshot) error {
			term, err = snapshot.findTerm(position.GetIndex())
			return err
		})
	})
	if errors.Is(err, raft.ErrUnavailable) {
		return false, nil
	}
	return err == nil && term == position.GetTerm(), err
}
