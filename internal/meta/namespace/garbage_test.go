package namespace

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	keepNothingRule = "{name: none, match: /**, keep_versions: 0s}"

	chunkNeeded      = pb.ChunkStatus_CHUNK_STATUS_NEEDED
	chunkPending     = pb.ChunkStatus_CHUNK_STATUS_PENDING
	chunkGarbage     = pb.ChunkStatus_CHUNK_STATUS_GARBAGE
	chunkUncommitted = pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED
)

func TestReleaseListsOnlyChunksThatNoRetainedVersionNames(t *testing.T) {
	c := newTestCluster(t)
	restored, overwritten := c.lon.saveFrame("/frame"), c.lon.saveFrame("/frame")
	c.lon.requireSuccess(&pb.RestoreVersion{Inode: c.lon.statPath("/frame").Id, VersionNumber: 1, NewVersionId: 7})
	c.advanceTime(policy.DefaultKeepVersions)
	c.lon.requireSuccess(c.lon.newExpiry())
	c.stabilizeAll()
	deletions := c.van.listDeletions()
	require.Len(t, deletions, 1)
	require.Equal(t, overwritten.Id, deletions[0].Chunk.Id)
	require.Equal(t, restored.Id, c.van.getFirstChunk("/frame").Id)
	c.requireConvergence()
}

func TestCommitOrRestoreOfReleasedChunkIsRefused(t *testing.T) {
	s := newTestCluster(t).lon
	s.applyPolicy(keepNothingRule)
	released := s.saveFrame("/frame")
	s.saveFrame("/frame")
	s.requireSuccess(s.newExpiry())
	s.requireRefusal(core.KindChunkReleased, s.newCommit("/frame", released))
	released.New = true
	s.requireRefusal(core.KindChunkReleased, s.newCommit("/frame", released))
	s.requireRefusal(core.KindNotFound, &pb.RestoreVersion{Inode: s.statPath("/frame").Id, VersionNumber: 1, NewVersionId: 7})
}

func TestReleasedChunkIsDeletedOnlyWhenStableAndUnpinned(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy(keepNothingRule)
	// Version 1 is pinned, and its chunk is released with version 3, which restored it.
	stamp := &pb.ChunkStamp{Id: c.lon.saveFrame("/frame").Id}
	pins := []*pb.Pin{{Inode: c.lon.statPath("/frame").Id, VersionNumber: 1}}
	c.lon.requireSuccess(c.lon.newCommit("/frame"))
	c.lon.requireSuccess(&pb.RestoreVersion{Inode: pins[0].Inode, VersionNumber: 1, NewVersionId: 7})
	c.lon.requireSuccess(c.lon.newExpiry())
	c.lon.requireSuccess(c.lon.newRemove("/frame"))
	before := c.lon.getVector()
	c.lon.requireSuccess(c.lon.newExpiry())
	after := c.lon.getVector()

	for _, command := range []*pb.StabilityCommand{
		{StableVector: before, PinVector: after},
		{StableVector: after, PinVector: before},
		{StableVector: after, PinVector: after, Pins: pins},
		{StableVector: after},
	} {
		c.lon.requireApply(command)
		require.Empty(t, c.lon.listDeletions(), "after %v", command)
		require.Equal(t, chunkPending, c.lon.getChunkStatus(1, stamp))
	}
	c.stabilizeAll()
	require.Len(t, c.lon.listDeletions(), 1)
	require.Equal(t, chunkGarbage, c.lon.getChunkStatus(1, stamp))
}

func TestUncommittedChunksOutliveAnyGracePeriod(t *testing.T) {
	c := newTestCluster(t)
	c.van.renewLease()
	committed, abandoned := c.newChunk("a", lonVanLocations.With(3)), c.newChunk("b", lonVanLocations)
	getChunkStatus := func(chunk *pb.Chunk) pb.ChunkStatus {
		return c.mum.getChunkStatus(3, &pb.ChunkStamp{Id: chunk.Id, Lease: c.van.lease.Id})
	}
	require.Equal(t, chunkUncommitted, getChunkStatus(committed), "before the grant is imported")
	c.advanceTime(1000 * time.Hour)
	c.stabilizeAll()
	require.Equal(t, chunkUncommitted, getChunkStatus(committed), "while the lease is active")

	c.lon.requireApply(c.van.newMutation(c.van.newCommit("/frame", committed)))
	c.van.endLease()
	c.mum.importFrom(c.van)
	require.Equal(t, chunkUncommitted, getChunkStatus(committed), "while a concurrent commit may exist")

	c.stabilizeAll()
	require.Equal(t, chunkNeeded, getChunkStatus(committed))
	require.Equal(t, chunkGarbage, getChunkStatus(abandoned))
}

