// Before cluster version 5 a chunk's whole ID selected its holders. The conversion pass migrates such
// chunks to their placement groups, at its limited rate, and reads find them meanwhile. A copy
// does not record how it was placed: a chunk is unmigrated if its former holders have more of its copies than its present ones.

package maintenance

import (
	"context"
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

// planMigrations returns a plan for each of infos that is on its former holder and not on its present one, unless it is among conversions.
// Records that clones share stay, because each of their names would get its own bytes. A chunk that has a full target waits: a part of
// its new copies would replace none of the old ones.
func (r *Rebalancer) planMigrations(placer peers.Placer, infos []store.Info, conversions []Plan) (plans []Plan) {
	if !r.Network.MayHaveUngroupedChunks() {
		return nil
	}
	isUnready := func(target holding.Copy) bool {
		return target.Peer.IsDown() || holding.IsFull(target.Peer) || !target.Peer.GetStatus().GetUsesPlacementGroups()
	}
	for _, info := range infos {
		p := NewPlan(placer, info, info.Fragment.Layout)
		if !r.isSurplus(p) || r.isSurplus(NewPlan(placer.WithoutGroups(), info, p.layout)) || !p.hasAllTargets() || slices.ContainsFunc(p.targets, isUnready) {
			continue
		}
		if !slices.ContainsFunc(conversions, func(conversion Plan) bool { return conversion.Info == info }) && !r.Store.IsShared(info.GetKey()) {
			plans = append(plans, p)
		}
	}
	return plans
}

// keepFormerHolders replaces the plans of unmigrated chunks with those of their former holders, and adds the copies of these to held.
// A repair or a drain then moves no more than before the migration, and does not wait for it.
func (r *Rebalancer) keepFormerHolders(ctx context.Context, plans []Plan, held holding.Set) {
	if !r.Network.MayHaveUngroupedChunks() {
		return
	}
	placer, formerByIndex := r.Network.NewPlacer(r.Network.IsUnavailable).WithoutGroups(), map[int]Plan{}
	for index, p := range plans {
		if len(p.listHeld(held)) < len(p.targets) {
			formerByIndex[index] = NewPlan(placer, p.Info, p.layout)
		}
	}
	maps.Copy(held, r.queryTargets(ctx, slices.Collect(maps.Values(formerByIndex))))
	for index, former := range formerByIndex {
		if len(former.listHeld(held)) > len(plans[index].listHeld(held)) {
			former.usesFormerHolders = true
			plans[index] = former
		}
	}
}
