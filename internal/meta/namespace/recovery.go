package namespace

import (
	"cmp"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// recoveryLeaseGap is the count of lease numbers that a recovered site skips. Clients
// may still hold leases whose records were lost, and those IDs must not be granted again.
const recoveryLeaseGap = 1 << 20

func (t *transaction) setRecovering(recovering bool) error {
	local := t.loadLocalState()
	if local.Recovering == recovering {
		return nil
	}
	if t.isInstalling() {
		return core.Errorf(core.KindInvalid, "recovery cannot end before the last page of the state is installed")
	}
	local.Recovering = recovering
	if !recovering {
		local.MinimumLeaseNumber = max(local.MinimumLeaseNumber, t.findSite(t.machine.site).GetLastLeaseNumber()) + recoveryLeaseGap
		local.AwaitsSecondSite = false // The lost state may have admitted that site.
	}
	t.writeLocalState()
	t.result.ControlChanged = true
	if recovering {
		return nil
	}
	return t.executePlan((*planner).planEndOwnLeases)
}

// planEndOwnLeases concludes a recovery. A lease that was granted before the site noticed
// its restore can have the ID of a recovered one, and would get that lease's stored outcomes.
// It also grants and ends the first lease after the gap, so that every site counts the
// leases whose records were lost as ended, and deletes their uncommitted chunks.
func (p *planner) planEndOwnLeases() error {
	if err := p.planGrantLease(&pb.GrantLease{}); err != nil {
		return err
	}
	p.addEffect(&pb.Effect{Change: &pb.Effect_EndLease{EndLease: p.outcome.Lease.GetId()}})
	request := &pb.EndLease{}
	for _, lease := range p.listLeases(p.site) {
		request.Leases = append(request.Leases, lease.GetId())
	}
	return cmp.Or(p.planEndLease(request), p.planRevocationOfAll())
}
