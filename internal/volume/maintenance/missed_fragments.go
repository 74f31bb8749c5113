package maintenance

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// missedFragmentSet has the fragments that their holders failed to store after the save had enough others.
// It is not stored, because the restart of this volume starts a rebalancing pass on all of them.
type missedFragmentSet struct {
	byTarget sync.Map // From a holding to a missedFragment.
	count    atomic.Int64
}

type missedFragment struct {
	store.Info // Of the whole chunk.
	saveTime   time.Time
}

// AddMissedFragment schedules the rebuild of target, a fragment of the chunk info. It leaves one beyond maxRepairCount to the periodic rebalancing.
func (r *Repairer) AddMissedFragment(target holding.Copy, info store.Info) {
	m := &r.missedFragments
	if m.count.Load() >= maxRepairCount {
		return
	}
	if _, exists := m.byTarget.LoadOrStore(target, missedFragment{info, time.Now()}); !exists {
		m.count.Add(1)
	}
}

func (r *Repairer) runMissedFragmentRebuilds(ctx context.Context) {
	for core.Sleep(ctx, repairRetryPause) == nil {
		var rebuilds errgroup.Group
		rebuilds.SetLimit(MaxConcurrentMoves)
		for target, missed := range maps.Collect(r.missedFragments.byTarget.Range) {
			rebuilds.Go(func() error {
				err := r.rebuildMissedFragment(ctx, target.(holding.Copy), missed.(missedFragment))
				if err == nil {
					r.missedFragments.byTarget.Delete(target)
					r.missedFragments.count.Add(-1)
				}
				return err
			})
		}
		reportPass(ctx, "missed_fragments", rebuilds.Wait())
	}
}

// rebuildMissedFragment keeps the writer's stamp, which protects a chunk that is not committed yet. It returns
// nil also if the chunk is gone, or is left to rebalancing, which alone can choose another holder.
func (r *Repairer) rebuildMissedFragment(ctx context.Context, target holding.Copy, missed missedFragment) error {
	if target.Peer.IsDown() || time.Since(missed.saveTime) > maxSweepPause {
		return nil
	}
	isMissing, err := checkTarget(ctx, target, missed.Info, true)
	switch {
	case !isMissing || err != nil:
	case target.Peer.Node.Site != r.Node.Site:
		err = r.Network.CallUnlessDown(ctx, wan.Route{Location: target.Peer.Node.Site.Location(), Peer: target.Peer, Scope: scopeNode}, func(ctx context.Context) error {
			_, err := target.Peer.Control.RebuildFragments(ctx, &pb.RebuildFragmentsRequest{
				Chunk: missed.DescribeChunk(), Lease: uint64(missed.Stamp.Lease), FragmentByNode: map[string]uint32{target.Peer.Node.Name: target.Fragment.Pack()},
			})
			return err
		})
	default:
		err = r.restorer.RebuildFragments(ctx, missed.DescribeChunk(), missed.Stamp, []holding.Copy{target})
	}
	if core.GetKind(err) == core.KindChunkMissing {
		return nil
	}
	return err
}
