package namespace

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const archiveRule = "{match: /**, place_on: bucket, evict_origin: true}"

var onlyBucket = core.NewLocationSet(core.LocationBucket)

func (s *testSite) newArchival(path string) *pb.DropLocations {
	changes := s.newLocationChanges(path, core.LocationBucket)
	changes[0].Archives, changes[0].ConfirmedLocations = true, uint64(onlyBucket)
	return &pb.DropLocations{Changes: changes}
}

func TestArchivalNeedsTheRuleTheOwnerAndTheVerifiedObject(t *testing.T) {
	c := newTestCluster(t)
	c.lon.saveFrame("/frame")
	requireNoEffect := func(s *testSite, request *pb.DropLocations) {
		t.Helper()
		expected := c.lon.getFirstChunk("/frame").Locations
		s.requireSuccess(request)
		c.requireConvergence()
		require.Equal(t, expected, c.lon.getFirstChunk("/frame").Locations)
	}
	c.lon.applyPolicy(archiveRule)
	requireNoEffect(c.lon, c.lon.newArchival("/frame")) // The bucket is not listed.

	c.lon.requireSuccess(c.lon.newAddLocation("/frame", core.LocationBucket))
	stale := c.lon.newArchival("/frame")
	c.lon.requireSuccess(c.lon.newDropLocation("/frame", core.LocationBucket))
	c.lon.requireSuccess(c.lon.newAddLocation("/frame", core.LocationBucket))
	requireNoEffect(c.lon, stale)
	requireNoEffect(c.van, c.lon.newArchival("/frame"))
	unconfirmed := c.lon.newArchival("/frame")
	unconfirmed.Changes[0].ConfirmedLocations = uint64(lonVanLocations)
	requireNoEffect(c.lon, unconfirmed)
	c.lon.applyPolicy("{match: /**, place_on: [bucket, van], evict_origin: true}")
	requireNoEffect(c.lon, c.lon.newArchival("/frame"))

	c.lon.applyPolicy(archiveRule)
	request := c.lon.newArchival("/frame")
	request.Changes[0].Chunks = append(request.Changes[0].Chunks, request.Changes[0].Chunks...)
	request.Changes = append(request.Changes, c.lon.newLocationChanges("/frame", core.LocationBucket)...)
	c.lon.requireSuccess(request)
	require.Equal(t, onlyBucket, core.GetLocations(c.lon.getFirstChunk("/frame")))
	requireNoEffect(c.lon, c.lon.newDropLocation("/frame", core.LocationBucket))
}

func TestArchivedChunkIsProtectedAndReusable(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy(archiveRule)
	c.lon.saveFrame("/frame")
	c.lon.requireSuccess(c.lon.newAddLocation("/frame", core.LocationBucket))
	c.replicateAll()
	c.retireSite(c.van, c.lon)
	c.lon.requireSuccess(c.lon.newArchival("/frame"))
	chunk := c.lon.getFirstChunk("/frame")
	require.True(t, chunk.Archived)
	require.Empty(t, mustGet(c.lon.newView().ListUnprotectedInodes(0, 10)))
	totals := mustGet(c.lon.newView().GetTreeTotals(core.RootInode))
	require.Zero(t, totals.Unprotected.FileCount)
	require.EqualValues(t, chunk.Length, totals.Archived.ByteCount)

	c.lon.requireSuccess(c.lon.newAppend("/frame", "suffix"))
	c.lon.requireSuccess(c.lon.newCommit("/frame", chunk))
	c.lon.requireSuccess(c.lon.newSave("/frame", "replacement"))
	c.lon.requireSuccess(&pb.RestoreVersion{Inode: uint64(c.lon.getInodeID("/frame")), VersionNumber: 1, NewVersionId: core.NewVersionID()})
	require.True(t, c.lon.getFirstChunk("/frame").Archived)
	require.NoError(t, c.lon.newView().CheckInvariants(t.Context()))

	forged := c.newChunk("frame", onlyBucket)
	forged.Archived = true
	c.lon.requireRefusal(core.KindUnprotected, c.lon.newCommit("/other", forged))
}

func TestArchivalNeedsClusterVersion5(t *testing.T) {
	s := newTestClusterAt(t, core.ClusterVersion4).lon
	s.applyPolicy(archiveRule)
	s.saveFrame("/frame")
	s.requireSuccess(s.newAddLocation("/frame", core.LocationBucket))
	s.requireSuccess(s.newArchival("/frame"))
	require.Equal(t, lonVanLocations|onlyBucket, core.GetLocations(s.getFirstChunk("/frame")))
}

func TestArchivalWaitsForTheDeferredCopyOfOfflineMode(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy(archiveRule)
	c.lon.requireSuccess(&pb.BeginOfflineMode{})
	chunk := c.newChunk("frame", core.NewLocationSet(1))
	c.lon.requireSuccess(c.lon.newCommit("/frame", chunk))
	c.lon.requireSuccess(c.lon.newAddLocation("/frame", core.LocationBucket))
	c.lon.requireSuccess(c.lon.newArchival("/frame"))
	require.False(t, c.lon.getFirstChunk("/frame").Archived)

	deferred := &pb.DeferredCopy{Inode: uint64(c.lon.getInodeID("/frame")), ChunkId: chunk.Id, Location: uint32(core.LocationBucket)}
	c.lon.requireSuccess(&pb.AddDeferredCopies{Copies: []*pb.DeferredCopy{deferred}})
	c.lon.requireSuccess(c.lon.newArchival("/frame"))
	c.lon.requireSuccess(&pb.EndOfflineMode{})
	for _, importer := range []*testSite{c.van, c.mum} { // Unlike those of importFrom, these records have their deferred copies.
		importer.requireApply(&pb.ImportCommand{Records: mustGet(c.lon.newView().GetRecords(c.lon.id, importer.getVector().Get(c.lon.id), math.MaxInt, importer.id))})
	}
	c.requireConvergence()
	require.True(t, c.van.getFirstChunk("/frame").Archived)
}
