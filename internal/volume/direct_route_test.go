package volume

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

func startDirectCluster(t *testing.T) *testCluster {
	c := startCodedCluster(t, 2, 6)
	c.Update(func(cluster *config.Cluster) { cluster.Bandwidth = 5e9 })
	return c
}

// saveDirectly repeats saveStripe until mtl has assembled nothing for it.
func (c *testCluster) saveDirectly(length int) testChunk {
	c.t.Helper()
	listAssemblies := func() (keys []assemblyKey) {
		for _, s := range c.servers {
			s.assemblies.mutex.Lock()
			for key := range s.assemblies.assemblyByKey {
				keys = append(keys, key)
			}
			s.assemblies.mutex.Unlock()
		}
		return keys
	}
	for deadline := time.Now().Add(time.Minute); ; {
		require.True(c.t, time.Now().Before(deadline), "every save went through an assembler")
		earlier, chunk := listAssemblies(), c.saveStripe(length)
		if !slices.ContainsFunc(listAssemblies(), func(key assemblyKey) bool { return !slices.Contains(earlier, key) }) {
			return chunk
		}
	}
}

func (c *testCluster) listOffSiteFragments(chunk testChunk) (fragments []stripe.Fragment) {
	for _, name := range c.listHolders(mtl, chunk) {
		for _, info := range c.servers[name].disk.listCopies(chunk.Chunk) {
			require.Equal(c.t, testLease, info.Stamp.Lease)
			fragments = append(fragments, info.Fragment)
		}
	}
	slices.SortFunc(fragments, func(a, b stripe.Fragment) int { return int(a.Index) - int(b.Index) })
	return slices.Compact(fragments)
}

func TestDirectRouteStoresAStripeAtTheOtherSiteDespiteASilentHolder(t *testing.T) {
	c, layout := startDirectCluster(t), stripe.ChooseLayout(6)
	chunks := []testChunk{c.saveDirectly(stripe.MinChunkLength), c.saveDirectly(codedSize), c.saveDirectly(core.MaxChunkSize)}
	c.cutLink("mtl-volume-1", emulator.Others)
	for range 6 {
		chunks = append(chunks, c.saveDirectly(codedSize))
	}
	for _, chunk := range chunks {
		require.Equal(t, core.NewLocationSet(lon, mtl), core.GetLocations(chunk.Chunk))
		require.Greater(t, len(c.listOffSiteFragments(chunk)), layout.GetRequiredCount())
		require.True(t, survivesLosses(c.listFragments(chunk), 1))
		c.requireSiteCopy(lon, chunk)
		c.requireSiteCopy(mtl, chunk)
	}
}

func TestDirectRouteIsLeftToLinksWithRoomAndChunksThatNobodyPassesOn(t *testing.T) {
	c := startDirectCluster(t)
	coordinator := c.servers["lon-volume-1"]
	save := &stripeSave{server: coordinator, header: &pb.SaveChunkRequest{}, length: core.MaxChunkSize, layout: stripe.ChooseLayout(6), location: mtl}
	isDirect := func() bool { return save.planDirectRoute() != nil }
	c.waitUntil("the direct route", isDirect)
	save.header.Push = &pb.PushOrder{Sites: uint64(core.NewLocationSet(mtl))}
	require.False(t, isDirect())
	save.header.Push = nil
	c.Update(func(cluster *config.Cluster) { cluster.Bandwidth = config.DefaultBandwidth })
	require.False(t, isDirect())
	congestionTime := &coordinator.network.GetLink(mtl, wan.Outbound).CongestionTime
	c.Update(func(cluster *config.Cluster) { cluster.Bandwidth = 10e3 })
	go func() {
		_ = coordinator.network.AcquireBandwidth(t.Context(), mtl, wan.Outbound, classRepair, core.ChunkID{}, 2*core.MaxChunkSize) // It occupies the link for minutes.
	}()
	c.waitUntil("a congested link", func() bool {
		return coordinator.network.AcquireBandwidth(t.Context(), mtl, wan.Outbound, classRepair, core.ChunkID{}, 0) == nil && congestionTime.Load() != nil
	})
	c.Update(func(cluster *config.Cluster) { cluster.Bandwidth = 5e9 })
	c.waitUntil("the direct route, once that answer has expired", isDirect)
	congestionTime.Store(new(time.Now().Add(time.Hour))) // It does not expire during the check.
	require.False(t, isDirect())
}

func TestOtherSiteRebuildsTheFragmentThatADirectSaveMissed(t *testing.T) {
	c, layout := startDirectCluster(t), stripe.ChooseLayout(6)
	chunk, coordinator := newTestChunk(codedSize), c.servers["lon-volume-1"]
	content, err := newChunkCopy(chunk.Chunk, store.Stamp{Lease: testLease}, chunk.data)
	require.NoError(t, err)
	fragments, err := encodeCopy(content, layout)
	require.NoError(t, err)
	holders := coordinator.network.NewSitePlacer(core.SiteID(mtl), coordinator.network.IsInactive).SelectHolders(chunk.GetId(), layout)
	for index, holder := range holders[1:] {
		require.NoError(t, c.servers[holder.Node.Name].disk.putCopies(fragments[index+1]))
	}
	save := &stripeSave{server: coordinator, header: &pb.SaveChunkRequest{Chunk: chunk.Chunk, Lease: uint64(testLease)}, location: mtl}
	require.NoError(t, save.scheduleRebuilds(&pb.SaveStripeRequest{MissedOffSite: map[string]uint32{holders[0].Node.Name: layout.GetFragment(0).Pack()}}))
	c.waitUntil("the rebuilt fragment", func() bool { return len(c.listOffSiteFragments(chunk)) == layout.GetWidth() })
}

func TestBothSitesRefuseWrongParityWithAMatchingTable(t *testing.T) {
	c, layout, chunk := startDirectCluster(t), stripe.ChooseLayout(6), newTestChunk(codedSize)
	table, changed := core.ComputeChecksumTable(chunk.data), slices.Clone(chunk.data)
	changed[5] ^= 1
	fragments, err := layout.Encode(chunk.Chunk, core.Blocks{Table: table, Data: changed})
	require.NoError(t, err)
	parity := layout.GetFragment(layout.GetWidth() - 1)
	blocks := fragments[parity.Index]
	require.NoError(t, parity.Verify(chunk.Chunk, blocks, 0, len(blocks.Data)))
	pool := fragmentstream.NewPool(c.NewEndpoint("lon-mount"), c.GetNode("lon-volume-1"))
	defer pool.Close()
	for _, offSiteHolder := range []string{"", "mtl-volume-1"} {
		coretest.RequireKind(t, core.KindCorrupt, sendFragment(t.Context(), pool, &pb.FragmentHeader{
			Chunk: volumeclient.DescribeChunk(chunk.Chunk, 0), Lease: uint64(testLease), Fragment: parity.Pack(), Table: blocks.Table,
			Fingerprints: layout.ComputeFingerprints(chunk.data), OffSiteHolder: offSiteHolder, SkipsStore: offSiteHolder != "",
		}, blocks.Data))
	}
	require.Empty(t, slices.Concat(c.listHolders(lon, chunk), c.listHolders(mtl, chunk)))
}
