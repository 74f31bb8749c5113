package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const classPush = pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_NORMAL

func newPushOrder(sites ...core.Location) *pb.PushOrder {
	return &pb.PushOrder{Sites: uint64(core.NewLocationSet(sites...)), TrafficClass: classPush}
}

func (c *testCluster) getPrimary(site core.Location, chunk testChunk) *server {
	return c.servers[c.rankVolumes(site, chunk)[0]]
}

func (c *testCluster) isPushed(site core.Location, chunk testChunk) bool {
	return c.getPrimary(site, chunk).disk.cache.GetBlocks(chunk.Chunk) == newChunkRange(chunk.Chunk, 0, 0).getBlocks()
}

func (c *testCluster) countReceivedBytes(site core.Location) (byteCount int) {
	for source := range c.Config().GetLocations().All() {
		byteCount += c.getReceivedBytes(site, source)
	}
	return byteCount
}

func (c *testCluster) isDistributing(chunk testChunk) bool {
	for _, s := range c.servers {
		if blocks, exists := s.pushes.outbox.ReadRange(chunk.Chunk, 0, 0); exists {
			blocks.Buffer.Release()
			return true
		}
	}
	return false
}

// pushChunk repeats request with new chunks until one reaches target by a push alone, since a busy machine can make any volume look silent.
func (c *testCluster) pushChunk(request volumeclient.SaveRequest, target core.Location) (chunk testChunk) {
	request.Lease, request.Preferred, request.Allowed, request.Push = testLease, core.NewLocationSet(mtl), core.NewLocationSet(lon, mtl, target), newPushOrder(target)
	for deadline := time.Now().Add(time.Minute); ; {
		require.True(c.t, time.Now().Before(deadline), "no push has arrived")
		c.waitForHeartbeats()
		chunk = newTestChunk(codedSize)
		var abandoned core.LocationSet
		request.Chunk, request.Data, request.OnAbandonedCopies = chunk.Chunk, chunk.data, func(locations core.LocationSet) { abandoned = locations }
		locations, err := c.clients[lon].Save(c.t.Context(), request)
		require.NoError(c.t, err)
		chunk.Locations = uint64(locations)
		c.waitUntil("the end of the push", func() bool { return !c.isDistributing(chunk) })
		if c.isPushed(target, chunk) && !(locations | abandoned).Contains(target) {
			return chunk
		}
	}
}

func TestPushedChunkCrossesToItsSiteOnce(t *testing.T) {
	c := startCodedCluster(t, 3, 6)
	for _, request := range []volumeclient.SaveRequest{{MayReplaceID: true}, {}, {SiteOnly: true}} {
		chunk := c.pushChunk(request, van)
		require.Empty(t, c.listHolders(van, chunk), "a pushed chunk is no instance")
		primary := c.getPrimary(van, chunk)
		receivedBytes := c.countReceivedBytes(van)
		require.NoError(t, primary.replicateChunk(t.Context(), newChunkRange(chunk.Chunk, core.AllLocations, classPush), van))
		require.NotEmpty(t, c.listHolders(van, chunk))
		require.Equal(t, receivedBytes, c.countReceivedBytes(van))
		require.NoError(t, c.checkRead(van, chunk))
	}
}

func TestPushAvoidsExcludedSitesAndIsFreed(t *testing.T) {
	c := startCodedCluster(t, 4, 2)
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED)
	discarded, orphaned := c.pushChunk(volumeclient.SaveRequest{}, van), c.pushChunk(volumeclient.SaveRequest{}, van)
	require.Zero(t, c.countReceivedBytes(sel))

	discarded.Locations = uint64(core.NewLocationSet(lon, mtl, van))
	c.waitUntil("the discard", func() bool {
		return c.clients[lon].Discard(t.Context(), testLease, []*pb.Chunk{discarded.Chunk}) == nil && !c.isPushed(van, discarded)
	})
	require.True(t, c.isPushed(van, orphaned))
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_GARBAGE)
	c.waitUntil("the end of the lease", func() bool { return !c.isPushed(van, orphaned) })

	chunk := newTestChunk(codedSize)
	_, err := c.clients[lon].Save(t.Context(), volumeclient.SaveRequest{
		Chunk: chunk.Chunk, Data: chunk.data, Lease: testLease, Allowed: core.NewLocationSet(lon, mtl), Push: newPushOrder(sel),
	})
	require.Equal(t, core.KindInvalid, core.GetKind(err))
}

// offerChunk has the primary of mtl offer chunk to that of target, which is to fetch it from source.
func (c *testCluster) offerChunk(chunk testChunk, source, target core.Location) error {
	distributor := c.getPrimary(mtl, chunk)
	content, err := newChunkCopy(chunk.Chunk, store.Stamp{}, chunk.data)
	if err != nil {
		return err
	}
	distributor.pushes.outbox.AddChunk(content.ID, content.Blocks)
	request := &pb.OfferChunkRequest{Chunk: content.DescribeChunk(), Lease: uint64(testLease), Order: newPushOrder(van, sel), SourceSite: uint32(source)}
	_, err = distributor.network.Find(core.SiteID(target), c.rankVolumes(target, chunk)[0]).Control.OfferChunk(c.t.Context(), request)
	return err
}

