package volume

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

// listNonHolders returns the sorted names of the running volumes that are not among holders.
func (c *testCluster) listNonHolders(holders []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.servers)), func(name string) bool { return slices.Contains(holders, name) })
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
	idle.lastRebalance.Store(nil)
	c.waitUntil("the move of fragment 1", func() bool {
		_ = idle.rebalanceDisk(t.Context()) // The deletion of the spare's copy waits for fragment 2.
		return len(c.listFragments(chunk)[holders[1]]) == 1
	})
	require.NotNil(t, idle.lastRebalance.Load())
	require.Contains(t, c.listFragments(chunk), spares[0])
	c.waitForLayout(layout, chunk)
}
