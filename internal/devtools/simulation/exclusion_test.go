package simulation

import (
	"flag"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// exclusionDuration is the time within which the connected sites must exclude a site that is cut off.
const exclusionDuration = time.Minute

// combinesExclusions checks snapshots and quotas during exclusions. It is off because snapshots keep the chunks whose early deletion
// the plain seeds look for. Turn it on after a change to either, or to deletion. See journal/deletion-in-a-cut.md.
var combinesExclusions = flag.Bool("combined", false, "add snapshots, or quotas and purges, to TestExclusionSeeds")

func TestExclusionSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, logger *slog.Logger) (Summary, error) {
		return runExclusionSeed(seed, logger, *combinesExclusions)
	})
}

// In seed 261, offline mode begins during the creation of a snapshot, and that site is later retired.
func TestOfflineModeDoesNotAcknowledgeAnUnreplicatedSnapshot(t *testing.T) {
	t.Parallel()
	_, err := runExclusionSeed(261, newLogger(t), true)
	require.NoError(t, err)
}

func runExclusionSeed(seed uint64, logger *slog.Logger, isCombined bool) (Summary, error) {
	return runSeedFaults(seed, logger, func(s *simulation) {
		if isCombined && seed%11 < 4 { // The other choices use the remainders by 2 to 7.
			s.startQuotaWorkload()
		} else if isCombined {
			s.startSnapshotWorkload()
		}
		s.startExclusionFaults()
		s.runFor(s.exclusionTimeout + faultDuration/3) // The other faults then strike sites that have deleted chunks.
		s.startFaults()
		if seed%3 == 0 {
			s.startOfflineFaults()
		}
		if seed%4 == 0 {
			s.createBucket()
		}
	})
}

func TestChecksNoticeASiteThatShowsHiddenVersions(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 3, newLogger(t))
	defer s.close()
	s.createFixtures()
	s.setExclusionTimeout(2 * time.Second)
	s.showsHiddenVersions = true
	heal := s.isolateSite(s.sites[2])
	s.sites[0].startOverwrites()
	s.runFor(collectionDuration)
	require.NoError(t, s.violation)
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool {
		if segment := envelope.GetSegment(); len(segment.GetRecords()) > 0 {
			segment.Records = segment.Records[:1]
		}
		return false
	}
	heal()
	s.runFor(collectionDuration)
	require.ErrorContains(t, s.violation, "site 3 references chunk")
}

// overwriteFile saves two versions, and returns the chunk of the first. No copy is at one of absent.
func (a actor) overwriteFile(name string, absent ...actor) *pb.Chunk {
	chunk := a.saveFileWithout(name, absent...)
	a.saveFileWithout(name, absent...)
	return chunk
}

func (a actor) saveFileWithout(name string, absent ...actor) *pb.Chunk {
	link, chunk := newLink(a.directory, name), a.uploadChunk()
	for index := 0; index < len(absent); index++ {
		if core.GetLocations(chunk).Contains(absent[index].id.Location()) {
			chunk, index = a.uploadChunk(), -1
		}
	}
	a.requireSuccess(a.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, a.findInode(link).GetVersion(), chunk))
	return chunk
}

func (s *scenario) countCopies(chunk *pb.Chunk) (count int) {
	for location := range core.GetLocations(chunk).All() {
		if s.copies[copyKey{location, string(chunk.GetId())}] != nil {
			count++
		}
	}
	return count
}

func TestVersionsWrittenDuringAnExclusionAreDeleted(t *testing.T) {
	s := newScenario(t)
	before := s.lon.saveFileWithout("frame", s.van)
	heal := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	deleted, pinned := s.lon.overwriteFile("frame", s.van), s.lon.saveFileWithout("open", s.van)
	s.runFor(time.Second)
	s.mum.pinned = s.mum.openFile(newLink(s.lon.directory, "open"))
	s.lon.saveFileWithout("open", s.van)
	s.runFor(collectionDuration)
	require.Equal(t, []int{2, 0, 2}, []int{s.countCopies(before), s.countCopies(deleted), s.countCopies(pinned)})

	s.lon.replaceLeader()() // The new leader has no report of van.
	deleted = s.lon.overwriteFile("frame", s.van)
	s.runFor(collectionDuration)
	require.Equal(t, []int{2, 0, 2}, []int{s.countCopies(before), s.countCopies(deleted), s.countCopies(pinned)})
	s.mum.pinned = nil
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(pinned))

	heal()
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(before))
	require.NotNil(t, s.van.openFile(newLink(s.lon.directory, "frame")))
}

