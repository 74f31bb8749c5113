package volume

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// startIndexedCluster returns one site at cluster version 5, whose volumes beyond machineCount share the first machines.
func startIndexedCluster(t *testing.T, volumeCount, machineCount int) *testCluster {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: volumeCount, clusterVersion: core.ClusterVersion5, edit: func(cluster *config.Cluster) {
		for index := range cluster.Sites[0].Nodes {
			cluster.Sites[0].Nodes[index].Machine = fmt.Sprint("machine-", index%machineCount)
		}
	}})
	c.clients[lon].SetClusterVersion(core.ClusterVersion5)
	c.waitForGroupIndexes()
	return c
}

func (c *testCluster) waitForGroupIndexes() {
	c.waitForHeartbeats()
	for _, s := range c.servers {
		c.waitUntil("the index by group", s.disk.store.HasGroupIndex)
	}
}

// putChunk stores a chunk of the given age and group on those of its holders that are running. Their choice ignores outages.
func (c *testCluster) putChunk(layout stripe.Layout, age time.Duration, group byte) (chunk testChunk, holders []string) {
	chunk = newTestChunk(100)
	if layout.IsCoded() {
		chunk = newTestChunk(stripe.MinChunkLength)
	}
	copy(chunk.Id, append(core.GetChunkIDPrefix(time.Now().Add(-age)), 0, group))
	fragments, err := recreateFragments(chunk.Chunk, store.Stamp{}, chunk.data, layout)
	require.NoError(c.t, err)
	directory := c.clients[lon].GetDirectory()
	for index, peer := range directory.NewPlacer(directory.IsInactive).SelectHolders(chunk.GetId(), layout) {
		if s := c.servers[peer.Node.Name]; s != nil {
			require.NoError(c.t, s.disk.putCopies(fragments[layout.GetFragment(index).Index]))
		}
		holders = append(holders, peer.Node.Name)
	}
	return chunk, holders
}

// listSelected returns the chunks that a rebalancing pass on the volume would visit, in its order.
func (c *testCluster) listSelected(name string) (ids []core.ChunkID) {
	s := c.servers[name]
	c.waitUntil("all volumes answer", func() bool {
		ids = nil
		return s.rebalancer.ScanUnbalanced(c.t.Context(), func(infos []store.Info) error {
			for _, info := range infos {
				ids = append(ids, info.ID)
			}
			return nil
		}) == nil
	})
	return ids
}

func (c *testCluster) listAllSelected() (ids []core.ChunkID) {
	for name := range c.servers {
		ids = append(ids, c.listSelected(name)...)
	}
	return ids
}

func getChunkIDs(chunks ...testChunk) (ids []core.ChunkID) {
	for _, chunk := range chunks {
		ids = append(ids, core.ChunkID(chunk.GetId()))
	}
	return ids
}

func TestRestartOfAMachineVisitsOnlyWhatItMissed(t *testing.T) {
	c, layout := startIndexedCluster(t, 13, 11), stripe.ChooseLayout(11)
	var chunks, missed []testChunk
	var holders []string
	for range maintenance.MinNarrowedCount {
		var chunk testChunk
		chunk, holders = c.putChunk(layout, 60*24*time.Hour, 1)
		chunks = append(chunks, chunk)
	}
	require.Empty(t, c.listAllSelected())

	machine := slices.DeleteFunc(c.Config().ListNodes(core.SiteID(lon), config.RoleVolume), func(node config.Node) bool {
		return node.Machine != "machine-0" && node.Name != holders[0]
	})
	for _, node := range machine {
		c.stopVolume(node.Name)
	}
	for _, age := range []time.Duration{0, 24 * time.Hour} {
		chunk, _ := c.putChunk(layout, age, 1)
		missed = append(missed, chunk)
	}
	for _, node := range machine {
		c.startVolume(node.Name)
	}
	c.waitForGroupIndexes()
	require.Subset(t, getChunkIDs(missed...), c.listAllSelected())
	c.waitForLayout(layout, slices.Concat(chunks, missed)...)
	require.Empty(t, c.listAllSelected())
}

