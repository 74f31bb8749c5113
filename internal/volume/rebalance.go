// Each volume compares each copy that set_scan.go selects with a plan: the holders of the chunk under a layout. It
// fills the holders that lack their copy, and deletes its own only once all of them have theirs.
// Under the copy's own layout that is repair, rebalancing and drain. Under the site's layout it is
// conversion. Neither keeps any state, so both resume after any interruption, and neither lowers a
// chunk's redundancy on the way. Conversion has its own pass, so that it never delays a repair.

package volume

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxConcurrentMoves bounds the share of the disk and the LAN that rebalancing takes.
	maxConcurrentMoves = 8
	// balancedScanRate, in copies per second, limits a pass while it finds nothing to move, as
	// before cluster version 5, when every pass visits all copies (journal/placement-churn.md).
	balancedScanRate = 16_384
	// conversionRate is in bytes of whole chunks per second. It converts 10 TB of whole copies in four days.
	conversionRate = 32 << 20
)

// plan is where the chunk of one of this volume's copies belongs under layout.
type plan struct {
	store.Info
	layout  stripe.Layout
	targets []holding.Copy // In the order of their indexes, without those for which no machine is left.
	// usesFormerHolders means that targets are those of peers.Placer.WithoutGroups. See migration.go.
	usesFormerHolders bool
}

func newPlan(placer peers.Placer, info store.Info, layout stripe.Layout) plan {
	p := plan{Info: info, layout: layout}
	for index, peer := range placer.SelectHolders(info.ID[:], layout) {
		if peer != nil {
			p.targets = append(p.targets, holding.Copy{Peer: peer, Key: store.Key{ID: info.ID, Fragment: layout.GetFragment(index)}})
		}
	}
	return p
}

func (p plan) isConversion() bool  { return p.layout != p.Fragment.Layout }
func (p plan) hasAllTargets() bool { return len(p.targets) == p.layout.GetWidth() }

// listHeld returns the targets that are among held.
func (p plan) listHeld(held holding.Set) []holding.Copy {
	return slices.DeleteFunc(slices.Clone(p.targets), func(target holding.Copy) bool { return !held.HasCovering(target, p.Stamp) })
}

// listLacking returns the targets that are neither among held nor down.
func (p plan) listLacking(held holding.Set) []holding.Copy {
	return slices.DeleteFunc(slices.Clone(p.targets), func(target holding.Copy) bool { return held.HasCovering(target, p.Stamp) || target.Peer.IsDown() })
}

// isOwnCopy reports whether target is the copy for which p was made.
func (s *server) isOwnCopy(p plan, target holding.Copy) bool {
	return s.network.IsSelf(target.Peer) && target.Fragment == p.Fragment
}

func (s *server) isSurplus(p plan) bool {
	return !slices.ContainsFunc(p.targets, func(target holding.Copy) bool { return s.isOwnCopy(p, target) })
}

// isMachineTargetOfOtherFragment reports whether this machine would have two fragments of the stripe of p unless its copy moves.
func (s *server) isMachineTargetOfOtherFragment(p plan) bool {
	return slices.ContainsFunc(p.targets, func(target holding.Copy) bool {
		return target.Peer.Node.Machine == s.node.Machine && target.Fragment != p.Fragment
	})
}

// planConversions returns a plan for each of infos that should change its layout and can do so now. All
// targets must have chosen the same layout: while their configurations differ, they would undo each other's work.
func (s *server) planConversions(placer peers.Placer, infos []store.Info) (plans []plan) {
	layout, cluster := s.getSiteLayout(), s.endpoint.Config()
	isUnready := func(target holding.Copy) bool {
		return target.Peer.IsDown() || target.Peer.GetStatus().GetStripeLayout() != layout.GetFragment(0).Pack()
	}
	for _, info := range infos {
		if info.Fragment.Layout == layout.ForChunk(int(info.Length)) || !info.Fragment.IsCoded() && !cluster.UsesErasureCoding() {
			continue
		}
		if p := newPlan(placer, info, layout); p.hasAllTargets() && !slices.ContainsFunc(p.targets, isUnready) {
			plans = append(plans, p)
		}
	}
	return plans
}