func TestReturningSiteHidesOnlyChunksWrittenDuringItsExclusion(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFileWithout("unchanged", s.van)
	heal := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	s.lon.saveFileWithout("changed", s.van)
	s.lon.createFiles(s.lon.directory, 100)
	s.limitImportRate(s.lon, s.van, 10)
	heal()
	s.runFor(3 * time.Second)
	require.NotNil(t, s.van.findInode(newLink(s.lon.directory, "changed")))
	for name, isShown := range map[string]bool{"unchanged": true, "changed": false, "0": true} {
		require.Equal(t, isShown, s.van.openFile(newLink(s.lon.directory, name)) != nil, name)
	}
	s.runFor(collectionDuration)
	require.NotNil(t, s.van.openFile(newLink(s.lon.directory, "changed")))
}

// readFile returns what a client that waits for the inquiry of its meta node opens, or nil.
func (a actor) readFile(directory core.InodeID, name string) *pb.Inode {
	a.locateChunks(a.askThroughEngine)
	a.runFor(time.Second)
	return a.openFile(newLink(directory, name))
}

func TestReturningSiteReadsWhatExistsDuringItsCatchUp(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	deleted, superseded := s.lon.saveFileWithout("deleted", s.van), s.lon.saveFileWithout("superseded", s.van)
	position := s.lon.getStatus().Vector.Get(s.lon.id)
	s.lon.saveFileWithout("deleted", s.van)
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(deleted))

	s.limitImports(s.lon, s.van, func() uint64 { return position })
	heal()
	s.runFor(outageDuration)
	s.lon.saveFileWithout("superseded", s.van)
	s.runFor(collectionDuration)
	require.True(t, s.van.isExcluded())
	require.Equal(t, superseded.GetId(), s.van.readFile(s.lon.directory, "superseded").GetVersion().GetChunks()[0].GetId())
	require.Nil(t, s.van.readFile(s.lon.directory, "deleted"))
}

func TestReturningSiteReadsAChunkWhoseListedCopiesWereDropped(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	chunk, link := s.lon.saveFileWithout("frame", s.van, s.mum), newLink(s.lon.directory, "frame")
	position := s.lon.getStatus().Vector.Get(s.lon.id)
	s.runFor(time.Second)
	s.mum.changeLocations(s.mum.findInode(link))
	s.runFor(time.Second)
	drop := &pb.LocationChange{
		Inode: s.lon.findInode(link).GetId(), Location: uint32(s.lon.id), Chunks: []*pb.ChunkStamp{{Id: chunk.GetId()}}, ConfirmedLocations: uint64(core.AllLocations),
	}
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_DropLocations{DropLocations: &pb.DropLocations{Changes: []*pb.LocationChange{drop}}}})
	s.runFor(collectionDuration)
	require.Equal(t, 1, s.countCopies(chunk))

	s.limitImports(s.lon, s.van, func() uint64 { return position })
	heal()
	s.runFor(outageDuration)
	require.Equal(t, core.GetLocations(chunk).Without(s.lon.id.Location()).With(s.mum.id.Location()),
		core.GetLocations(s.van.readFile(s.lon.directory, "frame").GetVersion().GetChunks()[0]))
	answer := s.van.locatedChunks[string(chunk.GetId())]
	require.False(t, namespace.IsLocated(&pb.Chunk{Generation: answer.GetGeneration() + 1}, answer), "the answer outlasts a later drop")
}

