package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A Raft ID ends with its process, so a group that loses a majority of its processes
// cannot elect a leader. Recovery builds a new group from the disks, and also founds a site:
//
//  1. The voter with the most up-to-date log fences a recovery quorum. Each node
//     abandons its Raft ID, so the old group can commit nothing more.
//  2. If its log is still the most up to date, it gives the nodes a provisional
//     membership with their new IDs, under which only it may campaign.
//  3. As leader it commits that membership, and with it the whole adopted log.
//
// After a failure at any step, recovery starts again in a higher term.

const (
	// recoveryDelay is how long a recovery waits for an ordinary election that may
	// succeed, and how long a forced recovery waits for more nodes.
	recoveryDelay = 3 * time.Second
	fenceTimeout  = 10 * time.Second
)

var errLeaderExists = core.Errorf(core.KindUnavailable, "a peer still has a leader")

// attemptRecovery coordinates a recovery if the peers' reports call for one by this node.
func (s *leaderSearch) attemptRecovery(peerReports []*pb.RaftReport) error {
	plan, err := s.group.planRecovery(peerReports)
	if err != nil {
		s.recoverableSince = time.Time{}
		return err
	}
	if s.recoverableSince.IsZero() {
		s.recoverableSince = time.Now()
	}
	if (plan.forced || isElectionPossible(plan.reports)) && time.Since(s.recoverableSince) < s.group.peers.timeouts.ScaleDuration(recoveryDelay) {
		return nil
	}
	s.recoverableSince = time.Time{}
	return s.group.coordinateRecovery(plan)
}

// isElectionPossible reports whether some voter's quorum is still running under its Raft IDs.
func isElectionPossible(reports []*pb.RaftReport) bool {
	isRunning := func(id uint64) bool {
		return slices.ContainsFunc(reports, func(report *pb.RaftReport) bool { return report.GetId() == id })
	}
	return slices.ContainsFunc(reports, func(report *pb.RaftReport) bool { return hasQuorum(report.GetMembership(), isRunning) })
}

func (g *Group) planRecovery(peerReports []*pb.RaftReport) (*recoveryPlan, error) {
	if len(listReportedLeaders(peerReports)) > 0 {
		return nil, errLeaderExists
	}
	var own *pb.RaftReport
	var membership *pb.RaftMembership
	if err := g.runShared(func() (err error) {
		own, err = g.buildReport()
		if err == nil {
			membership, err = g.findLatestMembership()
		}
		return err
	}); err != nil {
		return nil, err
	}
	return newRecoveryPlan(own, peerReports, membership, g.options.GetMembers(), g.isRestored.Load())
}

// findLatestMembership returns the last membership in the log, committed or not.
// The caller holds lifecycleMutex.
func (g *Group) findLatestMembership() (*pb.RaftMembership, error) {
	const pageSize = 4 << 20
	applied := g.snapshot.Load()
	membership := applied.membership
	for index, end := applied.position.GetIndex()+1, g.log.getState().last.GetIndex()+1; index < end; {
		entries, err := g.log.Entries(index, end, pageSize)
		for _, entry := range entries {
			if err == nil && entry.GetType() == raftpb.EntryConfChangeV2 {
				membership, err = decodeMembershipEntry(entry)
			}
		}
		if err != nil {
			return nil, err
		}
		index += uint64(len(entries))
	}
	return membership, nil
}

// chooseRecoveryTerm returns a term above every reported one. Safety needs no more.
// The clock only keeps a site that is restored from backup from using a term
// again, so that a node with the lost entries is recognized as diverged.
func chooseRecoveryTerm(reports []*pb.RaftReport) uint64 {
	highest := slices.MaxFunc(reports, func(a, b *pb.RaftReport) int { return cmp.Compare(a.GetTerm(), b.GetTerm()) })
	return max(highest.GetTerm()+1, uint64(max(time.Now().UnixMilli(), 0)))
}

func (g *Group) coordinateRecovery(plan *recoveryPlan) error {
	term := chooseRecoveryTerm(plan.evidence)
	own, err := g.fenceReplica(term)
	if err != nil {
		return err
	}
	fenced := g.collectReports(listReportNames(plan.evidence), fenceTimeout, func(ctx context.Context, client pb.RaftClient) (*pb.RaftReport, error) {
		return client.Fence(ctx, &pb.RaftFenceRequest{Term: term})
	})
	// Only the reports of fenced nodes are final, so the decision is made again.
	plan, err = g.planRecovery(fenced)
	if err != nil {
		return err
	}
	idsByName := map[string]uint64{own.GetName(): own.GetId()}
	for _, report := range fenced {
		if found, err := g.containsPosition(report.GetCommitted()); err != nil {
			return err
		} else if found {
			idsByName[report.GetName()] = report.GetId()
		}
	}
	membership := plan.buildMembership(term, idsByName)
	g.logger.Info("recovering the Raft group", "nodes", listReportNames(plan.reports), "last_index", own.GetLast().GetIndex(), "forced", plan.forced)
	recoveriesCounter.Inc()
	g.collectReports(listReportNames(fenced), fenceTimeout, func(ctx context.Context, client pb.RaftClient) (*pb.RaftReport, error) {
		_, err := client.Resume(ctx, membership)
		return nil, err
	})
	return g.resumeReplica(membership, true)
}

// fenceReplica abandons this node's Raft ID for a recovery in term, and returns its final report.
func (g *Group) fenceReplica(term uint64) (report *pb.RaftReport, err error) {
	errTermUsed := core.Errorf(core.KindUnavailable, "node %s has already reached recovery term %d", g.options.Name, term)
	err = g.runExclusive(func() error {
		if g.GetLeader() != "" {
			return errLeaderExists
		}
		if g.log.getState().term >= term {
			return errTermUsed
		}
		previousTerm, err := g.renewIdentity(term)
		if err != nil {
			return err
		}
		if previousTerm >= term { // An election advanced the term after the first check.
			return errTermUsed
		}
		report, err = g.buildReport()
		return err
	})
	return report, err
}

// resumeReplica adopts a provisional membership, unless another recovery has fenced this node since.
func (g *Group) resumeReplica(membership *pb.RaftMembership, coordinatesRecovery bool) error {
	return g.runExclusive(func() error {
		isFenced := false
		g.updateReplica(func(r *replica) { isFenced = !r.wasMember && findName(membership, r.id) == g.options.Name })
		if !isFenced {
			return core.Errorf(core.KindUnavailable, "node %s is not fenced for recovery term %d", g.options.Name, membership.GetTerm())
		}
		err := g.restartReplica(func(stopped *replica) (uint64, *pb.RaftMembership, error) { return stopped.id, membership, nil })
		g.updateReplica(func(r *replica) {
			r.coordinatesRecovery = coordinatesRecovery
			r.startCampaign()
		})
		return err
	})
}
