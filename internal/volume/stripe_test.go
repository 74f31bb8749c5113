package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// codedSize is divisible by no fragment count, so blocks span fragments.
const codedSize = 1_000_003

func startCodedCluster(t *testing.T, siteCount, volumeCount int) *testCluster {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: siteCount, volumeCount: volumeCount, clusterVersion: core.ClusterVersion5})
	c.clients[lon].SetClusterVersion(core.ClusterVersion5)
	for _, s := range c.servers {
		c.waitUntil("the cluster version", s.acceptsFragmentStreams)
	}
	return c
}

func (c *testCluster) setErasureCoding(isEnabled bool) {
	c.Update(func(cluster *config.Cluster) { cluster.ErasureCoding = &isEnabled })
}

// listFragments returns the intact copies of chunk on the running volumes of lon.
func (c *testCluster) listFragments(chunk testChunk) map[string][]stripe.Fragment {
	fragmentsByName := map[string][]stripe.Fragment{}
	for name, s := range c.servers {
		for _, info := range s.disk.listCopies(chunk.Chunk) {
			if _, err := s.disk.store.Read(info.GetKey(), 0, info.GetDataLength()); err == nil && s.location == lon {
				fragmentsByName[name] = append(fragmentsByName[name], info.Fragment)
			}
		}
	}
	return fragmentsByName
}

// listExpectedHolders returns the running, active volumes of lon that should hold chunk, by index.
func (c *testCluster) listExpectedHolders(chunk testChunk, layout stripe.Layout) (names []string) {
	directory := c.clients[lon].GetDirectory()
	directory.SetNodeStates(c.meta.state.GetNodeStates())
	placer := directory.NewPlacer(func(peer *peers.Peer) bool { return directory.IsInactive(peer) || c.servers[peer.Node.Name] == nil })
	for _, peer := range placer.SelectHolders(chunk.GetId(), layout) {
		names = append(names, peer.Node.Name)
	}
	return names
}

// hasLayout reports whether each of chunks has exactly the copies of layout, on their expected holders.
func (c *testCluster) hasLayout(layout stripe.Layout, chunks ...testChunk) bool {
	return !slices.ContainsFunc(chunks, func(chunk testChunk) bool {
		expected := map[string][]stripe.Fragment{}
		for index, name := range c.listExpectedHolders(chunk, layout) {
			expected[name] = []stripe.Fragment{layout.GetFragment(index)}
		}
		return !maps.EqualFunc(expected, c.listFragments(chunk), slices.Equal)
	})
}

// runPasses runs the rebalancing and the conversion of all volumes at once.
func (c *testCluster) runPasses(ctx context.Context) {
	var passes sync.WaitGroup
	for _, s := range c.servers {
		passes.Go(func() { _ = s.rebalancer.RebalanceDisk(ctx) })
		passes.Go(func() { _ = s.rebalancer.ConvertDisk(ctx) })
	}
	passes.Wait()
}

func (c *testCluster) waitForLayout(layout stripe.Layout, chunks ...testChunk) {
	c.t.Helper()
	c.waitUntil("the layout is "+layout.String(), func() bool {
		c.runPasses(c.t.Context())
		return c.hasLayout(layout, chunks...)
	})
}

func (c *testCluster) saveWithLayout(layout stripe.Layout, count int, offSite ...core.Location) (chunks []testChunk) {
	for range count {
		chunks = append(chunks, c.saveChunk(codedSize, offSite...))
	}
	for _, s := range c.servers {
		require.NoError(c.t, s.stragglerMemory.Acquire(c.t.Context(), stragglerMemoryLimit))
		s.stragglerMemory.Release(stragglerMemoryLimit)
	}
	c.waitForLayout(layout, chunks...)
	return chunks
}

func (c *testCluster) deleteCopies(chunk testChunk, names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.servers[name].deleteFromStore([]*pb.ChunkDeletion{{Id: chunk.GetId()}}))
	}
}

func (c *testCluster) putFragment(name string, chunk testChunk, fragment stripe.Fragment, stamp store.Stamp) {
	fragments, err := recreateFragments(chunk.Chunk, stamp, chunk.data, fragment.Layout)
	require.NoError(c.t, err)
	require.NoError(c.t, c.servers[name].disk.putCopies(fragments[fragment.Index]))
}

