// Before cluster version 5 a chunk's whole ID selected its holders. The conversion pass migrates such
// chunks to their placement groups, at its limited rate, and reads find them meanwhile. A copy
// does not record how it was placed: a chunk is unmigrated if its former holders all have their copies.

package volume

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

// planMigrations returns a plan for each of infos that is on its former holder and not on its present one, unless it is among conversions.
// Records that clones share stay, because each of their names would get its own bytes. A chunk that has a full target waits: a part of
// its new copies would replace none of the old ones.
func (s *server) planMigrations(placer peers.Placer, infos []store.Info, conversions []plan) (plans []plan) {
	if !s.network.MayHaveUngroupedChunks() {
		return nil
	}
	isUnready := func(target holding) bool {
		return target.peer.IsDown() || isFull(target.peer) || !target.peer.GetStatus().GetUsesPlacementGroups()
	}
	for _, info := range infos {
		p := newPlan(placer, info, info.Fragment.Layout)
		if !s.isSurplus(p) || s.isSurplus(newPlan(placer.WithoutGroups(), info, p.layout)) || !p.hasAllTargets() || slices.ContainsFunc(p.targets, isUnready) {
			continue
		}
		if !slices.ContainsFunc(conversions, func(conversion plan) bool { return conversion.Info == info }) && !s.disk.store.IsShared(info.GetKey()) {
			plans = append(plans, p)
		}
	}
	return plans
}

// omitUnmigrated removes the plans of unmigrated chunks, so that no repair waits behind the migration
// of all data. A chunk that has lost a former holder's copy keeps its plan, and so migrates at once.
func (s *server) omitUnmigrated(ctx context.Context, plans []plan, held holdings) []plan {
	if !s.network.MayHaveUngroupedChunks() {
		return plans
	}
	placer, formerByInfo := s.network.NewPlacer(s.isUnavailable).WithoutGroups(), map[store.Info]plan{}
	var formerPlans []plan
	for _, p := range plans {
		if len(p.listHeld(held)) == len(p.targets) {
			continue
		}
		if former := newPlan(placer, p.Info, p.Fragment.Layout); former.hasAllTargets() && !s.isSurplus(former) {
			formerByInfo[p.Info], formerPlans = former, append(formerPlans, former)
		}
	}
	formerHeld := s.queryTargets(ctx, formerPlans)
	return slices.DeleteFunc(plans, func(p plan) bool {
		former, exists := formerByInfo[p.Info]
		return exists && !slices.ContainsFunc(former.targets, func(target holding) bool {
			// The restart of a volume starts no migration. But a copy on its present holder may be a new chunk's, which needs its repair.
			return !formerHeld.hasCovering(target, p.Stamp) && (!target.peer.IsDown() || !s.isSurplus(p))
		})
	})
}
