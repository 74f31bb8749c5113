package simulation

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// TestTailSeeds has two sites lose each other, and then retires or restores one, often before the other has its saves.
func TestTailSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, logger *slog.Logger) (Summary, error) {
		s := newSimulation(seed, 2, logger)
		defer s.close()
		s.createBucket()
		s.createFixtures()
		s.startWorkload()
		if isUpgradeSeed(seed) {
			s.scheduleEvent(s.drawDuration(2*time.Second), func() { s.submitAdminMutation(newRaiseClusterVersion) })
		}
		s.runFor(s.drawDuration(3 * time.Second))
		victim := drawElement(s, s.sites)
		repair := drawElement(s, []func() func(){
			func() func() { return s.isolateSite(victim) },
			func() func() { return s.cutLinksWhere(func(path link) bool { return path.from == victim.id }) },
			func() func() { victim.losePower(); return victim.electLeader },
		})()
		s.scheduleEvent(core.OutageTimeout+s.drawDuration(faultDuration), repair)
		s.runFor(core.OutageTimeout)
		s.startFaults()
		s.runFor(faultDuration)
		s.stopFaults()
		s.runFor(5 * time.Second)
		s.workloadStopped = true
		s.checkFinalState()
		return Summary{Counts: s.counts}, s.violation
	})
}

// newTwoSiteScenario leaves lon, van and a bucket.
func newTwoSiteScenario(t *testing.T) *scenario {
	s := newScenario(t)
	s.createBucket()
	for _, retired := range []actor{s.mum, s.syd} {
		retired.destroy()
		s.lon.requireAdministration(newRetireSite(retired.site, s.lon.site))
	}
	s.runFor(5 * time.Second)
	return s
}

func TestTailIsRemovedOnceThePeerHasIt(t *testing.T) {
	s := newTwoSiteScenario(t)
	heal := s.isolateSite(s.van.site)
	s.lon.saveFile("first")
	s.runFor(outageDuration)
	s.lon.replaceLeader()()
	s.lon.saveFile("second")
	require.NotEmpty(t, s.bucket.objects[s.lon.id])
	heal()
	s.runFor(outageDuration)
	require.Empty(t, s.bucket.objects[s.lon.id])
}

func TestSiteWithoutPeerAndBucketCommitsNoSave(t *testing.T) {
	s := newTwoSiteScenario(t)
	s.isolateSite(s.lon.site)
	s.bucket.cutSites = core.NewLocationSet(s.lon.id.Location())
	s.runFor(outageDuration)
	require.Less(t, s.measureDuration(func() { s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.lon.directory)) }), roundTrip)
	require.Nil(t, s.lon.findInode(newLink(s.lon.directory, logName)))
}

func TestRetirementNeedsTheTailAndFencesIt(t *testing.T) {
	s := newTwoSiteScenario(t)
	s.isolateSite(s.lon.site)
	s.lon.saveFile("frame")
	s.lon.retiring, s.bucket.cutSites = true, core.NewLocationSet(s.van.id.Location())
	_, err := s.van.executeMutation(newRetireSite(s.lon.site, s.van.site))
	require.ErrorContains(t, err, "the bucket may have saves")
	s.bucket.cutSites = 0
	s.van.requireAdministration(newRetireSite(s.lon.site, s.van.site))
	require.NotNil(t, s.van.findInode(newLink(s.lon.directory, "frame")))
	s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.lon.directory))
}

func TestTailRevealsAnUnannouncedRestore(t *testing.T) {
	s := newTwoSiteScenario(t)
	backup, heal := s.lon.createCheckpoint(), s.isolateSite(s.lon.site)
	s.lon.saveFile("frame")
	s.lon.restoreBackup(backup, false)
	heal()
	s.runFor(2 * time.Second)
	_, err := s.awaitCompletion(func(done completion) { s.lon.leader.engine.ConfirmState(func(err error) { done(nil, err) }) })
	require.Error(t, err)
	s.runFor(outageDuration)
	require.NotNil(t, s.lon.findInode(newLink(s.lon.directory, "frame")))
}

func TestInlineBytesThatARuleExcludesStayOutOfTheTail(t *testing.T) {
	s := newTwoSiteScenario(t)
	s.isolateSite(s.lon.site)
	save := s.lon.startRequest(s.lon.newAppend(s.lon.directory))
	s.runFor(roundTrip)
	source := policySource + "  - {name: residency, match: '/site1/**', exclude_from: [bucket]}\n"
	s.lon.submitMutation(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte(source)}}}, ignoreOutcome)
	s.runFor(outageDuration)
	require.Equal(t, core.KindUnreachable, core.GetKind(save.err))
	require.Empty(t, s.bucket.objects[s.lon.id])
}

func TestSyncAppliesTheRenamesInTheTailOfAnAncestorsOwner(t *testing.T) {
	s := newTwoSiteScenario(t)
	show := s.lon.makeDirectory(s.lon.directory, "show")
	s.runFor(roundTrip)
	shot := s.van.makeDirectory(show, "shot")
	s.isolateSite(s.lon.site)
	s.lon.requireSuccess(newRename(newLink(s.lon.directory, "show"), newLink(s.lon.directory, "renamed")))
	syncShot := func(done completion) { s.van.syncDirectory(shot, done) }
	s.bucket.cutSites = core.NewLocationSet(s.van.id.Location())
	_, err := s.awaitCompletion(syncShot)
	require.Equal(t, core.KindUnreachable, core.GetKind(err))
	s.bucket.cutSites = 0
	_, err = s.awaitCompletion(syncShot)
	require.NoError(t, err)
	require.NotNil(t, s.van.findInode(newLink(s.lon.directory, "renamed")))
}

func TestElectionDuringThePeersOutageFailsNoSave(t *testing.T) {
	s := newTwoSiteScenario(t)
	s.bucket.latency = 300 * time.Millisecond
	s.isolateSite(s.van.site)
	s.runFor(outageDuration)
	s.lon.replaceLeader()()
	s.lon.saveFile("frame")
}
