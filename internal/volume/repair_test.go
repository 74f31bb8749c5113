package volume

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (c *testCluster) waitForIntactCopy(name string, chunk testChunk) {
	c.t.Helper()
	c.waitUntil(name+" has an intact copy", func() bool {
		_, err := c.servers[name].disk.store.Read(store.Key{ID: core.ChunkID(chunk.GetId())}, 0, len(chunk.data))
		return err == nil
	})
}

func TestReadFailsOverFromFlippedBitsAndRepairsThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 2})
	chunk := c.saveChunk(1<<20, mtl)
	for _, name := range c.listHolders(lon, chunk) {
		flipBit(t, c.GetNode(name).DataDirectory, chunk, 700_000)
	}
	require.NoError(t, c.checkRead(lon, chunk))
	for _, name := range c.rankVolumes(lon, chunk) {
		c.waitForIntactCopy(name, chunk)
	}
}

func TestScrubRepairsTwoCorruptCopiesFromEachOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk := c.saveChunk(frameSize)
	for index, name := range c.listHolders(lon, chunk) {
		flipBit(t, c.GetNode(name).DataDirectory, chunk, index*core.BlockSize)
	}
	for name, s := range c.servers {
		require.NoError(t, s.repairer.ScrubDisk(t.Context()))
		c.waitForIntactCopy(name, chunk)
	}
}

func TestScrubRepairsABlockThatBothCopiesLostFromAnotherSite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 2})
	chunk := c.saveChunk(frameSize, mtl)
	holders := c.listHolders(lon, chunk)
	for _, name := range holders {
		flipBit(t, c.GetNode(name).DataDirectory, chunk, 0)
	}
	for _, name := range holders {
		require.NoError(t, c.servers[name].repairer.ScrubDisk(t.Context()))
		c.waitForIntactCopy(name, chunk)
	}
}

func TestVerifyRepairsTheSecondLocalCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk := c.saveChunk(frameSize)
	secondName := c.rankVolumes(lon, chunk)[1]
	flipBit(t, c.GetNode(secondName).DataDirectory, chunk, 0)
	intact, damaged, err := c.clients[lon].VerifyCopies(t.Context(), []*pb.Chunk{chunk.Chunk}, 0)
	require.NoError(t, err)
	require.Equal(t, []core.LocationSet{core.NewLocationSet(lon)}, intact)
	require.Equal(t, intact, damaged)
	c.waitForIntactCopy(secondName, chunk)
}

func TestVerifyFindsACopyThatMovesToAVolumeThatHasAnswered(t *testing.T) {
	c := startIndexedCluster(t, 2, 2)
	moving, holders := c.putChunk(stripe.Layout{}, 0, 1)
	resident, _ := c.putChunk(stripe.Layout{}, 0, 1)
	moving.Locations, resident.Locations = uint64(core.NewLocationSet(lon)), uint64(core.NewLocationSet(lon))
	c.deleteCopies(moving, holders[0])
	// The first holder asks the namespace about its copies after it has listed them, and before the second holder is asked.
	c.servers[holders[0]].sweeper.IsInventoryChecked.Store(false)
	var hasMoved atomic.Bool
	c.meta.setChunkStatusFunction(func(core.Location, *pb.ChunkStamp) (pb.ChunkStatus, error) {
		if hasMoved.CompareAndSwap(false, true) {
			c.putFragment(holders[0], moving, stripe.Fragment{}, store.Stamp{})
			c.deleteCopies(moving, holders[1])
		}
		return pb.ChunkStatus_CHUNK_STATUS_NEEDED, nil
	})
	intact, err := c.clients[lon].Verify(t.Context(), []*pb.Chunk{moving.Chunk, resident.Chunk})
	require.NoError(t, err)
	require.True(t, hasMoved.Load())
	require.Equal(t, []core.LocationSet{core.NewLocationSet(lon), core.NewLocationSet(lon)}, intact)
}

func TestMissingSegmentIsRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	const name = "lon-volume-1"
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk, deleted, directory := c.saveChunk(frameSize), c.saveChunk(frameSize), c.GetNode(name).DataDirectory
	for path := range findPattern(t, directory, chunk.data[:32]) {
		require.NoError(t, os.Remove(path))
	}
	// Neither a deletion nor a save may create a file that hides the loss.
	require.NoError(t, c.newAdministrator(lon).DeleteFromVolume(t.Context(), name, []*pb.ChunkDeletion{{Id: deleted.GetId()}}))
	later := c.saveChunk(frameSize)
	c.stopVolume(name)
	c.startVolume(name)
	c.waitForIntactCopy(name, chunk)
	c.waitForIntactCopy(name, later)
}

func TestRepairLeavesSpaceForSaves(t *testing.T) {
	t.Parallel()
	const capacity = 100 * stripe.MinChunkLength
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 6, clusterVersion: core.ClusterVersion5, edit: func(cluster *config.Cluster) {
		for index := range cluster.Sites[0].Nodes {
			cluster.Sites[0].Nodes[index].Capacity = capacity
		}
	}})
	c.clients[lon].SetClusterVersion(core.ClusterVersion5)
	c.waitForGroupIndexes()
	layout := stripe.ChooseLayout(6)
	chunk, holders := c.putChunk(layout, 0, 1)
	c.deleteCopies(chunk, holders[1])
	for _, s := range c.servers {
		s.disk.pendingBytes.Add(s.disk.getSpace().available - capacity/maintenance.SaveReserveDivisor)
	}
	rebalance := func() error {
		for _, peer := range c.servers[holders[0]].network.List(1) {
			c.waitUntil("a heartbeat with the free space", func() bool { return peer.GetStatus().GetAvailableBytes() <= capacity/maintenance.SaveReserveDivisor })
		}
		return c.servers[holders[0]].rebalancer.RebalanceDisk(t.Context())
	}
	coretest.RequireKind(t, core.KindNoSpace, rebalance())
	require.Len(t, c.listHolders(lon, chunk), layout.GetWidth()-1)

	c.deleteCopies(chunk, holders[2])
	require.NoError(t, rebalance(), "one more loss would destroy the chunk")
	require.Len(t, c.listHolders(lon, chunk), layout.GetWidth())
}

func TestCorruptCopiesAreNeitherServedNorVerified(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	chunk := c.saveChunk(1<<20, core.LocationBucket)
	verifyChunk := func() core.LocationSet {
		verified, err := c.clients[lon].Verify(t.Context(), []*pb.Chunk{chunk.Chunk})
		require.NoError(t, err)
		return verified[0]
	}
	require.EqualValues(t, chunk.GetLocations(), verifyChunk())
	flipBit(t, c.bucketDirectory, chunk, 700_000)
	require.Equal(t, core.NewLocationSet(lon), verifyChunk())
	flipBit(t, c.GetNode("lon-volume-1").DataDirectory, chunk, 700_000)
	require.Zero(t, verifyChunk())
	coretest.RequireKind(t, core.KindCorrupt, c.checkRead(lon, chunk))
	require.EqualValues(t, 1, c.servers["lon-volume-1"].getStatus(false).GetDamagedChunkCount())
}

func TestReadRestoresAChunkThatTheSiteLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	chunk := c.saveChunk(frameSize, mtl)
	c.wipeVolume("lon-volume-1")
	require.NoError(t, c.checkRead(lon, chunk))
	c.waitForIntactCopy("lon-volume-1", chunk)
}

func TestVolumeWithAnEmptyDiskIsRefilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk, survivor := c.saveChunk(frameSize), c.servers["lon-volume-1"]
	c.Start(func(ctx context.Context) error {
		survivor.rebalancer.RunRebalances(ctx)
		return nil
	})
	c.waitUntil("the first pass", func() bool { return survivor.rebalancer.LastRebalance.Load() != nil })
	c.wipeVolume("lon-volume-2")
	c.waitForIntactCopy("lon-volume-2", chunk)
}