func (s *server) runRebalances(ctx context.Context) {
	s.repeatPass(ctx, "rebalance", true, s.rebalanceDisk)
}
func (s *server) runConversions(ctx context.Context) {
	s.repeatPass(ctx, "convert", true, s.convertDisk)
}

// visitAllBatches is scanSelected that continues after an error of visit, and returns the first.
func (s *server) visitAllBatches(ctx context.Context, selectRanges rangeSelector, visit func([]store.Info) (isBalanced bool, err error)) error {
	var batchErr error
	balancedLimiter := rate.NewLimiter(balancedScanRate, sweepBurst)
	err := s.scanSelected(ctx, selectRanges, func(infos []store.Info) error {
		visitedCopies.Add(float64(len(infos)))
		isBalanced, err := visit(infos)
		batchErr = cmp.Or(batchErr, err)
		if isBalanced {
			return balancedLimiter.WaitN(ctx, len(infos))
		}
		return nil
	})
	return cmp.Or(err, batchErr)
}

// convertDisk gives the chunks of this volume the site's layout, and migrates them to their placement groups.
func (s *server) convertDisk(ctx context.Context) error {
	limiter := rate.NewLimiter(conversionRate, core.MaxChunkSize)
	return s.visitAllBatches(ctx, s.listConvertibleRanges, func(infos []store.Info) (bool, error) {
		placer := s.network.NewPlacer(s.network.IsUnavailable)
		plans := s.planConversions(placer, infos)
		plans = append(plans, s.planMigrations(placer, infos, plans)...)
		batch := s.newMoveBatch(s.queryTargets(ctx, plans))
		batch.limiter, batch.writesWholeStripes = limiter, true
		return len(plans) == 0, s.executePlans(ctx, plans, batch)
	})
}

// rebalanceDisk runs on every volume for its own copies, so at the speed of all disks.
// Only a copy that moves costs the meta nodes a read. A batch that has one is not rate-limited.
func (s *server) rebalanceDisk(ctx context.Context) error {
	record := &pb.RebalanceRecord{Incarnations: map[string]uint64{}}
	for _, peer := range s.network.List(s.node.Site) {
		record.Incarnations[peer.Node.Name] = peer.GetStatus().GetIncarnation()
		if peer.IsDown() {
			record.Incarnations[peer.Node.Name] = 0
		}
	}
	isComplete := true
	err := s.visitAllBatches(ctx, s.listUnbalancedRanges, func(infos []store.Info) (bool, error) {
		isBalanced, err := s.rebalanceCopies(ctx, infos)
		isComplete = isComplete && (err == nil || isLastingFailure(err))
		return isBalanced, err
	})
	if isComplete && ctx.Err() == nil && (err == nil || isLastingFailure(err)) {
		s.lastRebalance.Store(record)
	}
	return err
}

// isLastingFailure reports whether err leaves this volume nothing to send. It is then a problem
// of its own in `status`, which another pass cannot end, or the work of another volume.
func isLastingFailure(err error) bool {
	return errors.Is(err, errDeletionRefused) || errors.Is(err, errOtherMovePending) || slices.Contains([]core.ErrorKind{core.KindCorrupt, core.KindChunkMissing}, core.GetKind(err))
}

// planRebalancing keeps each copy's layout, unless its conversion lacks only the deletion. Repairing it would undo that.
func (s *server) planRebalancing(ctx context.Context, infos []store.Info) ([]plan, holding.Set) {
	placer := s.network.NewPlacer(s.network.IsUnavailable)
	plans, conversions := make([]plan, len(infos)), s.planConversions(placer, infos)
	for index, info := range infos {
		plans[index] = newPlan(placer, info, info.Fragment.Layout)
	}
	held := s.queryTargets(ctx, plans)
	maps.Copy(held, s.queryTargets(ctx, conversions))
	for _, conversion := range conversions {
		if len(conversion.listHeld(held)) == len(conversion.targets) {
			plans[slices.Index(infos, conversion.Info)] = conversion
		}
	}
	return plans, held
}