func TestOlderDiskGetsWhatItLacksAndLosesWhatWasDeleted(t *testing.T) {
	const name = "lon-volume-2"
	c := startIndexedCluster(t, 2, 2)
	var chunks []testChunk
	for range 2 * maintenance.MinNarrowedCount {
		chunk, _ := c.putChunk(stripe.Layout{}, 100*24*time.Hour, 1)
		chunks = append(chunks, chunk)
	}
	directory, backup := c.GetNode(name).DataDirectory, t.TempDir()
	c.stopVolume(name)
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	c.startVolume(name)
	laterIncarnation := c.servers[name].incarnation
	// The counts stay equal, and the differences are older than every age of narrowingAges.
	deleted, restamped := chunks[0], chunks[1]
	chunks[0], _ = c.putChunk(stripe.Layout{}, 100*24*time.Hour, 1)
	for volume := range c.servers {
		c.deleteCopies(deleted, volume)
		c.putFragment(volume, restamped, stripe.Fragment{}, store.Stamp{Generation: 3})
	}
	c.meta.setChunkStatusFunction(func(_ core.Location, stamp *pb.ChunkStamp) (pb.ChunkStatus, error) {
		if slices.Equal(stamp.GetId(), deleted.GetId()) {
			return chunkGarbage, nil
		}
		return pb.ChunkStatus_CHUNK_STATUS_NEEDED, nil
	})
	c.stopVolume(name)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))))
	c.startVolume(name)
	c.waitForGroupIndexes()
	require.NotContains(t, c.servers[name].sweeper.DescribeProgress().GetEarlierChangeCounts(), laterIncarnation)
	c.waitForLayout(stripe.Layout{}, chunks...)
	c.waitUntil("the digests are equal", func() bool {
		c.runPasses(t.Context())
		return len(c.listAllSelected()) == 0
	})
	require.Empty(t, c.listHolders(lon, deleted))
	require.EqualValues(t, 3, c.servers[name].disk.listCopies(restamped.Chunk)[0].Stamp.Generation)
}

func TestLeastProtectedStripesAreVisitedFirst(t *testing.T) {
	const first = "lon-volume-1"
	c, layout := startIndexedCluster(t, 6, 6), stripe.ChooseLayout(6)
	var chunksByLossCount [3][]testChunk
	for group := 0; group < 256 && len(chunksByLossCount[2]) < 3; group++ {
		id := core.NewChunkIDInGroup(core.PlacementGroup{0, byte(group)})
		if c.listExpectedHolders(testChunk{Chunk: &pb.Chunk{Id: id[:]}}, layout)[0] == first {
			chunk, holders := c.putChunk(layout, 0, byte(group))
			lossCount := len(slices.Concat(chunksByLossCount[:]...)) % 3
			c.deleteCopies(chunk, holders[1:][:lossCount]...)
			chunksByLossCount[lossCount] = append(chunksByLossCount[lossCount], chunk)
		}
	}
	selected := c.listSelected(first)
	require.Len(t, selected, 6)
	require.ElementsMatch(t, getChunkIDs(chunksByLossCount[2]...), selected[:3])
	require.ElementsMatch(t, getChunkIDs(chunksByLossCount[1]...), selected[3:])
	require.Len(t, c.listAllSelected(), 6, "the other holders leave them to the first")
}

func TestFragmentOnASpareWaitsWhileTheVolumeIsBusy(t *testing.T) {
	c, layout := startIndexedCluster(t, 6, 6), stripe.ChooseLayout(6)
	recent, holders := c.putChunk(layout, 0, 1)
	old, _ := c.putChunk(layout, 2*maintenance.MaxMoveDelay, 1)
	var spare *server
	for name, s := range c.servers {
		if !slices.Contains(holders, name) {
			spare = s
		}
	}
	for _, chunk := range []testChunk{recent, old} {
		c.putFragment(spare.node.Name, chunk, layout.GetFragment(1), store.Stamp{})
		c.deleteCopies(chunk, holders[1], holders[2])
	}
	spare.saveLoad.BusyTime.Record()
	plans, held := spare.rebalancer.PlanRebalancing(t.Context(), slices.Concat(spare.disk.listCopies(recent.Chunk), spare.disk.listCopies(old.Chunk)))
	spare.saveLoad.BusyTime.Record()
	plans = spare.rebalancer.OmitPostponed(plans, held)
	require.Len(t, plans, 1)
	require.Equal(t, old.GetId(), plans[0].ID[:])

	c.waitUntil("the first holder rebuilds the lost fragment", func() bool { return c.servers[holders[0]].rebalancer.RebalanceDisk(t.Context()) == nil })
	require.True(t, survivesLosses(c.listFragments(recent), 2))
	require.NotContains(t, c.listFragments(recent), holders[1])
	c.waitForLayout(layout, recent, old)
}

func TestRepairYieldsToSavesUnlessTheNextLossWouldDestroyTheChunk(t *testing.T) {
	c, layout := startIndexedCluster(t, 6, 6), stripe.ChooseLayout(6)
	for lossCount, isLimited := range map[int]bool{1: true, 2: false} {
		chunk, holders := c.putChunk(layout, 0, 1)
		c.deleteCopies(chunk, holders[1:][:lossCount]...)
		s := c.servers[holders[0]]
		plans, held := s.rebalancer.PlanRebalancing(t.Context(), s.disk.listCopies(chunk.Chunk))
		batch := s.rebalancer.NewMoveBatch(held)
		s.saveLoad.ActiveTime.Record()
		release, err := s.rebalancer.AcquireRepairTurn(t.Context(), plans[0], batch)
		require.NoError(t, err)
		require.Equal(t, !isLimited, batch.RepairBytes.TryAcquire(core.MaxChunkSize))
		release()
	}
}