func (c *testCluster) isConfirmed(chunk testChunk) bool {
	confirmed, err := c.clients[lon].Confirm(c.t.Context(), []*pb.Chunk{chunk.Chunk})
	require.NoError(c.t, err)
	return confirmed[0].Contains(lon)
}

// survivesLosses reports whether the fragments restore their chunk without any lossCount volumes.
func survivesLosses(fragmentsByName map[string][]stripe.Fragment, lossCount int) bool {
	for name := range fragmentsByName {
		remaining := maps.Clone(fragmentsByName)
		delete(remaining, name)
		if lossCount > 0 && !survivesLosses(remaining, lossCount-1) {
			return false
		}
	}
	return stripe.CanRestore(slices.Concat(slices.Collect(maps.Values(fragmentsByName))...))
}

func TestStripeServesEveryRangeWithTwoFragmentsMissing(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	for first := range layout.GetWidth() {
		for second := range first {
			chunk := c.saveWithLayout(layout, 1)[0]
			holders := c.listExpectedHolders(chunk, layout)
			c.deleteCopies(chunk, holders[first], holders[second])
			require.True(t, c.isConfirmed(chunk))
			for offset := 0; offset < codedSize-100_000; offset += 150_000 {
				data, err := c.clients[lon].Read(t.Context(), chunk.Chunk, core.AllLocations, offset, 100_000)
				require.NoError(t, err)
				require.Equal(t, chunk.data[offset:][:100_000], data)
			}
			require.NoError(t, c.checkRead(lon, chunk))
		}
	}
	lost := c.saveWithLayout(layout, 1)[0]
	c.deleteCopies(lost, c.listExpectedHolders(lost, layout)[:3]...)
	require.False(t, c.isConfirmed(lost))
	coretest.RequireKind(t, core.KindChunkMissing, c.checkRead(lon, lost))
}

func TestTileReadNeedsOnlyTheHolderOfItsFragment(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 7), stripe.ChooseLayout(7)
	chunk := c.saveChunk(core.MaxChunkSize)
	c.waitForLayout(layout, chunk)
	holder := c.listExpectedHolders(chunk, layout)[2]
	endpoint := c.NewEndpoint("lon-mount")
	client := volumeclient.New(endpoint, core.SiteID(lon))
	client.SetClusterVersion(core.ClusterVersion5)
	c.deleteCopies(chunk, slices.DeleteFunc(c.listHolders(lon, chunk), func(name string) bool { return name == holder })...)
	for offset := 2 << 20; offset < 3<<20; offset += core.BlockSize {
		data, err := client.Read(t.Context(), chunk.Chunk, core.AllLocations, offset, core.BlockSize)
		require.NoError(t, err)
		require.Equal(t, chunk.data[offset:][:core.BlockSize], data)
	}
	for name, s := range c.servers {
		require.Zero(t, s.disk.cache.GetSize(), "%s has fetched a block", name)
	}
}

func TestCorruptFragmentsAreNeverServedAndAreRepaired(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	for _, findCorruption := range []func(testChunk) error{
		func(chunk testChunk) error {
			_, err := c.clients[lon].Verify(t.Context(), []*pb.Chunk{chunk.Chunk})
			return err
		},
		func(testChunk) (err error) {
			for _, s := range c.servers {
				err = errors.Join(err, s.repairer.ScrubDisk(t.Context()))
			}
			return err
		},
	} {
		chunk := c.saveWithLayout(layout, 1)[0]
		fragments, err := layout.Encode(chunk.Chunk, core.Blocks{Data: chunk.data})
		require.NoError(t, err)
		for index, name := range c.listExpectedHolders(chunk, layout) { // Every fragment, and two in each of two rows.
			flipBit(t, c.GetNode(name).DataDirectory, testChunk{data: fragments[index].Data}, index/2*2*core.BlockSize)
		}
		require.NoError(t, c.checkRead(lon, chunk))
		require.NoError(t, findCorruption(chunk))
		c.waitUntil("every fragment is intact", func() bool { return c.hasLayout(layout, chunk) })
	}
}

func TestFragmentsOfOtherStripesNeverEnterAReconstruction(t *testing.T) {
	c, layout, otherLayout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6), stripe.ChooseLayout(7)
	for _, staleCount := range []int{2, 3} {
		chunk, otherContent := c.saveWithLayout(layout, 1)[0], newTestChunk(codedSize)
		otherContent.Id = chunk.GetId()
		for index, name := range c.listExpectedHolders(chunk, layout)[:staleCount] {
			c.deleteCopies(chunk, name)
			c.putFragment(name, otherContent, layout.GetFragment(index), store.Stamp{})
			c.putFragment(name, chunk, otherLayout.GetFragment(index+3), store.Stamp{})
		}
		require.Equal(t, staleCount == 2, c.isConfirmed(chunk))
		if err := c.checkRead(lon, chunk); staleCount == 2 {
			require.NoError(t, err)
		} else {
			coretest.RequireKind(t, core.KindChunkMissing, err)
		}
	}
}

