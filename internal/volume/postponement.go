// Maintenance yields to saves. A fragment on a spare leaves its stripe complete, so its move to the holder
// can wait. A repair only slows down, and not for a chunk that the next loss would destroy.

package volume

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/holding"
)

const (
	// A volume has saves, or is busy, for loadLifetime after a second in which it has stored these bytes of new chunks.
	activeSaveRate = 1 << 20
	busySaveRate   = 32 << 20
	loadLifetime   = 5 * time.Second
	// maxMoveDelay is the age from which a chunk moves regardless, so an added volume gets its share of a site that is always busy.
	maxMoveDelay = 6 * time.Hour
	// maxPassDelay bounds the postponement of a periodic pass. One that a change of the site starts is never postponed.
	maxPassDelay = 30 * time.Minute
	// minRepairRate is in bytes of whole chunks per second. All volumes repair equal shares, so it is also about what each disk reads.
	minRepairRate = 64 << 20
)

// runLoadSamples records when saves arrive at each rate.
func (s *server) runLoadSamples(ctx context.Context) {
	previousBytes, previousTime := s.disk.store.GetSavedBytes(), time.Now()
	for core.Sleep(ctx, time.Second) == nil {
		savedBytes := s.disk.store.GetSavedBytes()
		saveRate := float64(savedBytes-previousBytes) / time.Since(previousTime).Seconds()
		if saveRate >= activeSaveRate {
			s.activeTime.Record()
		}
		if saveRate >= busySaveRate {
			s.busyTime.Record()
		}
		previousBytes, previousTime = savedBytes, time.Now()
	}
}

func (s *server) isBusy() bool { return time.Since(s.busyTime.GetTime()) < loadLifetime }

// acquireRepairTurn limits the moves of a volume with saves to the bytes of one chunk at a time, and to minRepairRate while its disk
// is too slow for saves. A rebuild reads from eight disks, and every volume rebuilds, so that still queues several reads on each disk.
func (s *server) acquireRepairTurn(ctx context.Context, p plan, batch *moveBatch) (release func(), err error) {
	isUnprotected := len(p.listHeld(batch.held)) <= p.layout.GetRequiredCount() && !s.isSurplus(p)
	if isUnprotected || time.Since(s.activeTime.GetTime()) >= loadLifetime {
		return func() {}, nil
	}
	byteCount := int(p.Length)
	if s.isSurplus(p) && !p.isConversion() {
		byteCount = p.GetDataLength()
	}
	if s.disk.saves.hasSlowSaves() {
		if err := batch.repairLimiter.WaitN(ctx, byteCount); err != nil {
			return nil, err
		}
	}
	return func() { batch.repairBytes.Release(int64(byteCount)) }, batch.repairBytes.Acquire(ctx, int64(byteCount))
}

// omitPostponed removes from surplus the recent fragments of stripes that a lagging holder lacks, or all recent ones while this volume is busy. The first holder
// of such a stripe rebuilds any fragment that is lost. While a volume is lost or draining nothing waits, because its replacement may share a spare's machine.
func (s *server) omitPostponed(surplus []plan, held holding.Set) []plan {
	if slices.ContainsFunc(s.network.List(s.node.Site), s.network.IsUnavailable) {
		return surplus
	}
	isBusy, oldest := s.isBusy(), core.GetChunkIDPrefix(time.Now().Add(-maxMoveDelay))
	// The report is empty if most volumes lag, as all do for a volume that is short of CPU. No holder is then slower than the spare.
	reported := s.network.BuildLagReport()
	return slices.DeleteFunc(surplus, func(p plan) bool {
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
