package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxMovesPerReceiver is shared by the site's volumes, but each may send one. All of them send to an added volume.
const maxMovesPerReceiver = 32

// Moves leave 1/SaveReserveDivisor of a volume's capacity, and at most maxSaveReserve bytes, to saves. They would
// otherwise take all space that deletions free, for as long as a lost volume's copies do not fit on the others.
// A chunk that one more loss would destroy is exempt.
const (
	SaveReserveDivisor = 50
	maxSaveReserve     = 64 << 30
)

// errOtherMovePending means that a surplus fragment has been sent, and that its deletion waits for a move which another volume may have postponed.
var errOtherMovePending = errors.New("a surplus fragment is kept until another volume has moved its fragment of the stripe")

// MoveBatch is what the moves of one batch of copies share.
type MoveBatch struct {
	held          holding.Set
	limiter       *rate.Limiter
	repairLimiter *rate.Limiter // See AcquireRepairTurn, also for the next.
	RepairBytes   *semaphore.Weighted
	slotCount     int64
	// writesWholeStripes rebuilds even the fragments that other volumes have. Until those get to the
	// chunk, which under limiter can take days, this volume's copy would otherwise have to stay.
	writesWholeStripes bool
	slotsByPeer        sync.Map // From a receiver's *peers.Peer to a *semaphore.Weighted of slotCount.
	// awaitsOtherMove stands for errOtherMovePending, which must not hide the errors of the batch's other moves.
	awaitsOtherMove atomic.Bool
}

// NewMoveBatch returns a batch without a rate limit, whose targets have reported held.
func (r *Rebalancer) NewMoveBatch(held holding.Set) *MoveBatch {
	return &MoveBatch{
		held: held, limiter: rate.NewLimiter(rate.Inf, 0), repairLimiter: rate.NewLimiter(minRepairRate, core.MaxChunkSize),
		RepairBytes: semaphore.NewWeighted(core.MaxChunkSize), slotCount: int64(max(maxMovesPerReceiver/r.Network.CountVolumes(r.Node.Site), 1)),
	}
}

func (b *MoveBatch) getSlots(peer *peers.Peer) *semaphore.Weighted {
	slots, _ := b.slotsByPeer.LoadOrStore(peer, semaphore.NewWeighted(b.slotCount))
	return slots.(*semaphore.Weighted)
}

// rebalanceCopy executes the plan of one copy. It plans again from the current view, and without each volume that turns out to be full.
func (r *Rebalancer) rebalanceCopy(ctx context.Context, initial Plan, batch *MoveBatch) error {
	var spaceErr error
	info, placer := initial.Info, r.Network.NewPlacer(r.Network.IsUnavailable)
	if initial.usesFormerHolders {
		placer = placer.WithoutGroups()
	}
	for {
		p := NewPlan(placer, info, initial.layout)
		if (p.isConversion() || batch.writesWholeStripes) && !p.hasAllTargets() || !r.hasCopy(info) {
			return spaceErr
		}
		fullPeer, err := r.fillTargets(ctx, p, batch)
		switch {
		case fullPeer != nil:
			placer, spaceErr = placer.Without(fullPeer), err
			continue
		case err != nil && !r.hasCopy(info):
			return nil
		case core.GetKind(err) == core.KindChunkMissing:
			return r.handOverOrphan(ctx, NewPlan(placer, info, stripe.Layout{}), batch)
		case err != nil:
			return err
		case len(p.targets) < r.getKeptCount(p):
			return spaceErr
		case !r.isSurplus(p) || slices.ContainsFunc(p.targets, func(target holding.Copy) bool { return target.Peer.IsDown() }):
			return nil // The return of a volume, or the end of repair_delay, starts another pass.
		}
		// After a refused deletion the check would be too late: the other move may have ended meanwhile.
		if !batch.writesWholeStripes && r.hasOtherPendingMove(ctx, p, batch.held) {
			batch.awaitsOtherMove.Store(true)
			return nil
		}
		return r.DeleteIfSurplus(ctx, p)
	}
}

