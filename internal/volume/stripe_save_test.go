package volume

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// trySaveStripe saves a new chunk from lon as a mount does. isStripe is false if it was saved whole.
func (c *testCluster) trySaveStripe(length int) (chunk testChunk, isStripe bool) {
	c.t.Helper()
	chunk, isStripe = newTestChunk(length), true
	locations, err := c.clients[lon].Save(c.t.Context(), volumeclient.SaveRequest{
		Chunk: chunk.Chunk, Data: chunk.data, Lease: testLease, Allowed: core.AllLocations, MayReplaceID: true,
		OnAbandonedCopies: func(abandoned core.LocationSet) { chunk.AbandonedLocations, isStripe = uint64(abandoned), false },
	})
	require.NoError(c.t, err)
	chunk.Locations = uint64(locations)
	return chunk, isStripe
}

// saveStripe repeats trySaveStripe until it uses a stripe, since a busy machine can make any volume look silent.
func (c *testCluster) saveStripe(length int) (chunk testChunk) {
	c.t.Helper()
	for deadline, isStripe := time.Now().Add(time.Minute), false; !isStripe; {
		require.True(c.t, time.Now().Before(deadline), "every save was repeated as a whole chunk")
		chunk, isStripe = c.trySaveStripe(length)
	}
	return chunk
}

// requireSiteCopy reads chunk at site, from that site alone.
func (c *testCluster) requireSiteCopy(site core.Location, chunk testChunk) {
	c.t.Helper()
	receivedBytes := c.getReceivedBytes(lon, mtl) + c.getReceivedBytes(mtl, lon)
	require.NoError(c.t, c.checkRead(site, chunk))
	require.Equal(c.t, receivedBytes, c.getReceivedBytes(lon, mtl)+c.getReceivedBytes(mtl, lon))
}

func TestWriterStoresAStripeAtTwoSites(t *testing.T) {
	c := startCodedCluster(t, 2, 6)
	for _, length := range []int{stripe.MinChunkLength, codedSize, core.MaxChunkSize} {
		chunk := c.saveStripe(length)
		require.Equal(t, core.NewLocationSet(lon, mtl), core.GetLocations(chunk.Chunk))
		require.True(t, survivesLosses(c.listFragments(chunk), 1))
		c.requireSiteCopy(lon, chunk)
		c.requireSiteCopy(mtl, chunk)
		for _, name := range slices.Concat(c.listHolders(lon, chunk), c.listHolders(mtl, chunk)) {
			require.Equal(t, testLease, c.servers[name].disk.listCopies(chunk.Chunk)[0].Stamp.Lease)
		}
	}
	_, isStripe := c.trySaveStripe(stripe.MinChunkLength - 1)
	require.False(t, isStripe)
}

func TestAssemblerStoresInTheLayoutOfItsOwnSite(t *testing.T) {
	c := startCodedCluster(t, 2, 6)
	c.setNodeStates(map[string]pb.NodeState{"mtl-volume-6": pb.NodeState_NODE_STATE_REMOVED})
	chunk := c.saveStripe(codedSize)
	require.GreaterOrEqual(t, len(c.listHolders(mtl, chunk)), core.SiteCopyCount)
	for _, name := range c.listHolders(mtl, chunk) {
		require.False(t, c.servers[name].disk.listCopies(chunk.Chunk)[0].Fragment.IsCoded())
	}
	c.requireSiteCopy(mtl, chunk)
}

func TestFragmentsOfSilentHoldersGoToSparesAndLaterToTheirHolders(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6)
	chunks := []testChunk{c.saveStripe(codedSize)} // It opens the streams, which then stall.
	c.cutLink("lon-volume-1", emulator.Others)
	c.cutLink("mtl-volume-1", emulator.Others)
	for range 6 {
		chunk, _ := c.trySaveStripe(codedSize)
		chunks = append(chunks, chunk, c.saveStripe(codedSize))
	}
	for _, chunk := range chunks[1:] {
		require.True(t, survivesLosses(c.listFragments(chunk), 1))
		c.requireSiteCopy(lon, chunk)
		c.requireSiteCopy(mtl, chunk)
	}
	c.healLinks()
	c.waitForLayout(layout, chunks...)
}

