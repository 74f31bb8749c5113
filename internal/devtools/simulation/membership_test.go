package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRetirementAdoptsTheLongestPrefix(t *testing.T) {
	s := newScenario(t)
	s.withholdStream(s.van, s.lon)
	s.van.saveFile("frame")
	s.van.destroy()
	s.scheduleEvent(2*time.Second, func() { s.dropsMessage = nil })
	s.lon.requireAdministration(newRetireSite(s.van.site, s.syd.site))
	require.NotNil(t, s.lon.findInode(newLink(s.van.directory, "frame")))
	require.Equal(t, s.syd.id, s.lon.getOwner(s.van.directory))
	s.lon.makeDirectory(s.van.directory, "shot")
}

func TestFenceSurvivesALeaderChange(t *testing.T) {
	s := newScenario(t)
	s.van.retiring = true
	// mum reports its position, but does not learn of the retirement. Nor does van.
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		records := envelope.GetSegment().GetRecords()
		return path.to == s.van.id && envelope.GetAcknowledgement() == nil || len(records) > 0 && core.SiteID(records[0].GetSite()) == s.lon.id
	}
	s.lon.requireAdministration(newRetireSite(s.van.site, s.lon.site))
	s.cutLinksWhere(func(path link) bool { return path.to == s.mum.id && path.from != s.van.id })
	s.runFor(roundTrip)
	s.mum.stopLeaders()
	s.mum.electLeader()
	s.runFor(time.Second)
	s.van.requireFailure(core.KindUnreachable, s.van.newAppend(s.van.directory))
	require.Nil(t, s.mum.findInode(newLink(s.van.directory, logName)))
}

func TestHeirTakesWhatTheRetiredSiteWasBeingHanded(t *testing.T) {
	s := newScenario(t)
	s.van.destroy()
	s.mum.requireAdministration(newSetOwner(s.van.site, s.mum.directory))
	s.lon.requireAdministration(newRetireSite(s.van.site, s.lon.site))
	require.Equal(t, s.lon.id, s.lon.getOwner(s.mum.directory))
}

func TestRetiredSiteStopsServingWhenItReturns(t *testing.T) {
	s := newScenario(t)
	s.van.retiring = true
	heal := s.isolateSite(s.van.site)
	s.lon.requireAdministration(newRetireSite(s.van.site, s.lon.site))
	heal()
	s.runFor(time.Second)
	require.False(t, s.van.isServing())
}

func TestTwoLostSitesAreRetiredInTurn(t *testing.T) {
	s := newScenario(t)
	s.lon.destroy()
	s.van.destroy()
	_, err := s.syd.executeMutation(newRetireSite(s.van.site, s.syd.site))
	require.Equal(t, core.KindUnreachable, core.GetKind(err))
	s.syd.requireAdministration(newRetireSite(s.lon.site, s.syd.site))
	s.syd.requireAdministration(newRetireSite(s.van.site, s.syd.site))
	require.Equal(t, s.syd.id, s.syd.getOwner(core.RootInode))
}

func TestInvalidRetirementFencesNobody(t *testing.T) {
	s := newScenario(t)
	for _, invalid := range []*pb.Mutation{
		newRetireSite(s.lon.site, s.van.site), newRetireSite(s.van.site, s.van.site),
		newRetireSite(&site{id: 9}, s.lon.site), newRetireSite(s.van.site, &site{id: 99}),
	} {
		_, err := s.lon.executeMutation(invalid)
		require.Equal(t, core.KindInvalid, core.GetKind(err), "%v", invalid)
	}
	s.lon.makeDirectory(s.van.directory, "shot")
}

func TestNewSiteResumesItsCopyAfterAnOutage(t *testing.T) {
	checkInterruptedCopy(t, 1, func(added, _ *site) { added.scheduleEvent(2*outageDuration, added.isolateSite(added)) })
}

func TestNewSiteResumesItsCopyAfterALeaderChange(t *testing.T) {
	checkInterruptedCopy(t, 1, func(added, _ *site) { added.replaceLeader()() })
}

func TestNewSiteResumesItsCopyAfterALeaderChangeAtTheSource(t *testing.T) {
	checkInterruptedCopy(t, 1, func(_, source *site) { source.replaceLeader()() })
}

func TestNewSiteStartsAgainIfTheSourceLosesItsSnapshot(t *testing.T) {
	checkInterruptedCopy(t, 2, func(_, source *site) { source.releaseExports() })
}

// checkInterruptedCopy calls interrupt once a new site has installed a part of the state.
func checkInterruptedCopy(t *testing.T, expectedInstallationCount int, interrupt func(added, source *site)) {
	s := newScenario(t)
	s.faultsStopped = true
	added, isInterrupted := s.addSite(), false
	s.scheduleRepeatedly(time.Millisecond, func() bool {
		progress, err := added.getView().GetInstallProgress()
		require.NoError(t, err)
		isInterrupted = len(progress.GetMissingRanges()) == 2
		if isInterrupted {
			interrupt(added, s.getSite(core.SiteID(progress.GetSource())))
		}
		return !isInterrupted
	})
	// addSite asks a random site. If that is the new one, the transfer starts only after a timeout.
	s.lon.requireAdministration(&pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: &pb.AddSite{Site: uint32(added.id), Name: added.getName()}}})
	s.runFor(4 * outageDuration)
	require.True(t, isInterrupted)
	require.Equal(t, expectedInstallationCount, s.counts["installation"])
	actor{client: added.connectClient(), t: t}.makeDirectory(s.lon.directory, "shot")
}