func TestSweepsResumeAndCheckANeededCopyOnce(t *testing.T) {
	const name, copyCount = "lon-volume-1", maintenance.BatchSize + 10
	c := startIndexedCluster(t, 1, 1)
	var copies []chunkCopy
	for range copyCount {
		chunk := newTestChunk(10)
		content, err := newChunkCopy(chunk.Chunk, store.Stamp{}, chunk.data)
		require.NoError(t, err)
		copies = append(copies, content)
	}
	require.NoError(t, c.servers[name].disk.putCopies(copies...))
	// countChecks runs sweep while the first copy has firstStatus, and all checks beyond checkLimit fail.
	countChecks := func(sweep func() error, firstStatus pb.ChunkStatus, checkLimit int) (checkCount int) {
		c.meta.setChunkStatusFunction(func(_ core.Location, stamp *pb.ChunkStamp) (pb.ChunkStatus, error) {
			if checkCount == checkLimit {
				return 0, errors.New("injected error")
			}
			if checkCount++; core.ChunkID(stamp.GetId()) == copies[0].ID {
				return firstStatus, nil
			}
			return pb.ChunkStatus_CHUNK_STATUS_NEEDED, nil
		})
		require.Equal(t, checkLimit < copyCount, sweep() != nil)
		return checkCount
	}
	sweepUnchecked := func() error { return c.servers[name].sweeper.SweepUnchecked(t.Context()) }
	sweepDisk := func() error { return c.servers[name].sweeper.SweepDisk(t.Context()) }
	require.Equal(t, copyCount, countChecks(sweepUnchecked, pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED, copyCount))
	require.Equal(t, 1, countChecks(sweepUnchecked, pb.ChunkStatus_CHUNK_STATUS_NEEDED, copyCount))
	require.Zero(t, countChecks(sweepUnchecked, chunkGarbage, copyCount))

	// After a rollback of the namespace, a sweep of the store finds that copy undecided again.
	require.Equal(t, maintenance.BatchSize, countChecks(sweepDisk, pb.ChunkStatus_CHUNK_STATUS_PENDING, maintenance.BatchSize))
	c.stopVolume(name)
	c.startVolume(name)
	require.Equal(t, copyCount-maintenance.BatchSize, countChecks(sweepDisk, pb.ChunkStatus_CHUNK_STATUS_PENDING, copyCount))
	require.False(t, c.servers[name].sweeper.IsInventoryChecked.Load(), "another process checked the first batch")
	require.EqualValues(t, 1, c.servers[name].sweeper.DescribeProgress().GetCompletedSweepNumber())
	require.Equal(t, 1, countChecks(sweepUnchecked, chunkGarbage, copyCount))
	require.EqualValues(t, copyCount-1, c.servers[name].disk.store.GetUsage().ChunkCount)
}

func TestRelayConfirmsNoObjectThatTheBucketHasNotChecksummed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	for _, length := range []int{1000, frameSize} {
		chunk := c.saveChunk(length, core.LocationBucket)
		flipBit(t, c.bucketDirectory, chunk, 100)
		require.Error(t, c.servers["lon-volume-1"].checkObject(t.Context(), chunk.Chunk, &pb.ConfirmChunksRequest{ChecksumInBucket: true}, &core.Progress{}), length)
	}
}

func TestBucketSweepResumesAfterAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	s := c.servers["lon-volume-1"]
	for range 5 {
		c.saveChunk(100, core.LocationBucket)
	}
	var keys []s3.ObjectKey
	for key, err := range s.network.Bucket.ListChunks(t.Context(), 0, s3.ShardCount) {
		require.NoError(t, err)
		keys = append(keys, key)
	}
	s.sweeper.BucketCursor = maintenance.BucketSweepCursor{EndShard: s3.ShardCount, After: &keys[1]}
	for _, step := range []struct {
		err        error
		firstIndex int
	}{{errors.New("injected error"), 2}, {nil, 2}, {nil, 0}} {
		var checked []core.ChunkID
		c.meta.setChunkStatusFunction(func(_ core.Location, stamp *pb.ChunkStamp) (pb.ChunkStatus, error) {
			checked = append(checked, core.ChunkID(stamp.GetId()))
			return pb.ChunkStatus_CHUNK_STATUS_NEEDED, step.err
		})
		require.ErrorIs(t, s.sweeper.SweepBucket(t.Context()), step.err)
		require.Equal(t, keys[step.firstIndex].ID, checked[0])
	}
}