func TestFragmentsOfADroppedGenerationDoNotReplaceNewerCopies(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1)[0]
	for _, name := range c.listExpectedHolders(chunk, stripe.Layout{}) {
		c.putFragment(name, chunk, stripe.Fragment{}, store.Stamp{Generation: 2})
	}
	c.waitForLayout(layout, chunk)
	for _, s := range c.servers {
		require.NoError(t, s.deleteFromStore([]*pb.ChunkDeletion{{Id: chunk.GetId(), BelowGeneration: 2}}))
	}
	require.True(t, c.hasLayout(layout, chunk))
}

func TestStripeIsRestoredFromAnotherSiteOnlyIfItIsListed(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1, mtl)[0]
	c.waitUntil("mtl has the stripe", func() bool {
		c.runPasses(t.Context())
		return len(c.listHolders(mtl, chunk)) >= layout.GetWidth()
	})
	c.deleteCopies(chunk, slices.Concat(c.listHolders(lon, chunk)[:4], c.listHolders(mtl, chunk)[:2])...)
	c.runPasses(t.Context())
	require.Zero(t, c.getReceivedBytes(lon, mtl))
	require.NoError(t, c.checkRead(lon, chunk))
	c.waitForLayout(layout, chunk)
}

// runAtVersions4And5 runs test on a site of volumeCount volumes, without and with placement groups and fragment streams.
func runAtVersions4And5(t *testing.T, volumeCount int, test func(*testing.T, *testCluster, stripe.Layout)) {
	t.Parallel()
	t.Run("4", func(t *testing.T) { test(t, startVersion4Cluster(t, volumeCount), stripe.ChooseLayout(volumeCount)) })
	t.Run("5", func(t *testing.T) { test(t, startCodedCluster(t, 1, volumeCount), stripe.ChooseLayout(volumeCount)) })
}

func TestCodedSiteWorksWhileTwoMachinesAreSilent(t *testing.T) {
	runAtVersions4And5(t, 6, testCodedSiteWorksWhileTwoMachinesAreSilent)
}

func testCodedSiteWorksWhileTwoMachinesAreSilent(t *testing.T, c *testCluster, layout stripe.Layout) {
	chunks := c.saveWithLayout(layout, 6)
	for _, name := range []string{"lon-volume-1", "lon-volume-2"} {
		c.cutLink(name, emulator.Others)
		chunks = append(chunks, c.saveChunk(codedSize), c.saveChunk(codedSize), c.saveChunk(codedSize))
		for _, chunk := range chunks {
			require.NoError(t, c.checkRead(lon, chunk))
			require.True(t, c.isConfirmed(chunk))
			require.True(t, survivesLosses(c.listFragments(chunk), 1))
		}
	}
	c.healLinks()
	c.waitForLayout(layout, chunks...)
}

func TestLostMachineIsRebuiltWithoutNarrowingOrOtherMoves(t *testing.T) {
	runAtVersions4And5(t, 7, testLostMachineIsRebuiltWithoutNarrowingOrOtherMoves)
}

func testLostMachineIsRebuiltWithoutNarrowingOrOtherMoves(t *testing.T, c *testCluster, layout stripe.Layout) {
	chunks := c.saveWithLayout(layout, 8)
	c.wipeVolume("lon-volume-2")
	c.waitForLayout(layout, chunks...)
	c.Update(func(cluster *config.Cluster) { cluster.RepairDelay = config.Duration(time.Second) })
	c.stopVolume("lon-volume-1")
	var before []map[string][]stripe.Fragment
	for _, chunk := range chunks {
		before = append(before, c.listFragments(chunk))
	}
	c.waitForLayout(layout, chunks...)
	for index, chunk := range chunks {
		require.Subset(t, c.listFragments(chunk), before[index])
	}
}

