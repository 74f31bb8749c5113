// Each volume compares each copy that set_scan.go selects with a plan: the holders of the chunk under a layout. It
// fills the holders that lack their copy, and deletes its own only once all of them have theirs.
// Under the copy's own layout that is repair, rebalancing and drain. Under the site's layout it is
// conversion. Neither keeps any state, so both resume after any interruption, and neither lowers a
// chunk's redundancy on the way. Conversion has its own pass, so that it never delays a repair.

package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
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
	// MaxConcurrentMoves bounds the share of the disk and the LAN that rebalancing takes.
	MaxConcurrentMoves = 8
	// balancedScanRate, in copies per second, limits a pass while it finds nothing to move, as
	// before cluster version 5, when every pass visits all copies (journal/placement-churn.md).
	balancedScanRate = 16_384
	// conversionRate is in bytes of whole chunks per second. It converts 10 TB of whole copies in four days.
	conversionRate = 32 << 20
)

// Disk is what a Rebalancer needs of its volume's disk, beyond the store.
type Disk interface {
	CopyReader
	// HasSlowSaves reports whether the write of a save was slow within LoadLifetime.
	HasSlowSaves() bool
	// IsForeign reports whether the disk belongs to another namespace or site.
	IsForeign() bool
	// Admit reports whether the meta nodes have accepted the disk. It asks them if they have not yet.
	Admit(context.Context) bool
}

// Layouts is a volume's current choice between stripes and whole copies.
type Layouts interface {
	// GetSiteLayout returns the layout of the site's stripes.
	GetSiteLayout() stripe.Layout
	// GetSaveLayout returns the layout of a new chunk of chunkLength bytes.
	GetSaveLayout(chunkLength int) stripe.Layout
}

// Rebalancer moves a volume's copies to their holders, fills the holders that lack theirs, and converts between layouts.
type Rebalancer struct {
	*Volume
	disk    Disk
	layouts Layouts
	sweeper *Sweeper
	load    *SaveLoad

	// LastRebalance describes the latest pass that left nothing to send. It is nil before the first.
	LastRebalance atomic.Pointer[pb.RebalanceRecord]
	// SurplusCopies has the store.Keys that a pass may be about to delete. The volume must not confirm those: see DeleteIfSurplus.
	SurplusCopies sync.Map
	moveCount     atomic.Uint64 // Of the surplus copies deleted since the start.
}

// NewRebalancer starts no pass. sweeper deletes the garbage among the copies that are about to move.
func NewRebalancer(volume *Volume, disk Disk, layouts Layouts, sweeper *Sweeper, load *SaveLoad) *Rebalancer {
	return &Rebalancer{Volume: volume, disk: disk, layouts: layouts, sweeper: sweeper, load: load}
}

// Plan is where the chunk of one of this volume's copies belongs under layout.
type Plan struct {
	store.Info
	layout  stripe.Layout
	targets []holding.Copy // In the order of their indexes, without those for which no machine is left.
	// usesFormerHolders means that targets are those of peers.Placer.WithoutGroups. See migration.go.
	usesFormerHolders bool
}

// NewPlan returns the plan of the copy info under layout, with the holders that placer selects.
func NewPlan(placer peers.Placer, info store.Info, layout stripe.Layout) Plan {
	p := Plan{Info: info, layout: layout}
	for index, peer := range placer.SelectHolders(info.ID[:], layout) {
		if peer != nil {
			p.targets = append(p.targets, holding.Copy{Peer: peer, Key: store.Key{ID: info.ID, Fragment: layout.GetFragment(index)}})
		}
	}
	return p
}

func (p Plan) isConversion() bool  { return p.layout != p.Fragment.Layout }
func (p Plan) hasAllTargets() bool { return len(p.targets) == p.layout.GetWidth() }

// listHeld returns the targets that are among held.
func (p Plan) listHeld(held holding.Set) []holding.Copy {
	return slices.DeleteFunc(slices.Clone(p.targets), func(target holding.Copy) bool { return !held.HasCovering(target, p.Stamp) })
}

// listLacking returns the targets that are neither among held nor down.
func (p Plan) listLacking(held holding.Set) []holding.Copy {
	return slices.DeleteFunc(slices.Clone(p.targets), func(target holding.Copy) bool { return held.HasCovering(target, p.Stamp) || target.Peer.IsDown() })
}

// isOwnCopy reports whether target is the copy for which p was made.
func (r *Rebalancer) isOwnCopy(p Plan, target holding.Copy) bool {
	return r.Network.IsSelf(target.Peer) && target.Fragment == p.Fragment
}

func (r *Rebalancer) isSurplus(p Plan) bool {
	return !slices.ContainsFunc(p.targets, func(target holding.Copy) bool { return r.isOwnCopy(p, target) })
}