func TestLocatedChunkOutlastsTheExclusionOfASiteThatWasLost(t *testing.T) {
	s := newScenario(t)
	healVan := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	located := s.lon.saveFileWithout("frame", s.van)
	s.runFor(time.Second)
	healLon := s.isolateSite(s.lon.site)
	healVan()
	s.runFor(outageDuration)
	s.van.pinned = s.van.readFile(s.lon.directory, "frame")
	require.NotNil(t, s.van.pinned)

	s.isolateSite(s.van.site)
	healLon() // It has not noticed the return of van.
	s.runFor(outageDuration)
	s.lon.saveFileWithout("frame", s.van)
	s.runFor(exclusionDuration)
	later := s.lon.overwriteFile("other", s.van)
	s.runFor(collectionDuration)
	require.Equal(t, []int{2, 0}, []int{s.countCopies(located), s.countCopies(later)})
}

func TestRevocationProtectsAChunkThatAnotherPartitionHasReleased(t *testing.T) {
	s := newScenario(t)
	healVan := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	located := s.lon.saveFileWithout("frame", s.van)
	s.runFor(time.Second)
	healHalves := s.cutLinksWhere(func(path link) bool {
		isWithLon := func(id core.SiteID) bool { return id == s.lon.id || id == s.syd.id }
		return isWithLon(path.from) != isWithLon(path.to)
	})
	healVan()
	s.runFor(outageDuration)
	s.lon.saveFileWithout("frame", s.van, s.mum)
	require.NotNil(t, s.van.readFile(s.lon.directory, "frame"))
	s.runFor(collectionDuration)
	s.isolateSite(s.van.site)
	healHalves()
	s.runFor(2 * exclusionDuration)
	require.Equal(t, 2, s.countCopies(located))
}

func TestPeerLocatesNoChunkThatMayStillBeDeleted(t *testing.T) {
	s := newScenario(t)
	healVan := s.isolateSite(s.van.site)
	healMum := s.isolateSite(s.mum.site)
	s.runFor(exclusionDuration)
	chunks := []*pb.Chunk{s.lon.saveFileWithout("frame", s.van, s.mum)}
	s.runFor(time.Second)
	countLocated := func(peer actor) int {
		located, err := peer.getView().LocateChunks(peer.id, s.van.id, chunks)
		require.NoError(t, err)
		return len(located)
	}
	require.Zero(t, countLocated(s.syd), "the exclusion is not revoked")
	s.isolateSite(s.lon.site)
	healVan()
	healMum()
	s.runFor(outageDuration)
	require.Equal(t, []int{1, 0}, []int{countLocated(s.syd), countLocated(s.mum)}, "mum is excluded from the chunk too")
}

func TestIntermediateVersionWaitsForAnExcludedSite(t *testing.T) {
	s := newScenario(t)
	s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	var chunks []*pb.Chunk
	for link := newLink(s.lon.directory, "live"); len(chunks) < 2; {
		if chunk := s.lon.uploadChunk(); !core.GetLocations(chunk).Contains(s.van.id.Location()) {
			commit := s.lon.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, s.lon.findInode(link).GetVersion(), chunk)
			commit.GetCommitFile().Version.Intermediate = true
			s.lon.requireSuccess(commit)
			chunks = append(chunks, chunk)
		}
	}
	s.runFor(collectionDuration)
	require.Equal(t, 2, s.countCopies(chunks[0]))
}

func TestGarbageWaitsForASiteThatWasExcludedAfterItsChunkWasAdded(t *testing.T) {
	s := newScenario(t)
	s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	seen := s.lon.saveFileWithout("frame", s.van, s.syd)
	s.runFor(time.Second)
	heal := s.isolateSite(s.syd.site)
	s.runFor(exclusionDuration)
	unseen := s.lon.overwriteFile("frame", s.van, s.syd)
	s.runFor(collectionDuration)
	require.Equal(t, []int{2, 0}, []int{s.countCopies(seen), s.countCopies(unseen)})
	heal()
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(seen))
}