// hasOtherPendingMove reports whether a target of p lacks another fragment than that of p, and all those that lack theirs have a sender in held.
func (r *Rebalancer) hasOtherPendingMove(ctx context.Context, p Plan, held holding.Set) bool {
	if p.isConversion() || !slices.ContainsFunc(p.listLacking(held), func(target holding.Copy) bool { return target.Fragment != p.Fragment }) {
		return false
	}
	lacking, volumes := p.listLacking(r.queryTargets(ctx, []Plan{p})), r.Network.List(r.Node.Site)
	return len(lacking) > 0 && !slices.ContainsFunc(lacking, func(target holding.Copy) bool {
		return target.Fragment == p.Fragment || held.HasCovering(target, p.Stamp) || !held.HasSender(volumes, target, p.Stamp)
	})
}

// hasCopy is false for a copy that was deleted after its batch was listed.
func (r *Rebalancer) hasCopy(info store.Info) bool {
	_, err := r.Store.GetInfo(info.GetKey())
	return core.GetKind(err) != core.KindChunkMissing
}

// getKeptCount returns the number of targets that p needs before a deletion. Lost volumes must not lower it.
func (r *Rebalancer) getKeptCount(p Plan) int {
	if p.layout.IsCoded() || p.isConversion() {
		return p.layout.GetWidth()
	}
	return max(holding.GetCopyCount(slices.DeleteFunc(r.Network.List(r.Node.Site), r.Network.IsInactive)), 1)
}

// fillTargets sends this volume's copy to the targets that need the same, and has the other fragments
// rebuilt, except those that another volume has and will send. It skips the volumes that are down.
func (r *Rebalancer) fillTargets(ctx context.Context, p Plan, batch *MoveBatch) (fullPeer *peers.Peer, err error) {
	request := &pb.RebuildFragmentsRequest{Chunk: p.DescribeChunk(), Lease: uint64(p.Stamp.Lease), FragmentByNode: map[string]uint32{}}
	targets := slices.DeleteFunc(slices.Clone(p.targets), func(target holding.Copy) bool { return target.Peer.IsDown() })
	for _, target := range targets {
		isMissing := false
		switch {
		case batch.held.HasCovering(target, p.Stamp) || r.isOwnCopy(p, target):
		case target.Fragment == p.Fragment:
			err = r.EnsureCopy(ctx, target.Peer, p, batch)
		default:
			isMissing, err = checkTarget(ctx, target, p.Info, p.isUnprotected(batch.held))
		}
		if core.GetKind(err) == core.KindNoSpace {
			return target.Peer, err
		} else if err != nil {
			return nil, err
		}
		if isMissing && (batch.writesWholeStripes || !batch.held.HasSender(r.Network.List(r.Node.Site), target, p.Stamp)) {
			request.FragmentByNode[target.Peer.Node.Name] = target.Fragment.Pack()
		}
	}
	if len(request.FragmentByNode) == 0 {
		return nil, nil
	}
	return nil, r.Network.CallUnlessDown(ctx, wan.Route{Location: r.Node.Site.Location(), Peer: targets[0].Peer, Scope: scopeNode}, func(ctx context.Context) error {
		_, err := targets[0].Peer.Control.RebuildFragments(ctx, request)
		return err
	})
}

// checkTarget queries target again, because another volume may have filled it since the batch
// was built. It fails with KindNoSpace if the copy is missing and its volume is full. The reserve for saves counts as full unless mayUseReserve.
func checkTarget(ctx context.Context, target holding.Copy, info store.Info, mayUseReserve bool) (isMissing bool, err error) {
	if holding.Query(ctx, target.Peer, false, info.DescribeChunk()).HasCovering(target, info.Stamp) {
		return false, nil
	}
	if target.Peer.IsSilent() {
		return false, core.Errorf(core.KindUnavailable, "volume %s does not answer", target.Peer.Node.Name)
	}
	status, neededBytes := target.Peer.GetStatus(), uint64(target.Fragment.GetFragmentLength(int(info.Length)))
	if !mayUseReserve {
		neededBytes += min(status.GetCapacityBytes()/SaveReserveDivisor, maxSaveReserve)
	}
	if status != nil && status.GetAvailableBytes() < neededBytes {
		return true, core.Errorf(core.KindNoSpace, "volume %s has no space for %v", target.Peer.Node.Name, target.Key)
	}
	return true, nil
}

