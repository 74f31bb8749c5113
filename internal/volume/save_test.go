package volume

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestSavedChunkSurvivesTheLossOfItsSite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 2, withBucket: true})
	var chunks []testChunk
	for _, length := range []int{1, frameSize, volumeclient.PieceSize + 1, core.MaxChunkSize} {
		atSite, inBucket := c.saveChunk(length, mtl), c.saveChunk(length, core.LocationBucket)
		require.Len(t, c.listHolders(lon, atSite), 2)
		require.Len(t, c.listHolders(mtl, atSite), 2)
		require.EqualValues(t, core.NewLocationSet(lon, core.LocationBucket), inBucket.GetLocations())
		chunks = append(chunks, atSite, inBucket)
	}
	c.stopVolume("lon-volume-1")
	c.stopVolume("lon-volume-2")
	for _, chunk := range chunks {
		require.NoError(t, c.checkRead(van, chunk))
	}
}

func TestLocalCopiesAreOnDifferentMachines(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 3, edit: func(cluster *config.Cluster) {
		cluster.Sites[0].Nodes[1].Machine = cluster.Sites[0].Nodes[0].Machine
	}})
	for range 30 {
		holders := c.listHolders(lon, c.saveChunk(100))
		require.Contains(t, holders, "lon-volume-3")
		require.GreaterOrEqual(t, len(holders), 2)
	}
}

func TestSilentAndStoppedVolumesCauseNoError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 3})
	c.cutLink("lon-volume-1", emulator.Others)
	c.cutLink("mtl-volume-2", emulator.Others)
	c.stopVolume("van-volume-3")
	var transfers errgroup.Group
	for range 20 {
		transfers.Go(func() error {
			chunk := newTestChunk(frameSize)
			if err := c.trySave(t.Context(), chunk, mtl); err != nil {
				return err
			}
			return c.checkRead(van, chunk)
		})
	}
	require.NoError(t, transfers.Wait())
}

func TestSaveUsesTheNearestLocationAndABurstSpillsOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1, withBucket: true, edit: func(cluster *config.Cluster) {
		cluster.Bandwidth = 1 << 20
		for _, name := range []string{"van", config.BucketName} {
			cluster.Links = append(cluster.Links, config.Link{Between: []string{"lon", name}, RoundTrip: config.Duration(200 * time.Millisecond)})
		}
	}})
	candidates, s := core.NewLocationSet(mtl, van, core.LocationBucket), c.servers["lon-volume-1"]
	c.waitUntil("round trips are measured", func() bool {
		return s.sortSaveLocations(candidates, 0)[0] == mtl && s.sortSaveLocations(candidates, core.NewLocationSet(van))[0] == van
	})
	var used atomic.Uint64
	var saves errgroup.Group
	for range 40 {
		saves.Go(func() error {
			chunk := newTestChunk(frameSize)
			defer func() { used.Or(chunk.GetLocations()) }()
			return c.trySave(t.Context(), chunk, slices.Collect(candidates.All())...)
		})
	}
	require.NoError(t, saves.Wait())
	require.EqualValues(t, candidates.With(lon), used.Load())
}

func TestSaveWhileCutOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	c.cutLink("lon", "mtl")
	c.waitUntil("the outage is known", func() bool { return !c.servers["lon-volume-1"].network.IsReachable(mtl) })
	var waitingSave errgroup.Group
	waitingSave.Go(func() error { return c.trySave(t.Context(), newTestChunk(frameSize), mtl) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	coretest.RequireKind(t, core.KindUnreachable, c.trySave(ctx, newTestChunk(frameSize), mtl))
	require.NoError(t, c.checkRead(lon, c.saveChunk(frameSize)), "durability: site")
	c.healLinks()
	require.NoError(t, waitingSave.Wait())
}

func TestDiskFull(t *testing.T) {
	t.Parallel()
	const chunkCount = 4
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1, edit: func(cluster *config.Cluster) {
		node := &cluster.Sites[1].Nodes[0]
		node.Capacity = chunkCount*frameSize + frameSize/2
		node.CacheSize = node.Capacity
	}})
	require.NoError(t, c.clients[mtl].Prefetch(t.Context(), c.saveChunk(frameSize).Chunk, core.AllLocations, classDemand, time.Hour))
	var saved []testChunk
	for range chunkCount {
		saved = append(saved, c.saveChunk(frameSize, mtl))
	}
	require.Zero(t, c.servers["mtl-volume-1"].disk.cache.GetSize(), "the cache yields to durable copies")
	refused := newTestChunk(frameSize)
	coretest.RequireKind(t, core.KindNoSpace, c.trySave(t.Context(), refused, mtl))
	for _, chunk := range saved {
		require.NoError(t, c.checkRead(mtl, chunk))
	}
	require.NoError(t, c.newAdministrator(mtl).DeleteFromVolume(t.Context(), "mtl-volume-1", []*pb.ChunkDeletion{{Id: saved[0].GetId()}}))
	require.NoError(t, c.trySave(t.Context(), refused, mtl))
}

