package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// foundingEntryCount is the length of a log that has only the first leader's empty
// entry and the first membership. Such a log holds no command.
const foundingEntryCount = 2

// recoveryPlan is the decision that this node coordinates a recovery. It involves no I/O.
type recoveryPlan struct {
	voters, outgoingVoters []string
	reports                []*pb.RaftReport // Of the nodes that take part, this one included.
	evidence               []*pb.RaftReport // reports, and the others on which the decision rests. All are fenced.
	forced                 bool             // The reports are no recovery quorum.
}

// newRecoveryPlan returns a plan if the node that reports own must coordinate, or else
// the reason why not. membership is the latest in its log.
func newRecoveryPlan(own *pb.RaftReport, peerReports []*pb.RaftReport, membership *pb.RaftMembership, members []Member, isRestored bool) (*recoveryPlan, error) {
	all := append([]*pb.RaftReport{own}, peerReports...)
	plan := &recoveryPlan{voters: getSortedNames(membership.GetVoters()), outgoingVoters: getSortedNames(membership.GetOutgoingVoters())}
	isFounding := !slices.ContainsFunc(all, func(report *pb.RaftReport) bool { return report.GetLast().GetIndex() > foundingEntryCount })
	if len(plan.voters) == 0 {
		if !isFounding {
			return nil, fmt.Errorf("node %s is empty and waits for the nodes that have data", own.GetName())
		}
		plan.voters = listNames(members, true)
	}
	plan.reports = selectReports(all, slices.Concat(plan.voters, plan.outgoingVoters))
	replaced := plan.listReplacedVoters(own, all, members)
	counted := slices.Concat(all, replaced)
	quorumErr := cmp.Or(checkRecoveryQuorum(plan.voters, counted, isFounding), checkRecoveryQuorum(plan.outgoingVoters, counted, isFounding))
	for _, report := range all {
		if quorumErr != nil && report.GetForceRecovery() && !slices.Contains(plan.reports, report) { // A learner may have the last log.
			plan.reports = append(plan.reports, report)
		}
	}
	if !slices.Contains(plan.reports, own) {
		return nil, fmt.Errorf("node %s is not a voter and waits for the voters %v", own.GetName(), plan.voters)
	}
	if quorumErr != nil {
		if !slices.ContainsFunc(plan.reports, (*pb.RaftReport).GetForceRecovery) && (!isRestored || len(replaced) == 0) {
			return nil, quorumErr
		}
		plan.voters, plan.outgoingVoters, plan.forced = listReportNames(plan.reports), nil, true
	}
	plan.evidence = plan.reports
	if len(replaced) > 0 {
		plan.evidence = all
	}
	coordinator := slices.MaxFunc(plan.reports, func(a, b *pb.RaftReport) int {
		return cmp.Or(comparePositions(a.GetLast(), b.GetLast()), cmp.Compare(b.GetName(), a.GetName()))
	})
	if coordinator != own {
		return nil, fmt.Errorf("node %s has the most up-to-date log and must coordinate the recovery", coordinator.GetName())
	}
	return plan, nil
}

// listReplacedVoters returns the report of an empty disk for each voter that has left the configuration since this log was
// written. It returns none unless every configured voter has answered, and no node has a later log with the present membership.
func (p *recoveryPlan) listReplacedVoters(own *pb.RaftReport, all []*pb.RaftReport, members []Member) (replaced []*pb.RaftReport) {
	isLater := func(report *pb.RaftReport) bool { return comparePositions(report.GetLast(), own.GetLast()) > 0 }
	if voters := listNames(members, true); len(selectReports(all, voters)) < len(voters) || slices.ContainsFunc(all, isLater) || own.GetLast().GetIndex() <= foundingEntryCount {
		return nil
	}
	knownNames := slices.Concat(listNames(members, false), listReportNames(all))
	for _, name := range slices.Concat(p.voters, p.outgoingVoters) {
		if !slices.Contains(knownNames, name) {
			replaced, knownNames = append(replaced, &pb.RaftReport{Name: name}), append(knownNames, name)
		}
	}
	return replaced
}

// checkRecoveryQuorum requires reports that intersect every majority of voters even
// if one disk was rolled back: 3 of 3, or 4 of 5. An empty disk is known to be rolled
// back. Founding requires every voter, since any one of them may have the site's data.
func checkRecoveryQuorum(voters []string, reports []*pb.RaftReport, isFounding bool) error {
	reports = selectReports(reports, voters)
	intersectingCount := (len(voters) + 1) / 2
	requiredCount := min(intersectingCount+1, len(voters))
	if isFounding {
		requiredCount, intersectingCount = len(voters), 0
	}
	if len(reports) < requiredCount {
		return fmt.Errorf("starting without a leader requires %d of the voters %v, but only %v answer: start the others, or force a recovery and risk losing recent changes",
			requiredCount, voters, listReportNames(reports))
	}
	reports = slices.DeleteFunc(reports, func(report *pb.RaftReport) bool { return report.GetLast().GetIndex() == 0 })
	if len(reports) < intersectingCount {
		return fmt.Errorf("starting without a leader requires data on %d of the voters %v, but only %v have any: restore a disk, or force a recovery and risk losing recent changes",
			intersectingCount, voters, listReportNames(reports))
	}
	return nil
}

func selectReports(reports []*pb.RaftReport, names []string) []*pb.RaftReport {
	return slices.DeleteFunc(slices.Clone(reports), func(report *pb.RaftReport) bool { return !slices.Contains(names, report.GetName()) })
}

func listReportNames(reports []*pb.RaftReport) []string {
	names := make([]string, len(reports))
	for index, report := range reports {
		names[index] = report.GetName()
	}
	slices.Sort(names)
	return names
}

// buildMembership returns the provisional membership. A voter that is missing from
// idsByName is added to it with an ID that no process has, so that quorums keep their size.
func (p *recoveryPlan) buildMembership(term uint64, idsByName map[string]uint64) *pb.RaftMembership {
	assignIDs := func(names []string) map[uint64]string {
		namesByID := map[uint64]string{}
		for _, name := range names {
			idsByName[name] = cmp.Or(idsByName[name], generateID())
			namesByID[idsByName[name]] = name
		}
		return namesByID
	}
	return &pb.RaftMembership{Voters: assignIDs(p.voters), OutgoingVoters: assignIDs(p.outgoingVoters), Term: term, Revision: generateID(), Provisional: true}
}