// isMachineTargetOfOtherFragment reports whether this machine would have two fragments of the stripe of p unless its copy moves.
func (r *Rebalancer) isMachineTargetOfOtherFragment(p Plan) bool {
	return slices.ContainsFunc(p.targets, func(target holding.Copy) bool {
		return target.Peer.Node.Machine == r.Node.Machine && target.Fragment != p.Fragment
	})
}

// planConversions returns a plan for each of infos that should change its layout and can do so now. All
// targets must have chosen the same layout: while their configurations differ, they would undo each other's work.
func (r *Rebalancer) planConversions(placer peers.Placer, infos []store.Info) (plans []Plan) {
	layout, cluster := r.layouts.GetSiteLayout(), r.Endpoint.Config()
	isUnready := func(target holding.Copy) bool {
		return target.Peer.IsDown() || target.Peer.GetStatus().GetStripeLayout() != layout.GetFragment(0).Pack()
	}
	for _, info := range infos {
		if info.Fragment.Layout == layout.ForChunk(int(info.Length)) || !info.Fragment.IsCoded() && !cluster.UsesErasureCoding() {
			continue
		}
		if p := NewPlan(placer, info, layout); p.hasAllTargets() && !slices.ContainsFunc(p.targets, isUnready) {
			plans = append(plans, p)
		}
	}
	return plans
}

// RunRebalances repeats RebalanceDisk until ctx ends.
func (r *Rebalancer) RunRebalances(ctx context.Context) {
	r.repeatPass(ctx, "rebalance", r, r.getSiteFingerprint, r.RebalanceDisk)
}

// RunConversions repeats ConvertDisk until ctx ends.
func (r *Rebalancer) RunConversions(ctx context.Context) {
	r.repeatPass(ctx, "convert", r, r.getSiteFingerprint, r.ConvertDisk)
}