func TestStripeWhoseLinkIsCutIsSavedElsewhereAndListsTheAttempt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 6, withBucket: true, clusterVersion: core.ClusterVersion5, edit: func(cluster *config.Cluster) {
		cluster.Links = []config.Link{{Between: []string{"lon", "bucket"}, RoundTrip: config.Duration(300 * time.Millisecond)}}
	}})
	c.clients[lon].SetClusterVersion(core.ClusterVersion5)
	var chunk testChunk
	for attemptCount := 0; !core.LocationSet(chunk.GetAbandonedLocations()).Contains(mtl); attemptCount++ { // The heartbeats can notice the cut before the save starts.
		require.Less(t, attemptCount, 10)
		c.healLinks()
		c.saveStripe(codedSize)
		c.cutLink("lon", "mtl")
		chunk, _ = c.trySaveStripe(codedSize)
		require.Equal(t, core.NewLocationSet(lon, core.LocationBucket), core.GetLocations(chunk.Chunk))
	}
	require.NoError(t, c.checkRead(lon, chunk))
}

// sendFragment returns the first error of the steps of one request.
func sendFragment(ctx context.Context, pool *fragmentstream.Pool, header *pb.FragmentHeader, data []byte) error {
	results := make(chan error, 2)
	pool.Send(ctx, header, core.Blocks{Data: data}, func(_ fragmentstream.Step, err error) { results <- err })
	return <-results
}

func TestAssemblerRefusesWrongData(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6)
	assembler := c.servers["lon-volume-1"].network.Find(core.SiteID(mtl), "mtl-volume-1")
	for id, corrupt := range []func([]core.Blocks){
		func(fragments []core.Blocks) { fragments[1].Data[5] ^= 1 },
		func([]core.Blocks) {},
	} {
		chunk := newTestChunk(codedSize)
		fragments, err := layout.Encode(chunk.Chunk, core.Blocks{Table: core.ComputeChecksumTable(chunk.data), Data: slices.Clone(chunk.data)})
		require.NoError(t, err)
		corrupt(fragments)
		result := make(chan error)
		go func() {
			_, err := assembler.Control.AssembleChunk(t.Context(), &pb.AssembleChunkRequest{Chunk: chunk.Chunk, Lease: uint64(testLease), AssemblyId: uint64(id)})
			result <- err
		}()
		for _, index := range []int{2, 0, 2, 1} {
			require.NoError(t, sendFragment(t.Context(), assembler.Fragments, &pb.FragmentHeader{
				Chunk: chunk.Chunk, Fragment: layout.GetFragment(index).Pack(), Assembler: assembler.Node.Name, AssemblyId: uint64(id),
			}, fragments[index].Data))
		}
		if err := <-result; id == 1 {
			require.NoError(t, err)
			require.NotEmpty(t, c.listHolders(mtl, chunk))
		} else {
			coretest.RequireKind(t, core.KindCorrupt, err)
			require.Empty(t, c.listHolders(mtl, chunk))
		}
	}
}