func TestRestoredSiteWaitsForEveryPeer(t *testing.T) {
	s := newScenario(t)
	backup := s.van.createCheckpoint()
	// Only mum gets the frame, and only its heartbeats reach van afterwards.
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		return envelope.GetSegment() != nil && path.to != s.mum.id
	}
	s.van.saveFile("frame")
	s.van.restoreBackup(backup, true)
	s.runFor(time.Minute)
	require.False(t, s.van.isServing())
	s.van.requireFailure(core.KindUnavailable, s.van.newAppend(s.van.directory))

	s.dropsMessage = nil
	s.runFor(2 * time.Second)
	require.True(t, s.van.isServing())
	require.NotNil(t, s.van.findInode(newLink(s.van.directory, "frame")))
	require.Zero(t, s.counts["state transfer"])
}

func TestUnannouncedRestoreIsDetected(t *testing.T) {
	for name, divergentCount := range map[string]int{"behind": 0, "forked and behind": 1, "forked and ahead": 4} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			backup := s.van.createCheckpoint()
			s.dropsMessage = func(_ link, envelope *pb.Envelope) bool { return envelope.GetStabilityReport() != nil } // Nothing is trimmed.
			s.van.connectClient()
			s.van.saveFile("frame")
			heal := s.isolateSite(s.van.site)
			s.runFor(roundTrip)
			s.van.restoreBackup(backup, false)
			for range divergentCount {
				s.van.connectClient()
			}
			heal()
			s.runFor(outageDuration)
			require.Equal(t, 1, s.counts["recovery"])
			require.NotNil(t, s.van.findInode(newLink(s.van.directory, "frame")))
			leases, err := s.van.getView().ListLeases(s.van.id)
			require.NoError(t, err)
			require.Empty(t, leases, "two clients may hold one lease ID")
		})
	}
}

func TestRestoredSiteCopiesTheStateIfStreamsAreTrimmed(t *testing.T) {
	s := newScenario(t)
	backup := s.van.createCheckpoint()
	s.lon.saveFile("frame")
	s.runFor(time.Minute)
	s.van.restoreBackup(backup, false)
	s.runFor(outageDuration)
	require.Equal(t, 1, s.counts["state transfer"])
	require.NotNil(t, s.van.findInode(newLink(s.lon.directory, "frame")))
}

func TestResponseFromBeforeARestoreIsNotBelieved(t *testing.T) {
	s := newScenario(t)
	backup := s.van.createCheckpoint()
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool { return envelope.GetSegment() != nil }
	save := s.lon.startRequest(s.lon.newAppend(s.van.directory))
	s.runFor(2 * roundTrip) // lon has the response, but no site has the record.
	s.van.restoreBackup(backup, true)
	s.dropsMessage = nil
	s.runFor(outageDuration)
	require.Equal(t, &pendingRequest{finished: true}, save)
	require.NotNil(t, s.lon.findInode(newLink(s.van.directory, logName)))
}

func TestSyncAtTheOnlySiteFailsWhenTheTermEnds(t *testing.T) {
	s := newSimulation(1, 1, newLogger(t))
	var syncError error
	s.sites[0].leader.engine.Sync(time.Second, func(_ []core.SiteID, err error) { syncError = err })
	s.close()
	require.Equal(t, core.KindUnavailable, core.GetKind(syncError))
}

// Each append's record has only its suffix, and the peers have deleted the bytes of the merged tails.
func TestRestoredSiteRecoversAppendsWhoseInlineBytesWereCollected(t *testing.T) {
	s := newScenario(t)
	s.recordRetention = time.Minute
	for _, restarted := range s.sites {
		restarted.stopLeaders()
		restarted.electLeader()
	}
	backup := s.van.createCheckpoint()
	for range 12 {
		s.van.requireSuccess(s.van.newAppend(s.van.directory))
	}
	s.runFor(5 * time.Second)
	s.van.restoreBackup(backup, true)
	s.runFor(5 * time.Second)
	require.True(t, s.van.isServing())
	s.van.checkLog(s.van.directory, s.acknowledgedLines[s.van.directory])
}

func TestNewSiteIsNeverTheOnlyPeerThatKnowsOfItsAddition(t *testing.T) {
	s := newScenario(t)
	backup := s.lon.createCheckpoint()
	added := s.createSite()
	added.electLeader()
	added.startCollector()
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		return envelope.GetSegment() != nil && path.to != added.id
	}
	addition := &pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: &pb.AddSite{Site: uint32(added.id), Name: added.getName()}}}
	s.lon.requireAdministration(addition)
	s.runFor(5 * time.Second)
	require.False(t, added.isServing())

	s.lon.restoreBackup(backup, true)
	s.dropsMessage = nil
	s.runFor(5 * time.Second)
	s.lon.requireAdministration(addition)
}