func TestSiteDeletesNothingThatOnlyItHasReleased(t *testing.T) {
	s := newScenario(t)
	s.cutLinksWhere(func(path link) bool { return (path.from <= s.van.id) != (path.to <= s.van.id) })
	s.runFor(exclusionDuration)
	deleted := s.lon.overwriteFile("frame", s.mum, s.syd)
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(deleted), "each half of a symmetric partition deletes")

	kept := s.lon.overwriteFile("frame", s.mum, s.syd)
	s.isolateSite(s.lon.site)
	s.runFor(2 * exclusionDuration)
	require.Equal(t, 2, s.countCopies(kept))
}

func TestSiteIsNotExcludedFromWhatItsClientWrote(t *testing.T) {
	s := newScenario(t)
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool {
		return core.SiteID(envelope.GetSource()) == s.van.id && envelope.GetRequest() == nil
	}
	s.runFor(exclusionDuration)
	s.lon.saveFileWithout("frame", s.van)
	link, chunk := newLink(s.lon.directory, "frame"), s.lon.uploadChunk()
	for core.GetLocations(chunk).Contains(s.van.id.Location()) {
		chunk = s.lon.uploadChunk()
	}
	commit := s.lon.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, s.lon.findInode(link).GetVersion(), chunk)
	commit.Origin = uint32(s.van.id) // As if the request had arrived just before the exclusion ends.
	_, err := s.awaitCompletion(func(done completion) {
		s.lon.leader.stepEngine(func() { s.lon.leader.engine.Submit(s.lon.withRequestID(commit), nil, saveTimeout, done) })
	})
	require.NoError(t, err)
	later := s.lon.overwriteFile("frame", s.van)
	s.runFor(collectionDuration)
	require.Equal(t, []int{2, 0}, []int{s.countCopies(chunk), s.countCopies(later)})
}

func (a actor) withRequestID(mutation *pb.Mutation) *pb.Mutation {
	mutation.RequestId = &pb.RequestId{Lease: a.lease.GetId(), Sequence: a.allocateID()}
	return mutation
}

func TestReturningSiteHidesASnapshotOfADeletedChunk(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	chunk, directory := s.lon.saveFileWithout("frame", s.van), uint64(s.lon.directory)
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Directory: directory, Name: []byte("daily"), Nonce: 1}}})
	snapshot, err := s.lon.getView().GetSnapshotByName(s.lon.directory, []byte("daily"))
	require.NoError(t, err)
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_FinishSnapshot{FinishSnapshot: &pb.FinishSnapshot{Directory: directory, Id: snapshot.GetId()}}})
	s.lon.saveFileWithout("frame", s.van)
	s.runFor(collectionDuration)
	require.Equal(t, 2, s.countCopies(chunk), "the snapshot holds the expired version")

	position := s.lon.getStatus().Vector.Get(s.lon.id)
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Directory: directory, Id: snapshot.GetId()}}})
	ids, _, err := s.lon.getView().ListReviewable(s.lon.id, nil, core.MaxListCount)
	require.NoError(t, err)
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_ReviewPreserved{ReviewPreserved: &pb.ReviewPreserved{Ids: ids}}})
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(chunk))

	s.limitImports(s.lon, s.van, func() uint64 { return position })
	heal()
	s.runFor(collectionDuration)
	view, err := s.van.getView().OpenSnapshot(snapshot.GetId())
	require.NoError(t, err)
	inode, err := view.Lookup(s.lon.directory, []byte("frame"), true)
	require.NoError(t, err)
	require.Equal(t, chunk.GetId(), inode.GetVersion().GetChunks()[0].GetId())
	s.van.startChunkInquiries()
	s.runFor(outageDuration)
	require.Nil(t, s.van.showVersion(inode.GetId(), inode.GetVersion()))
}

func TestRetirementEndsTheExclusionsOfItsSite(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.runFor(exclusionDuration)
	deleted := s.lon.overwriteFile("frame", s.van)
	s.runFor(collectionDuration)
	require.Zero(t, s.countCopies(deleted))
	s.lon.destroy()
	heal()
	s.runFor(collectionDuration)
	require.Nil(t, s.van.openFile(newLink(s.lon.directory, "frame")))
	s.mum.requireAdministration(newRetireSite(s.lon.site, s.mum.site))
	s.runFor(time.Second)
	require.NotNil(t, s.van.openFile(newLink(s.lon.directory, "frame")))
}
