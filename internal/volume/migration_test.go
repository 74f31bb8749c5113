package volume

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

func startVersion4Cluster(t *testing.T, volumeCount int) *testCluster {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: volumeCount, clusterVersion: core.ClusterVersion4, initialVersion: core.ClusterVersion4})
	c.clients[lon].SetClusterVersion(core.ClusterVersion4)
	for _, s := range c.servers {
		c.waitUntil("the cluster version", s.disk.store.AcceptsFragments)
	}
	return c
}

func (c *testCluster) raiseToVersion5() {
	c.setSiteState(&pb.SiteState{ClusterVersion: core.ClusterVersion5})
	c.clients[lon].SetClusterVersion(core.ClusterVersion5)
}

func TestChunksOfVersion4StayReadableAndMigrateOnlyInTheConversionPass(t *testing.T) {
	c, layout := startVersion4Cluster(t, 7), stripe.ChooseLayout(7)
	stripes := c.saveWithLayout(layout, 4)
	copies := []testChunk{c.saveChunk(frameSize), c.saveChunk(frameSize), c.saveChunk(frameSize)}
	c.waitForLayout(stripe.Layout{}, copies...)
	listAll := func() (all []map[string][]stripe.Fragment) {
		for _, chunk := range stripes {
			all = append(all, c.listFragments(chunk))
		}
		return all
	}
	before := listAll()
	c.raiseToVersion5()
	require.False(t, c.hasLayout(layout, stripes...))
	for _, chunk := range slices.Concat(stripes, copies) {
		require.NoError(t, c.checkRead(lon, chunk))
		require.True(t, c.isConfirmed(chunk))
	}
	for _, s := range c.servers {
		require.NoError(t, s.rebalancer.RebalanceDisk(t.Context()))
	}
	require.Equal(t, before, listAll())

	c.waitUntil("the chunks have migrated", func() bool {
		for _, s := range c.servers {
			_ = s.rebalancer.ConvertDisk(t.Context())
			require.False(t, slices.ContainsFunc(listAll(), func(fragments map[string][]stripe.Fragment) bool { return !survivesLosses(fragments, 2) }))
		}
		return c.hasLayout(layout, stripes...) && c.hasLayout(stripe.Layout{}, copies...)
	})
}

func TestUnmigratedChunkIsRepairedByRebalancing(t *testing.T) {
	c, layout := startVersion4Cluster(t, 7), stripe.ChooseLayout(7)
	chunk := c.saveWithLayout(layout, 1)[0]
	c.raiseToVersion5()
	c.deleteCopies(chunk, c.listHolders(lon, chunk)[0])
	c.sweepUntil("the stripe is complete", func() bool { return survivesLosses(c.listFragments(chunk), 2) })
	c.waitForLayout(layout, chunk)
}

func TestMigrationLeavesRecordsThatClonesShare(t *testing.T) {
	c := startVersion4Cluster(t, 4)
	var sources []testChunk
	for range 8 {
		sources = append(sources, c.saveChunk(frameSize))
	}
	c.waitForLayout(stripe.Layout{}, sources...)
	holdersBySource := map[int][]string{}
	for index, source := range sources {
		clone, holders := newTestChunk(frameSize), c.listHolders(lon, source)
		for clone.Checksum = source.GetChecksum(); !slices.Equal(c.listExpectedHolders(clone, stripe.Layout{}), holders); {
			clone.Id = core.NewChunk(0, nil).GetId()
		}
		for _, name := range holders {
			require.NoError(t, c.servers[name].disk.store.Link(core.ChunkID(source.GetId()), newInfo(clone.Chunk, store.Stamp{Lease: testLease}, stripe.Fragment{})))
		}
		holdersBySource[index] = holders
	}
	c.raiseToVersion5()
	c.waitForGroupsAndFullVolumes(0)
	c.runPasses(t.Context())
	for index, source := range sources {
		require.ElementsMatch(t, holdersBySource[index], c.listHolders(lon, source))
		require.NoError(t, c.checkRead(lon, source))
	}
}

// waitForGroupsAndFullVolumes returns once every volume's heartbeats show that all use groups, and that fullCount are full.
func (c *testCluster) waitForGroupsAndFullVolumes(fullCount int) {
	c.waitUntil("the heartbeats are current", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(c.servers)), func(s *server) bool {
			lacksGroups := func(peer *peers.Peer) bool { return !peer.GetStatus().GetUsesPlacementGroups() }
			return len(s.network.ListNames(lacksGroups)) > 0 || len(s.network.ListNames(holding.IsFull)) != fullCount
		})
	})
}

func TestMigrationStoresNothingWhileTooFewVolumesHaveSpace(t *testing.T) {
	c, layout := startVersion4Cluster(t, 7), stripe.ChooseLayout(7)
	chunks := c.saveWithLayout(layout, 4)
	for _, name := range []string{"lon-volume-1", "lon-volume-2"} {
		c.servers[name].disk.pendingBytes.Add(1 << 60)
	}
	c.raiseToVersion5()
	c.waitForGroupsAndFullVolumes(2)
	c.runPasses(t.Context())
	for _, chunk := range chunks {
		require.Len(t, slices.Concat(slices.Collect(maps.Values(c.listFragments(chunk)))...), layout.GetWidth())
	}
}