func TestSaveCannotReplaceAChunk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 1, withBucket: true})
	original, other := c.saveChunk(frameSize, core.LocationBucket), newTestChunk(frameSize)
	other.Id = original.GetId()
	require.NoError(t, c.trySave(t.Context(), original, core.LocationBucket), "a retry is idempotent")
	coretest.RequireKind(t, core.KindExists, c.trySave(t.Context(), other))
	c.wipeVolume("lon-volume-1")
	coretest.RequireKind(t, core.KindExists, c.trySave(t.Context(), other, core.LocationBucket))
	require.NoError(t, c.checkRead(lon, original))
}

func TestInvalidAndForbiddenRequestsAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 1})
	ctx := t.Context()
	for _, testCase := range []struct {
		edit     func(*volumeclient.SaveRequest)
		expected core.ErrorKind
	}{
		{func(r *volumeclient.SaveRequest) { r.Data[0]++ }, core.KindCorrupt},
		{func(r *volumeclient.SaveRequest) { r.Data = r.Data[1:] }, core.KindInvalid},
		{func(r *volumeclient.SaveRequest) { r.Chunk.Id = []byte{1} }, core.KindInvalid},
		{func(r *volumeclient.SaveRequest) { r.Chunk.Length = core.MaxChunkSize + 1 }, core.KindInvalid},
		{func(r *volumeclient.SaveRequest) { r.Lease = 0 }, core.KindInvalid},
		{func(r *volumeclient.SaveRequest) { r.Allowed = core.NewLocationSet(mtl, van) }, core.KindPermission},
		{func(r *volumeclient.SaveRequest) { r.Allowed = core.NewLocationSet(lon) }, core.KindUnprotected},
	} {
		chunk := newTestChunk(100)
		request := volumeclient.SaveRequest{Chunk: chunk.Chunk, Data: chunk.data, Lease: testLease, Allowed: core.AllLocations}
		testCase.edit(&request)
		_, err := c.clients[lon].Save(ctx, request)
		coretest.RequireKind(t, testCase.expected, err)
	}

	chunk, mount := c.saveChunk(frameSize, mtl), c.clients[lon]
	coretest.RequireKind(t, core.KindPermission, mount.DeleteFromVolume(ctx, "lon-volume-1", []*pb.ChunkDeletion{{Id: chunk.GetId()}}))
	coretest.RequireKind(t, core.KindPermission, mount.Replicate(ctx, chunk.Chunk, core.AllLocations, lon, classDemand))
	readDirectly := func(site core.Location, scope pb.VolumeScope, offset int) error {
		request := newChunkRange(chunk.Chunk, core.AllLocations, classDemand).skipBytes(offset).getRemoteRange().EncodeRequest(scope, 0)
		_, err := volumeclient.ReadBlocks(ctx, mount.GetDirectory().List(core.SiteID(site))[0].Control, request)
		return err
	}
	require.NoError(t, readDirectly(lon, scopeGlobal, 0))
	coretest.RequireKind(t, core.KindInvalid, readDirectly(lon, scopeGlobal, 1))
	coretest.RequireKind(t, core.KindPermission, readDirectly(lon, scopeSite, 0))
	coretest.RequireKind(t, core.KindPermission, readDirectly(mtl, scopeGlobal, 0))
}