func TestSitePassesAPushedChunkOn(t *testing.T) {
	c := startCodedCluster(t, 4, 1)
	c.waitUntil("a chunk that van has passed on", func() bool {
		chunk, relayedBytes := newTestChunk(codedSize), c.getReceivedBytes(sel, van)
		return c.offerChunk(chunk, mtl, van) == nil && c.offerChunk(chunk, van, sel) == nil &&
			c.isPushed(sel, chunk) && c.getReceivedBytes(sel, van) == relayedBytes+codedSize
	})
	c.stopVolume("van-volume-1")
	c.waitUntil("a chunk whose relay is dead", func() bool {
		chunk := newTestChunk(codedSize)
		return c.offerChunk(chunk, van, sel) == nil && c.isPushed(sel, chunk)
	})
	require.Equal(t, core.KindInvalid, core.GetKind(c.offerChunk(newTestChunk(codedSize), core.LocationBucket, sel)))
}

// offerToSubstitute pushes a saved chunk to the second volume of its order at van, as for a lagging primary.
// The offers use a directory that sends no probes, so no heartbeat replaces its lag report and no volume looks silent.
func (c *testCluster) offerToSubstitute(chunk testChunk) (primary, substitute *server) {
	distributor, names := c.getPrimary(mtl, chunk), c.rankVolumes(van, chunk)
	primary, substitute = c.servers[names[0]], c.servers[names[1]]
	content, err := newChunkCopy(chunk.Chunk, store.Stamp{}, chunk.data)
	require.NoError(c.t, err)
	distributor.pushes.outbox.AddChunk(content.ID, content.Blocks)

	directory := peers.NewDirectory(distributor.endpoint, distributor.node.Site)
	defer directory.Close()
	directory.SetClusterVersion(core.ClusterVersion5)
	for _, peer := range directory.List(core.SiteID(van)) {
		peer.Monitor = peers.NewMonitor(peer.Node.Name, 0, nil)
	}
	directory.AdoptLagReport(core.SiteID(van), names[:1])
	sender := &server{network: &wan.Network{Directory: directory}, fetcher: distributor.fetcher}
	sender.offerChunk(&pb.OfferChunkRequest{Chunk: content.DescribeChunk(), Lease: uint64(testLease), Order: newPushOrder(van), SourceSite: uint32(mtl)}, van)

	c.waitUntil("the notice to the primary", func() bool { return primary.pushes.substituteByID.Contains(content.ID) })
	recorded, _ := primary.pushes.substituteByID.Peek(content.ID)
	require.Equal(c.t, substitute.node.Name, recorded.Node.Name)
	return primary, substitute
}

// pushToSubstitute repeats offerToSubstitute with a new chunk if the substitute has found the distributor silent, and so has ended its fetch.
func (c *testCluster) pushToSubstitute() (chunk testChunk, primary, substitute *server) {
	for deadline := time.Now().Add(time.Minute); ; {
		require.True(c.t, time.Now().Before(deadline), "no push has reached a substitute")
		chunk = c.saveChunk(codedSize)
		primary, substitute = c.offerToSubstitute(chunk)
		source := newChunkRange(chunk.Chunk, core.AllLocations, classPush)
		require.False(c.t, source.getLocations().Contains(van))
		if substitute.disk.cache.GetBlocks(chunk.Chunk) == source.getBlocks() {
			c.waitUntil("a responsive substitute", func() bool { return primary.findSubstitute(source) != nil })
			return chunk, primary, substitute
		}
	}
}

func TestLaggingPrimaryForwardsToItsSubstitute(t *testing.T) {
	c := startCodedCluster(t, 3, 6)
	c.meta.setChunkStatus(pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED)
	administrator := c.newAdministrator(van)
	// A busy machine can make any volume look silent, which rightly causes a second transfer.
	for deadline, isForwarded := time.Now().Add(time.Minute), false; !isForwarded; {
		require.True(t, time.Now().Before(deadline), "each chunk has crossed the WAN twice")
		read, _, _ := c.pushToSubstitute()
		replicated, primary, _ := c.pushToSubstitute()
		receivedBytes := c.countReceivedBytes(van) - c.getReceivedBytes(van, van)
		require.NoError(t, c.checkRead(van, read))
		require.NoError(t, administrator.Replicate(t.Context(), replicated.Chunk, core.AllLocations, van, classPush))
		require.NotEmpty(t, c.listHolders(van, replicated))
		isForwarded = c.countReceivedBytes(van)-c.getReceivedBytes(van, van) == receivedBytes && primary.disk.cache.GetBlocks(replicated.Chunk) == 0
	}

	chunk, _, substitute := c.pushToSubstitute()
	c.stopVolume(substitute.node.Name)
	require.NoError(t, c.checkRead(van, chunk))
	require.NoError(t, administrator.Replicate(t.Context(), chunk.Chunk, core.AllLocations, van, classPush))
}

func TestReadThatJoinedAFailedPushFetchesTheChunkItself(t *testing.T) {
	c := startCodedCluster(t, 3, 1)
	chunk := c.saveChunk(codedSize)
	primary, priority := c.getPrimary(van, chunk), &transferPriority{urgentClass: classPush}
	fetches := primary.fetcher.claimMissingPieces(newChunkRange(volumeclient.DescribeChunk(chunk.Chunk, 0), core.AllLocations, classPush), priority)
	require.NoError(t, c.links.AddPartitions(t.Context(), emulator.Partition{From: "mtl", To: "van"}))
	result := make(chan error)
	go func() { result <- c.checkRead(van, chunk) }()
	c.waitUntil("the read has promoted the push", func() bool { return priority.getClass() == classDemand })
	require.Zero(t, c.countReceivedBytes(van))
	for _, claimed := range fetches {
		require.Error(t, primary.fetchPushedPiece(t.Context(), claimed, []wan.Route{{Location: mtl, Peer: primary.network.Find(core.SiteID(mtl), "mtl-volume-1"), Scope: scopeNode}}))
	}
	require.NoError(t, <-result)
}
