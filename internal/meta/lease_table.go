package meta

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	leaseTickInterval = time.Second
	// Expiry counts ticks, not time, so neither a paused site nor a clock step ends leases.
	leaseTimeoutTicks = int(core.LeaseTimeout / leaseTickInterval)
)

// leaseTable holds the lease renewals that one leader has received during its term.
// A new leader starts with an empty one, which gives every lease a full timeout.
type leaseTable struct {
	mutex  sync.Mutex
	leases map[core.LeaseID]leaseState
	// positions has the state at each tick, back to the newest one that every lease has passed.
	positions []position

	report atomic.Pointer[leaseReport]
}

type leaseState struct {
	renewal         *pb.RenewLeaseRequest
	silentTickCount int
	isRevoked       bool
}

// position is the applied vector at a Raft index.
type position struct {
	index  uint64
	vector core.Vector
}

// leaseReport holds for all active leases of the site.
type leaseReport struct {
	leaseCount    int
	liveFileCount uint64
	// No client will read a version that was superseded within pinVector, unless
	// pins has it. pinVector is nil until every lease has renewed with this leader.
	pinVector            core.Vector
	pins                 []*pb.Pin
	purgedPolicyRevision uint64
	expiredLeases        []uint64
	failedSaves          []*pb.FailedSaveSummary
	loads                []*pb.ClientLoad
}

func newLeaseTable() *leaseTable {
	table := &leaseTable{leases: map[core.LeaseID]leaseState{}}
	table.report.Store(&leaseReport{})
	return table
}

// hasLease stays true until the tick after the lease's end. It saves each renewal a read of the store.
func (t *leaseTable) hasLease(id core.LeaseID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isKnown := t.leases[id]
	return isKnown
}

func (t *leaseTable) recordRenewal(renewal *pb.RenewLeaseRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leases[core.LeaseID(renewal.GetLease())] = leaseState{renewal: renewal}
}

// advanceClock ages activeLeases, which are the site's leases at current, and forgets all others.
func (t *leaseTable) advanceClock(activeLeases []*pb.Lease, current position) *leaseReport {
	states := t.ageLeases(activeLeases)
	report := &leaseReport{leaseCount: len(states), purgedPolicyRevision: math.MaxUint64}
	pinsIndex := current.index
	pins := map[[2]uint64]*pb.Pin{}
	for _, state := range states {
		if state.silentTickCount > leaseTimeoutTicks || state.isRevoked {
			report.expiredLeases = append(report.expiredLeases, state.renewal.GetLease())
		}
		report.purgedPolicyRevision = min(report.purgedPolicyRevision, state.renewal.GetPurgedPolicyRevision())
		if summary := state.renewal.GetFailedSaves(); summary != nil {
			report.failedSaves = append(report.failedSaves, summary)
		}
		if load := state.renewal.GetLoad(); load != nil && state.silentTickCount <= maxLoadAgeTicks {
			report.loads = append(report.loads, load)
		}
		report.liveFileCount += uint64(state.renewal.GetLiveFileCount())
		pinsIndex = min(pinsIndex, state.renewal.GetPinsIndex())
		for _, pin := range state.renewal.GetPins() {
			pins[[2]uint64{pin.GetInode(), pin.GetVersionNumber()}] = pin
		}
	}
	report.pins = slices.Collect(maps.Values(pins))

	t.positions = append(t.positions, current)
	for len(t.positions) > 1 && t.positions[1].index <= pinsIndex {
		t.positions = t.positions[1:]
	}
	if t.positions[0].index <= pinsIndex {
		report.pinVector = t.positions[0].vector
	}
	return report
}

func (t *leaseTable) ageLeases(activeLeases []*pb.Lease) []leaseState {
	// A lease that the previous tick did not list was granted after it, and has opened nothing older.
	var previousIndex uint64
	if len(t.positions) > 0 {
		previousIndex = t.positions[len(t.positions)-1].index
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	leases := make(map[core.LeaseID]leaseState, len(activeLeases))
	for _, lease := range activeLeases {
		state, isKnown := t.leases[core.LeaseID(lease.GetId())]
		if !isKnown {
			state.renewal = &pb.RenewLeaseRequest{Lease: lease.GetId(), PinsIndex: previousIndex}
		}
		state.silentTickCount++
		state.isRevoked = lease.GetRevoked()
		leases[core.LeaseID(lease.GetId())] = state
	}
	t.leases = leases
	return slices.Collect(maps.Values(leases))
}
