package namespace

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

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
	if local.Installing {
		return core.Errorf(core.KindInvalid, "recovery cannot end before the last page of the state is installed")
	}
	if local.Recovering = recovering; !recovering {
		local.MinimumLeaseNumber = max(local.MinimumLeaseNumber, t.findSite(t.machine.site).GetLastLeaseNumber()) + recoveryLeaseGap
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
	return p.planEndLease(request)
}

// ExportState returns the next page of the state that site recipient installs, and whether
// it is the last. afterKey is empty at first, and then the last key of the previous page.
// All pages must come from one snapshot. A page ends with the pair that reaches maxBytes.
func (v *View) ExportState(afterKey []byte, maxBytes int, recipient core.SiteID) (pairs []*pb.StatePair, isLast bool, err error) {
	start := tableSettings.makeKey()
	if bytes.Compare(afterKey, start) >= 0 {
		start = getNextKey(afterKey)
	}
	isLast = true
	for key, value := range v.scanRange(start, endSharedTables.makeKey()) {
		if table(key[0]) == tableInline && v.isWithheld(getKeyNumber(key, 0), getKeySuffix(key, 1), recipient) {
			continue
		}
		if isLast = maxBytes > 0 || len(pairs) == 0; !isLast {
			break
		}
		pair := slices.Concat(key, value)
		pairs = append(pairs, &pb.StatePair{Key: pair[:len(key):len(key)], Value: pair[len(key):]})
		maxBytes -= len(key) + len(value)
	}
	pairs, err = finishRead(v, pairs, nil)
	return pairs, isLast && err == nil, err
}

func validateStatePair(pair *pb.StatePair) error {
	key := pair.GetKey()
	if len(key) == 0 || table(key[0]) < tableSettings || table(key[0]) >= endSharedTables {
		return core.Errorf(core.KindInvalid, "key %x is not part of the shared state", key)
	}
	if table(key[0]) != tableSettings {
		return nil
	}
	settings := &pb.StoredSettings{}
	if err := proto.Unmarshal(pair.GetValue(), settings); err != nil {
		return core.Errorf(core.KindCorrupt, "decode the exported settings: %w", err)
	}
	return checkFormat("the exported namespace", settings.Format, storageFormat)
}

func isNextPage(previous, next *pb.InstallPosition) bool {
	return next.GetSource() == previous.GetSource() && next.GetExportId() == previous.GetExportId() && next.GetPageIndex() == previous.GetPageIndex()+1
}

// GetInstallPosition returns the last page of the installation in progress, or nil.
func (v *View) GetInstallPosition() (*pb.InstallPosition, error) {
	return finishRead(v, v.loadLocalState().InstallPosition, nil)
}

func (t *transaction) installState(command *pb.InstallCommand) error {
	local := t.loadLocalState()
	if !command.GetFirst() && !local.Installing {
		return core.Errorf(core.KindInvalid, "no installation is in progress, expected a page with first set")
	}
	if !command.GetFirst() && !isNextPage(local.InstallPosition, command.GetPosition()) {
		return core.Errorf(core.KindInvalid, "page {%v} does not follow the last installed page {%v}", command.GetPosition(), local.InstallPosition)
	}
	for _, pair := range command.GetPairs() {
		if err := validateStatePair(pair); err != nil {
			return err
		}
	}
	if command.GetFirst() {
		t.recordError(t.batch.DeleteRange(tableSettings.makeKey(), endSharedTables.makeKey(), nil))
		local.Recovering, local.StableVector, local.GarbageCursors = true, nil, nil
	}
	for _, pair := range command.GetPairs() {
		t.writeBytes(pair.Key, pair.Value)
	}
	if local.Installing, local.InstallPosition = !command.GetLast(), nil; local.Installing {
		local.InstallPosition = command.GetPosition()
	}
	t.writeLocalState()
	t.result.ControlChanged, t.result.StateReplaced = true, true
	if t.err == nil {
		t.recordError(t.machine.Reset(t.batch))
	}
	return nil
}