func (s *server) rebalanceCopies(ctx context.Context, infos []store.Info) (isBalanced bool, err error) {
	plans, held := s.planRebalancing(ctx, infos)
	s.keepFormerHolders(ctx, plans, held)
	var surplus, postponable, incomplete []plan
	for _, p := range plans {
		switch {
		case s.isSurplus(p) && s.isMachineTargetOfOtherFragment(p):
			surplus = append(surplus, p)
		case s.isSurplus(p):
			postponable = append(postponable, p)
		case len(p.listLacking(held)) > 0 && s.isOwnCopy(p, p.listHeld(held)[0]): // All holders see what is missing, and the first one acts.
			incomplete = append(incomplete, p)
		}
	}
	if surplus = append(surplus, s.omitPostponed(postponable, held)...); len(surplus)+len(incomplete) == 0 {
		return true, nil
	}
	var unsettledStripes []*pb.Chunk
	for _, p := range slices.Concat(surplus, incomplete) {
		if p.layout.IsCoded() && len(p.listLacking(held)) > 0 {
			unsettledStripes = append(unsettledStripes, p.DescribeChunk())
		}
	}
	maps.Copy(held, holding.SearchVolumes(ctx, s.network.List(s.node.Site), false, unsettledStripes...))
	volumes := s.network.List(s.node.Site)
	incomplete = slices.DeleteFunc(incomplete, func(p plan) bool {
		return p.layout.IsCoded() && !slices.ContainsFunc(p.listLacking(held), func(target holding.Copy) bool { return !held.HasSender(volumes, target, p.Stamp) })
	})
	batch := s.newMoveBatch(held)
	// Both holders of a whole chunk see that an added volume lacks it. The displaced one
	// sends it in the first call, so the other usually finds it there in the second.
	err = cmp.Or(s.executePlans(ctx, surplus, batch), s.executePlans(ctx, incomplete, batch))
	if err == nil && batch.awaitsOtherMove.Load() {
		err = errOtherMovePending
	}
	return false, err
}

// queryTargets returns what the targets of plans have of their chunks. It includes each planned copy that is itself a target.
func (s *server) queryTargets(ctx context.Context, plans []plan) holding.Set {
	chunksByPeer, own := map[*peers.Peer][]*pb.Chunk{}, holding.Set{}
	for _, p := range plans {
		chunk := p.DescribeChunk()
		for _, target := range p.targets {
			if s.isOwnCopy(p, target) {
				own[target] = p.Stamp
			} else {
				chunksByPeer[target.Peer] = append(chunksByPeer[target.Peer], chunk)
			}
		}
	}
	held := holding.QueryAll(ctx, chunksByPeer, false)
	maps.Copy(held, own)
	return held
}

// executePlans deletes the garbage among the copies of plans instead of spreading it.
func (s *server) executePlans(ctx context.Context, plans []plan, batch *moveBatch) error {
	infos, planByInfo := make([]store.Info, len(plans)), map[store.Info]plan{}
	for index, p := range plans {
		infos[index], planByInfo[p.Info] = p.Info, p
	}
	infos, err := s.collectGarbage(ctx, infos)
	if err != nil && !errors.Is(err, errDeletionRefused) || s.admission.isDiskForeign.Load() {
		return err
	}
	var moves errgroup.Group
	moves.SetLimit(maxConcurrentMoves)
	for _, info := range infos {
		moves.Go(func() error {
			if err := batch.limiter.WaitN(ctx, int(info.Length)); err != nil {
				return err
			}
			release, err := s.acquireRepairTurn(ctx, planByInfo[info], batch)
			if err != nil {
				return err
			}
			defer release()
			return s.rebalanceCopy(ctx, planByInfo[info], batch)
		})
	}
	return moves.Wait()
}
