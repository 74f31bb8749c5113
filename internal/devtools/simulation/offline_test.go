package simulation

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// catchUpDuration lets every connected site import all that it may.
const catchUpDuration = 3 * time.Second

func TestOfflineSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, logger *slog.Logger) (Summary, error) {
		return runSeedWith(seed, logger, (*simulation).startOfflineFaults)
	})
}

func (s *scenario) beginOfflineMode(offline actor) (heal func()) {
	reconnect := s.isolateSite(offline.site)
	s.runFor(outageDuration)
	offline.requireAdministration(newBeginOfflineMode())
	return func() {
		reconnect()
		s.runFor(catchUpDuration)
	}
}

func (a actor) copyFromBacklog(chunk *pb.Chunk) {
	a.drainBacklog(func(entry namespace.BacklogEntry) bool { return bytes.Equal(entry.GetChunk().GetId(), chunk.GetId()) })
	a.runFor(catchUpDuration)
}

func (a actor) listNames(directory core.InodeID) (names []string) {
	entries, _, err := a.getView().ListEntries(directory, nil, core.MaxListCount, namespace.DetailType)
	require.NoError(a.t, err)
	for _, entry := range entries {
		names = append(names, string(entry.GetName()))
	}
	return names
}

func TestConnectedSiteCannotBeginOfflineMode(t *testing.T) {
	s := newScenario(t)
	_, err := s.mum.executeMutation(newBeginOfflineMode())
	require.ErrorContains(t, err, "site3 is not cut off")
	require.False(t, s.mum.isOffline())
}

func TestOfflineRecordsLeaveInOrderAfterTheirSecondCopies(t *testing.T) {
	s := newScenario(t)
	heal := s.beginOfflineMode(s.mum)
	first, second := s.mum.saveFile("1.exr"), s.mum.saveFile("2.exr")
	s.mum.requireSuccess(s.mum.newAppend(s.mum.directory))
	// It moves a chunk of the backlog to another offset.
	link := newLink(s.mum.directory, "1.exr")
	s.mum.requireSuccess(s.mum.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, s.mum.findInode(link).GetVersion(), s.mum.newInlineChunk(), proto.CloneOf(first)))
	unprotected, err := s.mum.getView().ListUnprotectedInodes(0, core.MaxListCount)
	require.NoError(t, err)
	require.Len(t, unprotected, 2)
	s.mum.losePower()
	s.mum.electLeader()
	heal()

	s.mum.copyFromBacklog(second)
	require.Empty(t, s.lon.listNames(s.mum.directory))
	s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.mum.directory))
	s.mum.requireFailure(core.KindUnreachable, s.mum.newAppend(s.lon.directory))
	_, err = s.awaitCompletion(func(done completion) { s.lon.syncDirectory(s.mum.directory, done) })
	require.Equal(t, core.KindUnreachable, core.GetKind(err))

	s.mum.copyFromBacklog(first)
	require.Equal(t, []string{"1.exr", "2.exr", logName}, s.lon.listNames(s.mum.directory))
	require.False(t, s.mum.isOffline())
	s.lon.requireSuccess(s.lon.newAppend(s.mum.directory))

	s.isolateSite(s.mum.site)
	s.runFor(outageDuration)
	s.mum.requireFailure(core.KindUnreachable, s.mum.newAppend(s.mum.directory))
}

func TestSiteLostDuringItsDrainLeavesNoDanglingName(t *testing.T) {
	s := newScenario(t)
	heal := s.beginOfflineMode(s.mum)
	copied := s.mum.saveFile("copied.exr")
	s.mum.saveFile("lost.exr")
	s.mum.requireSuccess(s.mum.newAppend(s.mum.directory))
	heal()
	s.mum.copyFromBacklog(copied)
	s.mum.destroy()
	s.lon.requireAdministration(newRetireSite(s.mum.site, s.lon.site))

	require.Equal(t, []string{"copied.exr"}, s.van.listNames(s.mum.directory))
	chunk, _, err := s.lon.getView().FindChunk(core.ChunkID(copied.GetId()))
	require.NoError(t, err)
	require.Equal(t, 1, core.GetLocations(chunk).Len())
}

func TestSiteIsNotAddedBehindABacklog(t *testing.T) {
	s := newScenario(t)
	heal := s.beginOfflineMode(s.lon)
	chunk := s.lon.saveFile("frame.exr")
	heal()
	_, err := s.lon.executeMutation(&pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: &pb.AddSite{Site: 5, Name: "site5"}}})
	s.lon.copyFromBacklog(chunk)
	require.ErrorContains(t, err, "1 chunks await their second copy")

	added := s.addSite()
	s.runFor(catchUpDuration + outageDuration)
	require.True(t, added.isServing())
}

func TestOfflineModeEndsWhileTheSiteKeepsSaving(t *testing.T) {
	s := newScenario(t)
	heal := s.beginOfflineMode(s.mum)
	s.mum.saveFile("frame.exr")
	s.mum.startBacklogDrainer()
	isStopped := false
	for range 4 {
		writer := s.mum.connectClient()
		var appendLine completion
		appendLine = func(_ *pb.MutationResult, err error) {
			s.checkError(err)
			s.scheduleEvent(s.drawDuration(roundTrip/4), func() {
				if !isStopped {
					writer.submitRequest(writer.newAppend(s.mum.directory), appendLine)
				}
			})
		}
		appendLine(nil, nil)
	}
	heal()
	s.runFor(catchUpDuration)
	require.False(t, s.mum.isOffline())
	isStopped = true
	s.runFor(catchUpDuration)
}

func TestDeferredCopyObeysARuleAppliedDuringTheCut(t *testing.T) {
	s := newScenario(t)
	heal := s.beginOfflineMode(s.mum)
	chunk := s.mum.saveFile("frame.exr")
	source := policySource + "  - {match: '/site3/**', confine_to: [site3, site4]}\n"
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte(source)}}})
	heal()
	forbidden := &pb.DeferredCopy{Inode: s.mum.findInode(newLink(s.mum.directory, "frame.exr")).GetId(), ChunkId: chunk.GetId(), Location: uint32(s.lon.id)}
	s.mum.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_AddDeferredCopies{AddDeferredCopies: &pb.AddDeferredCopies{Copies: []*pb.DeferredCopy{forbidden}}}})
	require.EqualValues(t, 1, s.mum.getStatus().Offline.GetChunkCount())

	s.mum.copyFromBacklog(chunk)
	imported, _, err := s.van.getView().FindChunk(core.ChunkID(chunk.GetId()))
	require.NoError(t, err)
	require.Equal(t, core.NewLocationSet(s.mum.id.Location(), s.syd.id.Location()), core.GetLocations(imported))
}

func TestBackupFromOfflineModeAdoptsTheCopiesThatItsPeersKnow(t *testing.T) {
	s := newScenario(t)
	heal := s.beginOfflineMode(s.mum)
	chunk := s.mum.saveFile("frame.exr")
	backup := s.mum.createCheckpoint()
	heal()
	s.mum.copyFromBacklog(chunk)
	s.mum.restoreBackup(backup, false)
	s.runFor(outageDuration)

	require.False(t, s.mum.isOffline())
	restored, _, err := s.mum.getView().FindChunk(core.ChunkID(chunk.GetId()))
	require.NoError(t, err)
	require.Equal(t, 2, core.GetLocations(restored).Len())
}