func TestBucketCopyOfRetiredSiteIsKeptUntilTheRetirementIsStable(t *testing.T) {
	c := newTestCluster(t)
	stamp := &pb.ChunkStamp{Id: c.newChunk("x", 0).Id}
	c.retireSite(c.van, c.mum)
	require.Equal(t, chunkPending, c.mum.getChunkStatus(core.LocationBucket, stamp))
	c.stabilizeAll()
	require.Equal(t, chunkGarbage, c.mum.getChunkStatus(core.LocationBucket, stamp))
}

// failingReader fails each read of one table.
type failingReader struct {
	pebble.Reader
	failingTable table
}

func (r failingReader) Get(key []byte) ([]byte, io.Closer, error) {
	if table(key[0]) == r.failingTable {
		return nil, nil, syscall.EIO
	}
	return r.Reader.Get(key)
}

func TestIncompleteScanGivesAnErrorInsteadOfAnAnswer(t *testing.T) {
	s := newTestCluster(t).lon
	chunk := s.saveFrame("/frame")
	statuses, err := NewView(failingReader{s.db, tableChunk}).CheckChunks(1, []*pb.ChunkStamp{{Id: chunk.Id}})
	require.ErrorIs(t, err, syscall.EIO)
	require.Empty(t, statuses)
	_, err = NewView(failingReader{s.db, tableEntry}).Lookup(core.RootInode, []byte("frame"), true)
	coretest.RequireKind(t, core.KindInternal, err)
}

func TestDropRequiresOwnerAndTwoConfirmedDomains(t *testing.T) {
	c := newTestCluster(t)
	c.mum.saveFrame("/frame")
	c.lon.requireSuccess(c.lon.newDropLocation("/frame", 1))
	c.mum.requireSuccess(c.mum.newAddLocation("/frame", 3))
	c.mum.requireSuccess(c.mum.newDropLocation("/frame", 1))
	unconfirmed := c.lon.newDropLocation("/frame", 1)
	unconfirmed.Changes[0].ConfirmedLocations = uint64(lonVanLocations)
	c.lon.requireSuccess(unconfirmed)
	c.requireConvergence()
	require.Equal(t, core.NewLocationSet(1, 2, 3), core.GetLocations(c.lon.getFirstChunk("/frame")))

	c.lon.requireSuccess(&pb.DropLocations{Changes: append(c.lon.newLocationChanges("/frame", 1), c.lon.newLocationChanges("/frame", 2)...)})
	require.Equal(t, core.NewLocationSet(2, 3), core.GetLocations(c.lon.getFirstChunk("/frame")))
}

func TestGenerationsProtectNewerCopyFromLateDrop(t *testing.T) {
	c := newTestCluster(t)
	id := c.lon.saveFrame("/frame").Id
	staleAdd, staleDrop := c.lon.newAddLocation("/frame", core.LocationBucket), c.lon.newDropLocation("/frame", core.LocationBucket)
	c.lon.requireSuccess(staleAdd)
	c.lon.requireSuccess(staleDrop)
	require.Equal(t, chunkPending, c.lon.getChunkStatus(core.LocationBucket, &pb.ChunkStamp{Id: id}))
	c.lon.requireSuccess(staleAdd)
	require.Equal(t, lonVanLocations, core.GetLocations(c.lon.getFirstChunk("/frame")))

	c.lon.requireSuccess(c.lon.newAddLocation("/frame", core.LocationBucket))
	c.lon.requireSuccess(staleDrop)
	c.stabilizeAll()
	require.Equal(t, chunkGarbage, c.lon.getChunkStatus(core.LocationBucket, &pb.ChunkStamp{Id: id}))
	require.Equal(t, chunkNeeded, c.lon.getChunkStatus(core.LocationBucket, &pb.ChunkStamp{Id: id, Generation: 1}))
	require.Empty(t, c.van.listDeletions())
	expected := Deletion{Sequence: 1, Chunk: &pb.ChunkDeletion{Id: id, BelowGeneration: 1}, FromBucket: true}
	require.EqualExportedValues(t, []Deletion{expected}, c.lon.listDeletions())
}

