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

// TestTailRollbackSeeds rolls back a site that has saved without its peer, unannounced and often while neither reaches the bucket.
func TestTailRollbackSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, logger *slog.Logger) (Summary, error) {
		s := newSimulation(seed, 2, logger)
		defer s.close()
		s.createBucket()
		s.createFixtures()
		s.startWorkload()
		if isUpgradeSeed(seed) {
			s.submitAdminMutation(newRaiseClusterVersion)
		}
		s.faultRate = drawElement(s, []float64{0, 0.002, 0.02})
		s.runFor(2*time.Second + s.drawDuration(3*time.Second))
		victim := drawElement(s, s.sites)
		if s.drawChance(0.3) {
			victim.stopInOrder()
			victim.electLeader()
			s.runFor(s.drawDuration(4 * time.Second))
		}
		heal := s.isolateSite(victim)
		s.runFor(s.drawDuration(drawElement(s, []time.Duration{time.Second, core.OutageTimeout})))
		backup := victim.createCheckpoint()
		s.runFor(core.OutageTimeout + s.drawDuration(faultDuration/3))
		s.bucket.cutSites = drawElement(s, []core.LocationSet{0, core.NewLocationSet(victim.id.Location()), core.AllLocations, core.AllLocations})
		// Without a tail nothing reveals the rollback, and the model has no timeout for the leases that it revives.
		victim.restoreBackup(backup, len(s.bucket.objects[victim.id]) == 0)
		s.scheduleEvent(s.drawDuration(core.OutageTimeout), heal)
		for _, elected := range s.sites {
			s.scheduleEvent(s.drawDuration(faultDuration), func() { elected.replaceLeader()() })
		}
		s.runFor(core.OutageTimeout + s.drawDuration(faultDuration/2))
		s.bucket.cutSites = 0
		s.runFor(faultDuration / 2)
		s.stopFaults()
		s.workloadStopped = true
		s.checkFinalState()
		return Summary{Counts: s.counts}, s.violation
	})
}

// stopInOrder stops every voter of the site as SIGTERM does.
func (s *site) stopInOrder() {
	hasEnded := false
	s.leader.stepEngine(func() { s.leader.engine.SuspendTail(func(error) { hasEnded = true }) })
	for !hasEnded && s.violation == nil {
		s.runFor(10 * time.Millisecond)
	}
	s.losePower()
}

func TestPeerAcknowledgesNoForkOfAnUnreadTail(t *testing.T) {
	s := newTwoSiteScenario(t)
	heal := s.isolateSite(s.lon.site)
	s.runFor(time.Second)
	backup := s.lon.createCheckpoint()
	s.lon.saveFile("frame")
	s.bucket.cutSites = core.AllLocations
	s.lon.restoreBackup(backup, false)
	heal()
	s.runFor(time.Minute)
	_, err := s.lon.executeMutation(s.lon.newAppend(s.lon.directory))
	require.ErrorContains(t, err, "the bucket may have saves that it lacks")
	s.van.saveFile("own")
	s.bucket.cutSites = core.NewLocationSet(s.lon.id.Location())
	s.runFor(2 * outageDuration)
	require.True(t, s.lon.isServing())
	require.NotNil(t, s.lon.findInode(newLink(s.lon.directory, "frame")))
	s.bucket.cutSites = 0
}

func TestSyncFailsWhileTheOwnersTailIsUnread(t *testing.T) {
	s := newTwoSiteScenario(t)
	heal := s.isolateSite(s.lon.site)
	s.runFor(time.Second)
	backup := s.lon.createCheckpoint()
	s.lon.saveFile("frame")
	s.bucket.cutSites = core.AllLocations
	s.lon.restoreBackup(backup, false)
	heal()
	s.runFor(outageDuration)
	syncAt := func(caller actor) error {
		_, err := s.awaitCompletion(func(done completion) { caller.syncDirectory(s.lon.directory, done) })
		return err
	}
	require.Error(t, syncAt(s.van))
	require.ErrorContains(t, syncAt(s.lon), "the bucket may have saves that it lacks")
	s.bucket.cutSites = 0
	s.runFor(2 * outageDuration)
	for _, caller := range []actor{s.van, s.lon} {
		require.NoError(t, syncAt(caller))
		require.NotNil(t, caller.findInode(newLink(s.lon.directory, "frame")))
	}
}

func TestSyncWaitsForTheHoldAfterAPowerLoss(t *testing.T) {
	s := newTwoSiteScenario(t)
	s.bucket.latency = 500 * time.Millisecond
	for _, caller := range []actor{s.van, s.lon} {
		s.lon.losePower()
		s.lon.electLeader()
		_, err := s.awaitCompletion(func(done completion) { caller.syncDirectory(s.lon.directory, done) })
		require.NoError(t, err)
		s.runFor(outageDuration)
	}
}

func TestRestartedSiteSavesIfEitherSiteReachesTheBucket(t *testing.T) {
	s := newTwoSiteScenario(t)
	for _, cut := range []actor{s.lon, s.van} {
		s.bucket.cutSites = core.NewLocationSet(cut.id.Location())
		s.lon.losePower()
		s.runFor(outageDuration)
		s.lon.electLeader()
		s.lon.saveFile(cut.getName())
	}
}

func TestSitesThatStoppedInOrderSaveWithoutTheBucket(t *testing.T) {
	s := newTwoSiteScenario(t)
	s.bucket.cutSites = core.AllLocations
	s.lon.stopInOrder()
	s.runFor(outageDuration)
	s.van.losePower()
	s.van.electLeader()
	s.lon.electLeader()
	s.lon.saveFile("frame")

	s.lon.losePower() // It has had no permit since.
	s.lon.electLeader()
	s.lon.saveFile("other")
	s.bucket.cutSites = 0
}

func TestStopOfOneVoterKeepsTheTail(t *testing.T) {
	s := newTwoSiteScenario(t)
	stopLeader := func() {
		_, err := s.awaitCompletion(func(done completion) { s.lon.leader.engine.SuspendTail(func(err error) { done(nil, err) }) })
		require.NoError(t, err)
		s.lon.replaceLeader()()
		s.runFor(2 * time.Second)
	}
	stopLeader()
	s.isolateSite(s.van.site)
	s.lon.saveFile("first")
	stopLeader()
	s.lon.saveFile("second")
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
