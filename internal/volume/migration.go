// Before cluster version 5 a chunk's whole ID selected its holders. The conversion pass migrates such
// chunks to their placement groups, at its limited rate, and reads find them meanwhile. A copy
// does not record how it was placed: a chunk is unmigrated if its former holders have more of its copies than its present ones.

package volume

import (
	"context"
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// planMigrations returns a plan for each of infos that is on its former holder and not on its present one, unless it is among conversions.
// Records that clones share stay, because each of their names would get its own bytes. A chunk that has a full target waits: a part of
// its new copies would replace none of the old ones.
func (s *server) planMigrations(placer peers.Placer, infos []store.Info, conversions []plan) (plans []plan) {
	if !s.network.MayHaveUngroupedChunks() {
		return nil
	}
	isUnready := func(target holding.Copy) bool {
		return target.Peer.IsDown() || holding.IsFull(target.Peer) || !target.Peer.GetStatus().GetUsesPlacementGroups()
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

// keepFormerHolders replaces the plans of unmigrated chunks with those of their former holders, and adds the copies of these to held.
// A repair or a drain then moves no more than before the migration, and does not wait for it.
func (s *server) keepFormerHolders(ctx context.Context, plans []plan, held holding.Set) {
	if !s.network.MayHaveUngroupedChunks() {
		return
	}
	placer, formerByIndex := s.network.NewPlacer(s.network.IsUnavailable).WithoutGroups(), map[int]plan{}
	for index, p := range plans {
		if len(p.listHeld(held)) < len(p.targets) {
			formerByIndex[index] = newPlan(placer, p.Info, p.layout)
		}
	}
	maps.Copy(held, s.queryTargets(ctx, slices.Collect(maps.Values(formerByIndex))))
	for index, former := range formerByIndex {
		if len(former.listHeld(held)) > len(plans[index].listHeld(held)) {
			former.usesFormerHolders = true
			plans[index] = former
		}
	}
}

// migrateCloneSource stores the whole chunk in blocks on its present holders, if its former holders have it, and reports
// whether it did. Each clone of a shared record, which no pass migrates, would otherwise get its own bytes.
func (s *server) migrateCloneSource(ctx context.Context, source *pb.Chunk, blocks core.Blocks) bool {
	if !s.network.MayHaveUngroupedChunks() || s.getSaveLayout(int(source.GetLength())).IsCoded() {
		return false
	}
	chunksByPeer := map[*peers.Peer][]*pb.Chunk{}
	for _, peer := range s.network.NewPlacer(s.network.IsUnavailable).WithoutGroups().SelectHolders(source.GetId(), stripe.Layout{}) {
		if peer != nil {
			chunksByPeer[peer] = []*pb.Chunk{source}
		}
	}
	for held, stamp := range holding.QueryAll(ctx, chunksByPeer, true) {
		if !held.Fragment.IsCoded() {
			return s.storeInSite(ctx, chunkCopy{Info: newInfo(source, stamp, stripe.Fragment{}), Blocks: blocks}) == nil
		}
	}
	return false
}