func TestInvalidAndForbiddenFragmentsAreRefused(t *testing.T) {
	c, layout, chunk := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6), newTestChunk(codedSize)
	fragments, err := layout.Encode(chunk.Chunk, core.Blocks{Table: core.ComputeChecksumTable(chunk.data), Data: chunk.data})
	require.NoError(t, err)
	send := func(endpoint *transport.Endpoint, data []byte, edit func(*pb.FragmentHeader)) error {
		pool := fragmentstream.NewPool(endpoint, c.GetNode("lon-volume-1"))
		defer pool.Close()
		header := &pb.FragmentHeader{Chunk: volumeclient.DescribeChunk(chunk.Chunk, 0), Lease: uint64(testLease), Fragment: layout.GetFragment(0).Pack(), Table: fragments[0].Table}
		header.Fingerprints = layout.ComputeFingerprints(chunk.data)
		edit(header)
		return sendFragment(t.Context(), pool, header, data)
	}
	mount, data, keep := c.NewEndpoint("lon-mount"), fragments[0].Data, func(*pb.FragmentHeader) {}
	reader := c.IssueEndpoint(transport.Identity{Name: "reader", Role: config.RoleMount, Site: core.SiteID(lon), ReadOnly: true})
	coretest.RequireKind(t, core.KindUnavailable, send(reader, data, keep))
	coretest.RequireKind(t, core.KindUnavailable, send(c.NewEndpoint("mtl-mount"), data, keep))
	coretest.RequireKind(t, core.KindUnavailable, send(mount, make([]byte, core.MaxChunkSize), keep))
	remoteVolume := c.NewEndpoint("mtl-volume-1")
	coretest.RequireKind(t, core.KindPermission, send(remoteVolume, data, keep)) // The lease is not of its site.
	coretest.RequireKind(t, core.KindPermission, send(remoteVolume, data, func(header *pb.FragmentHeader) { header.OffSiteHolder = "mtl-volume-2" }))
	coretest.RequireKind(t, core.KindPermission, send(mount, data, func(header *pb.FragmentHeader) { header.OffSiteHolder = "lon-volume-1" }))
	coretest.RequireKind(t, core.KindInvalid, send(mount, data, func(header *pb.FragmentHeader) { header.SkipsStore, header.OffSiteHolder = true, "lon-volume-2" }))
	coretest.RequireKind(t, core.KindCorrupt, send(mount, data, func(header *pb.FragmentHeader) { header.Fingerprints = nil }))
	coretest.RequireKind(t, core.KindPermission, send(mount, data, func(header *pb.FragmentHeader) { header.Chunk.Generation = 1 }))
	coretest.RequireKind(t, core.KindPermission, send(mount, data, func(header *pb.FragmentHeader) { header.Assembler = "lon-volume-1" }))
	coretest.RequireKind(t, core.KindInvalid, send(mount, data, func(header *pb.FragmentHeader) { header.Lease = 0 }))
	coretest.RequireKind(t, core.KindInvalid, send(mount, data, func(header *pb.FragmentHeader) { header.Chunk.Id = nil }))
	coretest.RequireKind(t, core.KindInvalid, send(mount, data, func(header *pb.FragmentHeader) { header.Table, header.Assembler = nil, "lon-volume-2" }))
	coretest.RequireKind(t, core.KindInvalid, send(mount, data[1:], keep))
	coretest.RequireKind(t, core.KindCorrupt, send(mount, fragments[1].Data, keep))
	require.Empty(t, c.listHolders(lon, chunk))
	require.NoError(t, send(mount, data, keep))
	require.Equal(t, []string{"lon-volume-1"}, c.listHolders(lon, chunk))
}

func TestWriterThatSendsNoFragmentsDoesNotKeepTheWindow(t *testing.T) {
	c := startCodedCluster(t, 2, 6)
	c.Update(func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(time.Hour) })
	connection, err := c.NewEndpoint("lon-mount").GetConnection(c.GetNode("lon-volume-1"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	windowSize := computeStripeWindow(c.Config(), core.SiteID(lon), minLinkMemory) + minStripeWindow
	for plannedBytes := 0; plannedBytes <= windowSize; {
		stream, err := pb.NewVolumeClient(connection).SaveStripe(ctx)
		require.NoError(t, err)
		chunk := &pb.Chunk{Id: core.NewChunk(0, nil).GetId(), Length: core.MaxChunkSize}
		require.NoError(t, stream.Send(&pb.SaveStripeRequest{Header: &pb.SaveChunkRequest{Chunk: chunk, Lease: uint64(testLease), AllowedLocations: uint64(core.AllLocations)}}))
		if response, _ := stream.Recv(); response.GetPlan() != nil { // A busy machine can make it decline.
			plannedBytes += core.MaxChunkSize
		}
	}
}
