// Maintenance yields to saves. A fragment on a spare leaves its stripe complete, so its move to the holder
// can wait. A repair only slows down, and not for a chunk that the next loss would destroy.

package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/holding"
)

const (
	// MaxMoveDelay is the age from which a chunk moves regardless, so an added volume gets its share of a site that is always busy.
	MaxMoveDelay = 6 * time.Hour
	// maxPassDelay bounds the postponement of a periodic pass. One that a change of the site starts is never postponed.
	maxPassDelay = 30 * time.Minute
	// minRepairRate is in bytes of whole chunks per second. All volumes repair equal shares, so it is also about what each disk reads.
	minRepairRate = 64 << 20
)

// AcquireRepairTurn limits the moves of a volume with saves to the bytes of one chunk at a time, and to minRepairRate while its disk
// is too slow for saves. A rebuild reads from eight disks, and every volume rebuilds, so that still queues several reads on each disk.
func (r *Rebalancer) AcquireRepairTurn(ctx context.Context, p Plan, batch *MoveBatch) (release func(), err error) {
	isUnprotected := len(p.listHeld(batch.held)) <= p.layout.GetRequiredCount() && !r.isSurplus(p)
	if isUnprotected || !r.load.hasSaves() {
		return func() {}, nil
	}
	byteCount := int(p.Length)
	if r.isSurplus(p) && !p.isConversion() {
		byteCount = p.GetDataLength()
	}
	if r.disk.HasSlowSaves() {
		if err := batch.repairLimiter.WaitN(ctx, byteCount); err != nil {
			return nil, err
		}
	}
	return func() { batch.RepairBytes.Release(int64(byteCount)) }, batch.RepairBytes.Acquire(ctx, int64(byteCount))
}

// OmitPostponed removes from surplus the recent fragments of stripes that a lagging holder lacks, or all recent ones while this volume is busy. The first holder
// of such a stripe rebuilds any fragment that is lost. While a volume is lost or draining nothing waits, because its replacement may share a spare's machine.
func (r *Rebalancer) OmitPostponed(surplus []Plan, held holding.Set) []Plan {
	if slices.ContainsFunc(r.Network.List(r.Node.Site), r.Network.IsUnavailable) {
		return surplus
	}
	isBusy, oldest := r.load.isBusy(), core.GetChunkIDPrefix(time.Now().Add(-MaxMoveDelay))
	// The report is empty if most volumes lag, as all do for a volume that is short of CPU. No holder is then slower than the spare.
	reported := r.Network.BuildLagReport()
	return slices.DeleteFunc(surplus, func(p Plan) bool {
		isRecent := slices.Compare(p.ID[:], oldest) >= 0
		if !p.layout.IsCoded() || p.isConversion() || p.usesFormerHolders || !p.hasAllTargets() || !isRecent || len(p.listHeld(held)) == 0 {
			return false
		}
		// The deletion of this copy needs every target, so it also waits for the other fragments that are postponed.
		return slices.ContainsFunc(p.targets, func(target holding.Copy) bool {
			return !held.HasCovering(target, p.Stamp) && (isBusy || target.Peer.IsLagging() && slices.Contains(reported, target.Peer.Node.Name))
		})
	})
}
