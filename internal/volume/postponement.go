// Maintenance yields to saves. A fragment on a spare leaves its stripe complete, so its move to the holder
// can wait. A repair only slows down, and not for a chunk that the next loss would destroy.

package volume

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// A volume is busy for busyDuration after a second in which it has stored busyWriteRate bytes.
	busyWriteRate = 32 << 20
	busyDuration  = 5 * time.Second
	// maxMoveDelay is the age from which a chunk moves regardless, so an added volume gets its share of a site that is always busy.
	maxMoveDelay = 6 * time.Hour
	// maxPassDelay bounds the postponement of a periodic pass. One that a change of the site starts is never postponed.
	maxPassDelay = 30 * time.Minute
	// minRepairRate is in bytes of whole chunks per second. All volumes repair equal shares, so it is also about what each disk reads.
	minRepairRate = 64 << 20
)

// runLoadSamples supplies isBusy.
func (s *server) runLoadSamples(ctx context.Context) {
	previousBytes, previousTime := s.disk.store.GetWrittenBytes(), time.Now()
	for core.Sleep(ctx, time.Second) == nil {
		writtenBytes := s.disk.store.GetWrittenBytes()
		if float64(writtenBytes-previousBytes) >= busyWriteRate*time.Since(previousTime).Seconds() {
			s.busyTime.Record()
		}
		previousBytes, previousTime = writtenBytes, time.Now()
	}
}

func (s *server) isBusy() bool { return time.Since(s.busyTime.GetTime()) < busyDuration }

// waitForRepairTurn limits the repairs of a busy volume to minRepairRate while its disk is too slow for saves.
func (s *server) waitForRepairTurn(ctx context.Context, p plan, batch *moveBatch) error {
	if !s.isBusy() || !s.disk.backoff.isActive() || len(p.listHeld(batch.held)) <= p.layout.GetRequiredCount() && !s.isSurplus(p) {
		return nil
	}
	return batch.repairLimiter.WaitN(ctx, int(p.Length))
}

// omitPostponed removes from surplus the recent fragments whose holder is lagging, or all recent ones while this volume is busy. The first holder
// of such a stripe rebuilds any fragment that is lost. While a volume is lost or draining nothing waits, because its replacement may share a spare's machine.
func (s *server) omitPostponed(surplus []plan, held holdings) []plan {
	if slices.ContainsFunc(s.network.List(s.node.Site), s.isUnavailable) {
		return surplus
	}
	isBusy, oldest := s.isBusy(), core.GetChunkIDPrefix(time.Now().Add(-maxMoveDelay))
	return slices.DeleteFunc(surplus, func(p plan) bool {
		isRecent := slices.Compare(p.ID[:], oldest) >= 0
		if !p.layout.IsCoded() || p.isConversion() || p.usesFormerHolders || !p.hasAllTargets() || !isRecent || len(p.listHeld(held)) == 0 {
			return false
		}
		target := p.targets[p.Fragment.Index]
		return !held.hasCovering(target, p.Stamp) && (isBusy || target.peer.IsLagging())
	})
}