func TestQueuedDropSparesACopyThatIsListedAgain(t *testing.T) {
	c := newTestCluster(t)
	c.lon.saveFrame("/frame")
	site := c.lon.machine.site
	isDeletedFromVolumes := func() bool {
		deletions := mustGet(c.lon.newView().ListExecutableDeletions(site, 0, core.MaxListCount))
		require.Len(t, deletions, 1)
		return deletions[0].FromVolumes
	}
	c.lon.requireSuccess(c.lon.newAddLocation("/frame", core.LocationBucket))
	c.lon.requireSuccess(c.lon.newDropLocation("/frame", site.Location()))
	c.stabilizeAll()
	require.True(t, isDeletedFromVolumes())
	c.lon.requireSuccess(c.lon.newAddLocation("/frame", site.Location()))
	require.False(t, isDeletedFromVolumes())
}

func TestExpiryFollowsTheCurrentPolicy(t *testing.T) {
	s := newTestCluster(t).lon
	s.saveFrame("/frame")
	s.saveFrame("/frame")
	s.requireSuccess(s.newRemove("/frame"))
	require.Empty(t, s.listExpiries(s.now))
	s.advanceTime(policy.DefaultKeepVersions)
	const entryCount = 3 // The first version, the deleted inode and the history of the root.
	require.Len(t, s.listExpiries(s.now), entryCount)

	s.applyPolicy("{name: week, match: /**, keep_versions: 7d}")
	s.requireSuccess(s.newExpiry())
	require.Empty(t, s.listExpiries(s.now))
	require.Len(t, s.newExpiry().Versions, entryCount)

	s.applyPolicy(keepNothingRule)
	s.requireSuccess(s.newExpiry())
	require.Empty(t, s.newExpiry().Versions)
}

func TestExpiryOfLargeFilesTakesSeveralSteps(t *testing.T) {
	s := newTestCluster(t).lon
	for _, path := range []string{"/first", "/second"} {
		s.saveLargeFile(path, maxExpiryKeyCount)
		s.saveFrame(path)
	}
	s.applyPolicy(keepNothingRule)
	for _, expectedDueCount := range []int{1, 0} {
		s.requireSuccess(s.newExpiry())
		require.Len(t, s.listExpiries(s.now), expectedDueCount)
	}
}

func TestDeletedTreeIsRestored(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/shot")
	for _, content := range []string{"old", "new"} {
		c.van.requireSuccess(c.van.newSave("/shot/manifest", content))
		c.van.requireSuccess(c.van.newRemove("/shot/manifest"))
	}
	c.van.requireSuccess(c.van.newRemove("/shot"))
	c.requireConvergence()

	parent := rootInode
	for range 2 {
		entries, _, err := c.mum.newView().ListDeletedEntries(core.InodeID(parent), nil, 10, DetailAttributes)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		parent = c.mum.requireSuccess(&pb.RestoreEntry{Link: &pb.Link{Parent: parent, Name: entries[0].Name}, Inode: entries[0].Inode.Id}).Inode.Id
	}
	require.Equal(t, "new", c.mum.readInline("/shot/manifest"))
	c.requireConvergence()
}

func (s *testSite) countKeys() (count int) {
	for range s.newView().scanRange([]byte{1}, []byte{0xff}) {
		count++
	}
	return count
}

func TestKeyCountReturnsToBaselineWithoutRetention(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy(keepNothingRule)
	collectAndCountKeys := func() int {
		c.lon.requireSuccess(c.lon.newExpiry())
		c.lon.endLease()
		c.lon.renewLease()
		c.stabilizeAll()
		c.van.collectGarbage()
		return c.van.countKeys()
	}
	baseline := collectAndCountKeys()
	c.lon.makeDirectories("/shot")
	c.lon.saveLargeFile("/shot/file", 2*maxCollectionCount)
	for range 20 {
		c.lon.requireSuccess(c.lon.newAppend("/shot/file", "line\n"))
	}
	c.lon.requireSuccess(c.lon.newHardLink("/shot/file", "/link"))
	c.lon.saveFrame("/link")
	for _, path := range []string{"/link", "/shot/file", "/shot"} {
		c.lon.requireSuccess(c.lon.newRemove(path))
	}
	require.Equal(t, baseline, collectAndCountKeys())
}