// isUnprotected reports whether held has no more copies of the chunk of p than are needed to read it.
func (p Plan) isUnprotected(held holding.Set) bool {
	return !p.isConversion() && len(p.listHeld(held)) <= p.layout.GetRequiredCount()
}

// EnsureCopy sends the copy of p to peer unless peer has the same.
func (r *Rebalancer) EnsureCopy(ctx context.Context, peer *peers.Peer, p Plan, batch *MoveBatch) error {
	info, slots := p.Info, batch.getSlots(peer)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if isMissing, err := checkTarget(ctx, holding.Copy{Peer: peer, Key: info.GetKey()}, info, p.isUnprotected(batch.held)); !isMissing || err != nil {
		return err
	}
	blocks, err := r.disk.ReadCopy(info.DescribeChunk(), info.Fragment)
	if err == nil {
		err = r.Network.SendCopyUnlessDown(ctx, wan.Route{Location: r.Node.Site.Location(), Peer: peer, Scope: scopeNode}, store.Copy{Info: info, Blocks: blocks}, classRepair)
	}
	if err == nil {
		MaintainedChunks.WithLabelValues("copied").Inc()
	}
	return err
}

// handOverOrphan handles a fragment of a chunk that nothing can restore: the rest of a failed save, or of a stripe
// whose other fragments may still return. A draining volume moves it, unchanged, to the first target of p.
func (r *Rebalancer) handOverOrphan(ctx context.Context, p Plan, batch *MoveBatch) error {
	if len(p.targets) == 0 || !r.Network.IsInactive(r.Network.Self) {
		return nil
	}
	p.layout, p.targets = p.Fragment.Layout, []holding.Copy{{Peer: p.targets[0].Peer, Key: p.GetKey()}}
	if err := r.EnsureCopy(ctx, p.targets[0].Peer, p, batch); err != nil {
		return err
	}
	return r.DeleteIfSurplus(ctx, p)
}

// DeleteIfSurplus deletes the copy of p once every target has confirmed its own. Those that replace it read theirs.
//
// The copy is marked before the targets are asked, and a marked copy confirms
// nothing. So of several volumes that rely on each other, under different views of
// the site, the last to mark its copy sees that it must keep it.
func (r *Rebalancer) DeleteIfSurplus(ctx context.Context, p Plan) error {
	// The targets confirm their copies, so the namespace need not be confirmed. It must only be this disk's.
	if !r.disk.Admit(ctx) {
		return core.Errorf(core.KindWouldBlock, "%w: they have not accepted the disk of volume %s", ErrDeletionRefused, r.Node.Name)
	}
	if _, isMarked := r.SurplusCopies.LoadOrStore(p.GetKey(), nil); isMarked {
		return nil // The other pass is deleting it.
	}
	defer r.SurplusCopies.Delete(p.GetKey())
	var queries errgroup.Group
	for _, target := range p.targets {
		queries.Go(func() error {
			isReplacement := p.isConversion() || target.Fragment == p.Fragment
			if !holding.Query(ctx, target.Peer, isReplacement, p.DescribeChunk()).HasCovering(target, p.Stamp) {
				return core.Errorf(core.KindUnavailable, "volume %s did not confirm its %v", target.Peer.Node.Name, target.Key)
			}
			return nil
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	MaintainedChunks.WithLabelValues("moved").Inc()
	r.moveCount.Add(1)
	deletion := store.NewExactDeletion(p.ID, p.Stamp)
	deletion.Fragment = &p.Fragment
	return r.Store.Delete([]store.Deletion{deletion})
}
