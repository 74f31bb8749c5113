package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

const unmigratedChunkCount = 12

// startUnmigratedCluster returns seven volumes at cluster version 5, with stripes that version 4 placed.
func startUnmigratedCluster(t *testing.T) *testCluster {
	c := startVersion4Cluster(t, 7)
	c.saveWithLayout(stripe.ChooseLayout(7), unmigratedChunkCount)
	c.raiseToVersion5()
	c.waitForGroupsAndFullVolumes(0)
	return c
}

func (c *testCluster) countCopies() (copyCount int) {
	for _, s := range c.servers {
		copyCount += int(s.disk.store.GetUsage().ChunkCount)
	}
	return copyCount
}

// rebalanceInTurn runs one pass on each volume, and returns the largest number of copies after a pass.
func (c *testCluster) rebalanceInTurn() (maxCopyCount int) {
	for _, s := range c.servers {
		_ = s.rebalancer.RebalanceDisk(c.t.Context())
		maxCopyCount = max(maxCopyCount, c.countCopies())
	}
	return maxCopyCount
}

func TestDrainOfUnmigratedChunksNeedsNoConversionPass(t *testing.T) {
	c := startUnmigratedCluster(t)
	c.setNodeStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_DRAINING})
	drained := c.servers["lon-volume-1"]
	c.sweepUntil("the volume is empty", func() bool { return drained.disk.store.GetUsage().ChunkCount == 0 })
}

func TestRepairOfUnmigratedChunksNeedsLittleSpace(t *testing.T) {
	c := startUnmigratedCluster(t)
	expected := c.countCopies()
	c.stopVolume("lon-volume-1")
	c.setNodeStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_REMOVED})
	c.waitUntil("the stripes are complete", func() bool {
		require.LessOrEqual(t, c.rebalanceInTurn(), expected)
		return c.countCopies() == expected
	})
}

func TestOutageWithinRepairDelayRebuildsNoUnmigratedChunk(t *testing.T) {
	c := startUnmigratedCluster(t)
	c.stopVolume("lon-volume-1")
	for _, s := range c.servers {
		c.waitUntil("the volume is down", s.network.Find(s.node.Site, "lon-volume-1").IsDown)
	}
	expected := c.countCopies()
	require.LessOrEqual(t, c.rebalanceInTurn(), expected+1, "a chunk whose two placements differ in one holder may count as migrated")
}

func TestClonesOfAnUnmigratedChunkShareOneRecordPerVolume(t *testing.T) {
	const cloneCount = 6
	c := startVersion4Cluster(t, 4)
	var sources []testChunk
	for range 4 {
		sources = append(sources, c.saveChunk(frameSize))
	}
	c.raiseToVersion5()
	for _, source := range sources {
		for range cloneCount {
			clone := testChunk{c.clients[lon].NewClone(source.Chunk), source.data}
			locations, err := c.clients[lon].Clone(t.Context(), source.Chunk, volumeclient.SaveRequest{Chunk: clone.Chunk, Lease: testLease, Allowed: core.AllLocations, SiteOnly: true})
			require.NoError(t, err)
			clone.Locations = uint64(locations)
			require.NoError(t, c.checkRead(lon, clone))
		}
	}
	for name, s := range c.servers {
		require.Less(t, int(s.disk.store.GetUsage().Bytes), (len(sources)+2)*frameSize, name)
	}
}
