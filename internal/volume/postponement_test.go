package volume

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// listNonHolders returns the sorted names of the running volumes that are not among holders.
func (c *testCluster) listNonHolders(holders []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.servers)), func(name string) bool { return slices.Contains(holders, name) })
}

func TestBusySpareThatReplacesARemovedHolderMovesItsOtherFragment(t *testing.T) {
	c, layout := startIndexedCluster(t, 7, 7), stripe.ChooseLayout(6)
	chunk, holders := c.putChunk(layout, 0, 1)
	c.stopVolume(holders[2])
	c.setNodeStates(map[string]pb.NodeState{holders[2]: pb.NodeState_NODE_STATE_REMOVED})
	spare := c.servers[c.listExpectedHolders(chunk, layout)[2]]
	c.putFragment(spare.node.Name, chunk, layout.GetFragment(1), store.Stamp{})
	c.deleteCopies(chunk, holders[1])

	c.waitUntil("the repair of fragment 2", func() bool {
		spare.saveLoad.BusyTime.Record()
		return c.servers[holders[0]].rebalancer.RebalanceDisk(t.Context()) == nil && len(spare.disk.listCopies(chunk.Chunk)) == 2
	})
	require.False(t, survivesLosses(c.listFragments(chunk), 2))
	c.waitUntil("the stripe survives the loss of two machines", func() bool {
		spare.saveLoad.BusyTime.Record()
		return spare.rebalancer.RebalanceDisk(t.Context()) == nil && survivesLosses(c.listFragments(chunk), 2)
	})
}

func TestPostponedMoveDoesNotKeepTheRefillOfAnotherSparePending(t *testing.T) {
	c, layout := startIndexedCluster(t, 7, 6), stripe.ChooseLayout(6)
	chunk, holders := c.putChunk(layout, 0, 1)
	spares := c.listNonHolders(holders)
	for index, name := range spares {
		c.putFragment(name, chunk, layout.GetFragment(1+index), store.Stamp{})
		c.deleteCopies(chunk, holders[1+index])
	}
	idle := c.servers[spares[0]] // The other spare runs no pass, as while its move is postponed.
	c.waitUntil("the move of fragment 1, and a complete pass", func() bool {
		idle.rebalancer.LastRebalance.Store(nil)
		_ = idle.rebalancer.RebalanceDisk(t.Context()) // The deletion of the spare's copy waits for fragment 2.
		return len(c.listFragments(chunk)[holders[1]]) == 1 && idle.rebalancer.LastRebalance.Load() != nil
	})
	require.Contains(t, c.listFragments(chunk), spares[0])
	c.waitForLayout(layout, chunk)
}

func TestLagOfAllVolumesDoesNotPostponeAMove(t *testing.T) {
	c, layout := startIndexedCluster(t, 6, 6), stripe.ChooseLayout(6)
	chunk, holders := c.putChunk(layout, 0, 1)
	spare := c.servers[c.listNonHolders(holders)[0]]
	c.putFragment(spare.node.Name, chunk, layout.GetFragment(1), store.Stamp{})
	c.deleteCopies(chunk, holders[1])
	spare.network.AdoptLagReport(spare.node.Site, slices.Collect(maps.Keys(c.servers)))
	require.Len(t, spare.rebalancer.OmitPostponed(spare.rebalancer.PlanRebalancing(t.Context(), spare.disk.listCopies(chunk.Chunk))), 1)
	c.waitForLayout(layout, chunk)
}