func TestRepairAsksTheNamespaceOnlyAboutMissingCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	lost, garbage := c.saveChunk(1000), c.saveChunk(1000)
	c.wipeVolume("lon-volume-2")
	c.waitUntil("a chunk is saved on both volumes", func() bool { return len(c.listHolders(lon, c.saveChunk(1000))) == 2 })
	intact := c.saveChunk(1000)
	c.meta.setChunkStatusFunction(func(_ core.Location, stamp *pb.ChunkStamp) (pb.ChunkStatus, error) {
		assert.NotEqual(t, intact.GetId(), stamp.GetId())
		if slices.Equal(stamp.GetId(), garbage.GetId()) {
			return pb.ChunkStatus_CHUNK_STATUS_GARBAGE, nil
		}
		return pb.ChunkStatus_CHUNK_STATUS_PENDING, nil
	})
	c.waitUntil("a complete pass", func() bool { return c.servers["lon-volume-1"].rebalancer.RebalanceDisk(t.Context()) == nil })
	require.Len(t, c.listHolders(lon, lost), 2)
	require.Empty(t, c.listHolders(lon, garbage))
}

func TestCopiesFollowAddedDrainedAndRemovedVolumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 3})
	var chunks []testChunk
	for range 40 {
		chunks = append(chunks, c.saveChunk(1000))
	}
	applyStates := func(stateByNode map[string]pb.NodeState) {
		c.setNodeStates(stateByNode)
		c.clients[lon].SetNodeStates(stateByNode)
		c.sweepUntil("each chunk is on exactly its first two volumes", func() bool {
			return !slices.ContainsFunc(chunks, func(chunk testChunk) bool {
				return !slices.Equal(c.listHolders(lon, chunk), c.rankVolumes(lon, chunk)[:2])
			})
		})
	}
	c.Update(func(cluster *config.Cluster) {
		cluster.Sites[0].Nodes = append(cluster.Sites[0].Nodes, c.NewNode(core.SiteID(lon), config.RoleVolume, "lon-volume-4"))
	})
	c.startVolume("lon-volume-4")
	for _, chunk := range chunks {
		require.NoError(t, c.checkRead(lon, chunk), "before rebalancing")
	}
	applyStates(nil)
	applyStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_DRAINING})
	require.Zero(t, c.servers["lon-volume-1"].getStatus(false).GetChunkCount())
	c.stopVolume("lon-volume-2")
	applyStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_REMOVED, "lon-volume-2": pb.NodeState_NODE_STATE_REMOVED})
}

func TestRebalancingSkipsACopyThatArrivedAfterTheBatchQuery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk, sender := c.saveChunk(frameSize), c.servers["lon-volume-1"]
	info := sender.disk.listCopies(chunk.Chunk)[0]
	receiver := slices.DeleteFunc(sender.network.List(sender.node.Site), sender.network.IsSelf)[0]
	flipBit(t, sender.node.DataDirectory, chunk, 0) // Any attempt to send this copy fails.
	require.NoError(t, sender.rebalancer.EnsureCopy(t.Context(), receiver, maintenance.Plan{Info: info}, sender.rebalancer.NewMoveBatch(nil)))
}

func TestRebalancingThatSkipsABrieflySilentVolumeIsIncomplete(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	c.saveChunk(frameSize)
	sender := c.servers["lon-volume-1"]
	receiver := slices.DeleteFunc(sender.network.List(sender.node.Site), sender.network.IsSelf)[0]
	c.stopVolume("lon-volume-2")
	c.waitUntil("lon-volume-2 is silent", receiver.IsSilent)
	if err := sender.rebalancer.RebalanceDisk(t.Context()); err == nil {
		require.True(t, receiver.IsDown(), "only the return of a volume that was down starts another pass")
	}
}

func TestVolumesThatRelyOnEachOtherKeepACopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2})
	chunk, first, second := c.saveChunk(1000), c.servers["lon-volume-1"], c.servers["lon-volume-2"]
	info := first.disk.listCopies(chunk.Chunk)[0]
	second.rebalancer.SurplusCopies.Store(info.GetKey(), nil) // second has been confirmed by first, and is about to delete.
	require.Error(t, first.rebalancer.DeleteIfSurplus(t.Context(), maintenance.NewPlan(first.network.NewPlacer(first.network.IsSelf), info, info.Fragment.Layout)))
	require.Contains(t, c.listHolders(lon, chunk), first.node.Name)
}