// visitAllBatches is scan that continues after an error of visit, and returns the first.
func visitAllBatches(ctx context.Context, scan func(context.Context, func([]store.Info) error) error, visit func([]store.Info) (isBalanced bool, err error)) error {
	var batchErr error
	balancedLimiter := rate.NewLimiter(balancedScanRate, sweepBurst)
	err := scan(ctx, func(infos []store.Info) error {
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

// ConvertDisk gives the chunks of this volume the site's layout, and migrates them to their placement groups.
func (r *Rebalancer) ConvertDisk(ctx context.Context) error {
	limiter := rate.NewLimiter(conversionRate, core.MaxChunkSize)
	return visitAllBatches(ctx, r.scanConvertible, func(infos []store.Info) (bool, error) {
		placer := r.Network.NewPlacer(r.Network.IsUnavailable)
		plans := r.planConversions(placer, infos)
		plans = append(plans, r.planMigrations(placer, infos, plans)...)
		batch := r.NewMoveBatch(r.queryTargets(ctx, plans))
		batch.limiter, batch.writesWholeStripes = limiter, true
		return len(plans) == 0, r.executePlans(ctx, plans, batch)
	})
}

// RebalanceDisk runs on every volume for its own copies, so at the speed of all disks.
// Only a copy that moves costs the meta nodes a read. A batch that has one is not rate-limited.
func (r *Rebalancer) RebalanceDisk(ctx context.Context) error {
	record := &pb.RebalanceRecord{Incarnations: map[string]uint64{}}
	for _, peer := range r.Network.List(r.Node.Site) {
		record.Incarnations[peer.Node.Name] = peer.GetStatus().GetIncarnation()
		if peer.IsDown() {
			record.Incarnations[peer.Node.Name] = 0
		}
	}
	isComplete := true
	err := visitAllBatches(ctx, r.ScanUnbalanced, func(infos []store.Info) (bool, error) {
		isBalanced, err := r.rebalanceCopies(ctx, infos)
		isComplete = isComplete && (err == nil || isLastingFailure(err))
		return isBalanced, err
	})
	if isComplete && ctx.Err() == nil && (err == nil || isLastingFailure(err)) {
		r.LastRebalance.Store(record)
	}
	return err
}

// isLastingFailure reports whether err leaves this volume nothing to send. It is then a problem
// of its own in `status`, which another pass cannot end, or the work of another volume.
func isLastingFailure(err error) bool {
	return errors.Is(err, ErrDeletionRefused) || errors.Is(err, errOtherMovePending) || slices.Contains([]core.ErrorKind{core.KindCorrupt, core.KindChunkMissing}, core.GetKind(err))
}

// PlanRebalancing keeps each copy's layout, unless its conversion lacks only the deletion. Repairing it would undo that.
func (r *Rebalancer) PlanRebalancing(ctx context.Context, infos []store.Info) ([]Plan, holding.Set) {
	placer := r.Network.NewPlacer(r.Network.IsUnavailable)
	plans, conversions := make([]Plan, len(infos)), r.planConversions(placer, infos)
	for index, info := range infos {
		plans[index] = NewPlan(placer, info, info.Fragment.Layout)
	}
	held := r.queryTargets(ctx, plans)
	maps.Copy(held, r.queryTargets(ctx, conversions))
	for _, conversion := range conversions {
		if len(conversion.listHeld(held)) == len(conversion.targets) {
			plans[slices.Index(infos, conversion.Info)] = conversion
		}
	}
	return plans, held
}

func (r *Rebalancer) rebalanceCopies(ctx context.Context, infos []store.Info) (isBalanced bool, err error) {
	plans, held := r.PlanRebalancing(ctx, infos)
	r.keepFormerHolders(ctx, plans, held)
	var surplus, postponable, incomplete []Plan
	for _, p := range plans {
		switch {
		case r.isSurplus(p) && r.isMachineTargetOfOtherFragment(p):
			surplus = append(surplus, p)
		case r.isSurplus(p):
			postponable = append(postponable, p)
		case len(p.listLacking(held)) > 0 && r.isOwnCopy(p, p.listHeld(held)[0]): // All holders see what is missing, and the first one acts.
			incomplete = append(incomplete, p)
		}
	}
	if surplus = append(surplus, r.OmitPostponed(postponable, held)...); len(surplus)+len(incomplete) == 0 {
		return true, nil
	}
	var unsettledStripes []*pb.Chunk
	for _, p := range slices.Concat(surplus, incomplete) {
		if p.layout.IsCoded() && len(p.listLacking(held)) > 0 {
			unsettledStripes = append(unsettledStripes, p.DescribeChunk())
		}
	}
	maps.Copy(held, holding.SearchVolumes(ctx, r.Network.List(r.Node.Site), false, unsettledStripes...))
	volumes := r.Network.List(r.Node.Site)
	incomplete = slices.DeleteFunc(incomplete, func(p Plan) bool {
		return p.layout.IsCoded() && !slices.ContainsFunc(p.listLacking(held), func(target holding.Copy) bool { return !held.HasSender(volumes, target, p.Stamp) })
	})
	batch := r.NewMoveBatch(held)
	// Both holders of a whole chunk see that an added volume lacks it. The displaced one
	// sends it in the first call, so the other usually finds it there in the second.
	err = cmp.Or(r.executePlans(ctx, surplus, batch), r.executePlans(ctx, incomplete, batch))
	if err == nil && batch.awaitsOtherMove.Load() {
		err = errOtherMovePending
	}
	return false, err
}

// queryTargets returns what the targets of plans have of their chunks. It includes each planned copy that is itself a target.
func (r *Rebalancer) queryTargets(ctx context.Context, plans []Plan) holding.Set {
	chunksByPeer, own := map[*peers.Peer][]*pb.Chunk{}, holding.Set{}
	for _, p := range plans {
		chunk := p.DescribeChunk()
		for _, target := range p.targets {
			if r.isOwnCopy(p, target) {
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
func (r *Rebalancer) executePlans(ctx context.Context, plans []Plan, batch *MoveBatch) error {
	infos, planByInfo := make([]store.Info, len(plans)), map[store.Info]Plan{}
	for index, p := range plans {
		infos[index], planByInfo[p.Info] = p.Info, p
	}
	infos, err := r.sweeper.collectGarbage(ctx, infos)
	if err != nil && !errors.Is(err, ErrDeletionRefused) || r.disk.IsForeign() {
		return err
	}
	var moves errgroup.Group
	moves.SetLimit(MaxConcurrentMoves)
	for _, info := range infos {
		moves.Go(func() error {
			if err := batch.limiter.WaitN(ctx, int(info.Length)); err != nil {
				return err
			}
			release, err := r.AcquireRepairTurn(ctx, planByInfo[info], batch)
			if err != nil {
				return err
			}
			defer release()
			return r.rebalanceCopy(ctx, planByInfo[info], batch)
		})
	}
	return moves.Wait()
}

// getSiteFingerprint changes with a node's state or layout, the set of volumes,
// and when a volume restarts, which may be with another disk, or is considered lost.
func (r *Rebalancer) getSiteFingerprint() uint64 {
	hash, state := xxhash.New(), r.Network.GetSiteState()
	fmt.Fprintln(hash, state.GetNodeStates(), r.Store.HasGroupIndex(), r.layouts.GetSaveLayout(core.MaxChunkSize), r.Network.UsesGroups())
	for _, peer := range r.Network.List(r.Node.Site) {
		fmt.Fprintln(hash, peer.Node, peer.GetStatus().GetIncarnation(), peer.GetStatus().GetStripeLayout(), peer.GetStatus().GetUsesPlacementGroups(), peer.IsDown(), r.Network.IsLost(peer))
	}
	return hash.Sum64()
}