func TestInterruptedConversionsNeverLowerRedundancy(t *testing.T) {
	c, random := startCodedCluster(t, 1, 7), rand.New(rand.NewPCG(1, 2))
	c.setErasureCoding(false)
	chunks := c.saveWithLayout(stripe.Layout{}, 6)
	// The passes are canceled after ever longer times, and a volume restarts in each of the first rounds.
	convertTo := func(layout stripe.Layout, lossCount int) {
		for round := 1; !c.hasLayout(layout, chunks...); round++ {
			require.Less(t, round, 100, "conversion to %v", layout)
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(round*round)*5*time.Millisecond)
			c.runPasses(ctx)
			cancel()
			if name := fmt.Sprint("lon-volume-", 3+random.IntN(5)); round <= 2 {
				c.stopVolume(name)
				c.startVolume(name)
				c.waitForHeartbeats()
			}
			for _, chunk := range chunks {
				require.True(t, survivesLosses(c.listFragments(chunk), lossCount), "conversion to %v: %v", layout, c.listFragments(chunk))
			}
		}
	}
	c.setErasureCoding(true)
	convertTo(stripe.ChooseLayout(7), 1)
	c.setNodeStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_DRAINING})
	convertTo(stripe.ChooseLayout(7), 2)
	c.setNodeStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_REMOVED})
	convertTo(stripe.ChooseLayout(6), 2)
	c.stopVolume("lon-volume-2")
	c.setNodeStates(map[string]pb.NodeState{"lon-volume-1": pb.NodeState_NODE_STATE_REMOVED, "lon-volume-2": pb.NodeState_NODE_STATE_REMOVED})
	convertTo(stripe.Layout{}, 1)
	for _, chunk := range chunks {
		require.NoError(t, c.checkRead(lon, chunk))
	}
}

func TestConversionKeepsWholeCopiesWhileAFragmentIsCorrupt(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1)[0]
	holders := c.listExpectedHolders(chunk, layout)
	flipBit(t, c.GetNode(holders[0]).DataDirectory, chunk, 0)
	c.putFragment(holders[1], chunk, stripe.Fragment{}, store.Stamp{Lease: testLease})
	s := c.servers[holders[1]]
	require.Error(t, s.rebalancer.DeleteIfSurplus(t.Context(), maintenance.NewPlan(s.network.NewPlacer(s.network.IsUnavailable), s.disk.listCopies(chunk.Chunk)[0], layout)))
	require.Contains(t, c.listFragments(chunk)[holders[1]], stripe.Fragment{})
}

func TestCodingStartsAtClusterVersion3AndSkipsSmallChunks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 6, clusterVersion: core.ClusterVersion2})
	chunk := c.saveWithLayout(stripe.Layout{}, 1)[0]
	c.setSiteState(&pb.SiteState{ClusterVersion: core.ClusterVersion3})
	c.waitForLayout(stripe.ChooseLayout(6), chunk)
	require.NoError(t, c.checkRead(lon, chunk), "by a client that knows no stripes")
	c.waitForLayout(stripe.Layout{}, c.saveChunk(stripe.MinChunkLength-1))
}

func TestFragmentsAreCollectedAndDiscarded(t *testing.T) {
	c := startCodedCluster(t, 1, 6)
	chunks := c.saveWithLayout(stripe.ChooseLayout(6), 2)
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED)
	c.waitUntil("the first chunk is discarded", func() bool {
		return c.clients[lon].Discard(t.Context(), testLease, []*pb.Chunk{chunks[0].Chunk}) == nil && len(c.listFragments(chunks[0])) == 0
	})
	c.meta.refusesDeletion.Store(true)
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_GARBAGE)
	c.sweepUntil("a refused sweep keeps the stripe", func() bool { return c.hasLayout(stripe.ChooseLayout(6), chunks[1]) })
	c.meta.refusesDeletion.Store(false)
	c.sweepUntil("the second chunk is collected", func() bool { return len(c.listFragments(chunks[1])) == 0 })
	for _, s := range c.servers {
		require.Zero(t, s.disk.store.GetUsage())
	}
}

func TestDrainKeepsAFragmentThatNothingCanRebuild(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1)[0]
	holders := c.listExpectedHolders(chunk, layout)
	c.deleteCopies(chunk, holders[1:]...)
	c.setNodeStates(map[string]pb.NodeState{holders[0]: pb.NodeState_NODE_STATE_DRAINING})
	c.sweepUntil("the volume is empty", func() bool { return c.servers[holders[0]].getStatus(false).GetChunkCount() == 0 })
	require.NotEmpty(t, c.listFragments(chunk))
}
