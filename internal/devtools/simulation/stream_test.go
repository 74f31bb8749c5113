package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestDurableCommitTakesOneRoundTrip(t *testing.T) {
	s := newScenario(t)
	s.isolateSite(s.syd.site) // A silent peer delays nobody.
	for _, directory := range []core.InodeID{s.lon.directory, s.van.directory} {
		duration := s.measureDuration(func() { s.lon.requireSuccess(s.lon.newAppend(directory)) })
		require.GreaterOrEqual(t, duration, roundTrip)
		require.Less(t, duration, roundTrip+commitAllowance)
	}
}

func TestOwnerCatchesUpToTheCallerFirst(t *testing.T) {
	s := newScenario(t)
	s.withholdStream(s.mum, s.van)
	s.mum.saveFile("frame")
	manifest := s.lon.startRequest(s.lon.newAppend(s.van.directory))
	s.runFor(2 * time.Second)
	require.Nil(t, s.van.findInode(newLink(s.van.directory, logName)), "the manifest overtook the frame")
	s.dropsMessage = nil
	s.runFor(2 * time.Second)
	require.Equal(t, &pendingRequest{finished: true}, manifest)
}

func TestRetryAfterLeaderAndOwnerChangeTakesEffectOnce(t *testing.T) {
	s := newScenario(t)
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		return path.to == s.lon.id && envelope.GetResponse() != nil
	}
	retried := s.lon.startRequest(s.lon.newAppend(s.van.directory))
	s.runFor(roundTrip)
	s.van.requireSuccess(s.van.newAppend(s.van.directory))
	s.van.requireAdministration(newSetOwner(s.mum.site, s.van.directory))
	s.van.stopLeaders()
	s.van.electLeader()
	s.dropsMessage = nil
	s.runFor(2 * time.Second)
	require.Equal(t, &pendingRequest{finished: true}, retried)
	require.EqualValues(t, 2, s.lon.findInode(newLink(s.van.directory, logName)).GetVersion().GetNumber())
}

func TestRemoteElectionStallsARequestBriefly(t *testing.T) {
	const electionDuration = time.Second
	s := newScenario(t)
	s.van.stopLeaders()
	s.scheduleEvent(electionDuration, s.van.electLeader)
	duration := s.measureDuration(func() { s.lon.requireSuccess(s.lon.newAppend(s.van.directory)) })
	require.Less(t, duration, electionDuration+2*roundTrip)
}

func TestRequestIsRepeatedSoonAfterALongLoss(t *testing.T) {
	s := newScenario(t)
	for lossDuration := time.Second; lossDuration < core.OutageTimeout; lossDuration += time.Second {
		endTime := s.now + lossDuration
		s.dropsMessage = func(_ link, envelope *pb.Envelope) bool { return envelope.GetRequest() != nil && s.now < endTime }
		require.Less(t, s.measureDuration(func() { s.lon.requireSuccess(s.lon.newAppend(s.van.directory)) }), lossDuration+2*time.Second)
	}
}

// TCP delivers what it held during a cut first. Such a heartbeat understates the peer's uptime and overstates the round trip.
func TestRequestSentAfterAStaleHeartbeatIsRepeatedSoon(t *testing.T) {
	s := newScenario(t)
	var stale *pb.Envelope
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		if stale == nil && path == (link{s.van.id, s.lon.id}) && envelope.GetHeartbeat() != nil {
			stale = envelope
		}
		return path.from == s.van.id || path.to == s.van.id
	}
	s.runFor(time.Minute)
	s.lon.leader.stepEngine(func() { s.lon.leader.engine.Receive(s.van.id, stale) })
	s.dropsMessage = func(link, *pb.Envelope) bool { return false }
	require.Less(t, s.measureDuration(func() { s.lon.requireSuccess(s.lon.newAppend(s.van.directory)) }), 2*time.Second)
}

func TestStalledLeaderDoesNotBlameOtherSites(t *testing.T) {
	s := newScenario(t)
	s.lon.leader.startedAt -= 2 * core.OutageTimeout
	s.lon.requireSuccess(s.lon.newMakeDirectory(newLink(s.van.directory, "shot")))
}

func TestTrafficIsRelayedAroundDeadLinks(t *testing.T) {
	for name, isCut := range map[string]func(link) bool{
		"both ways":    func(path link) bool { return path.from+path.to == 3 },
		"requests":     func(path link) bool { return path == link{1, 2} },
		"responses":    func(path link) bool { return path == link{2, 1} },
		"one-way ring": func(path link) bool { return path.from != path.to%4+1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.cutLinksWhere(isCut)
			s.lon.requireSuccess(s.lon.newAppend(s.van.directory))
			s.runFor(outageDuration)
			duration := s.measureDuration(func() { s.lon.requireSuccess(s.lon.newAppend(s.van.directory)) })
			require.Less(t, duration, 2*roundTrip+commitAllowance)
		})
	}
}

func TestFetchLeavesASourceWhoseBulkChannelIsStalled(t *testing.T) {
	s := newScenario(t)
	s.withholdStream(s.van, s.lon)
	s.van.saveFile("frame")
	// Heartbeats pass, as they do when a link keeps its connections but admits no new one.
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		return path == link{s.van.id, s.lon.id} && envelope.GetChannel() != 0
	}
	s.runFor(3 * time.Second)
	require.NotNil(t, s.lon.findInode(newLink(s.van.directory, "frame")))
}

func TestOutageFailsInBoundedTimeAndThenAtOnce(t *testing.T) {
	s := newScenario(t)
	s.isolateSite(s.van.site)
	forward := func() { s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.van.directory)) }
	require.Less(t, s.measureDuration(forward), outageDuration)
	require.Less(t, s.measureDuration(forward), commitAllowance)
}

func TestBacklogOfACutOfAnyDurationFailsChangesInBoundedTime(t *testing.T) {
	for _, cutDuration := range []time.Duration{2 * time.Second, core.OutageTimeout - time.Second, outageDuration} {
		t.Run(cutDuration.String(), func(t *testing.T) {
			s := newScenario(t)
			heal := s.isolateSite(s.van.site)
			s.withholdStream(s.lon, s.van) // As a few large records on a slow link.
			s.lon.createFiles(s.lon.directory, 3)
			s.runFor(cutDuration)
			heal()
			s.runFor(time.Second)
			for _, pair := range [][2]actor{{s.van, s.lon}, {s.lon, s.van}} {
				forward := func() { pair[0].requireFailure(core.KindUnreachable, pair[0].newAppend(pair[1].directory)) }
				require.Less(t, s.measureDuration(forward), core.OutageTimeout)
				require.Less(t, s.measureDuration(forward), commitAllowance)
			}
			s.dropsMessage = nil
			s.runFor(core.RemoteTimeout)
			s.van.requireSuccess(s.van.newAppend(s.lon.directory))
		})
	}
}

func TestElectionLateInACutDoesNotHideTheCut(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.withholdStream(s.lon, s.van)
	s.lon.createFiles(s.lon.directory, 3)
	s.runFor(core.OutageTimeout - 2*time.Second)
	s.van.replaceLeader()()
	heal()
	s.runFor(2 * core.OutageTimeout)
	for _, peer := range s.lon.leader.engine.GetPeerStatus() {
		require.Equal(t, core.SiteID(peer.GetSite()) == s.van.id, peer.GetOutageNanoseconds() > 0, "the outage of site %d", peer.GetSite())
	}
	require.Less(t, s.measureDuration(func() { s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.van.directory)) }), commitAllowance)
}

func TestSlowHeartbeatsOfAReturningSiteFailNoChange(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.lon.createFiles(s.lon.directory, 3)
	s.runFor(outageDuration)
	for path := range s.latencies {
		s.latencies[path] = 800 * time.Millisecond
	}
	heal()
	s.runFor(2 * time.Second)
	s.lon.requireSuccess(s.lon.newAppend(s.van.directory))
}

func TestStallOrElectionOfALaggingSiteFailsNoChange(t *testing.T) {
	const silence = core.OutageTimeout - 2*time.Second
	for name, silenceSite := range map[string]func(*site){
		"stall": func(silent *site) { silent.leader.stallEndTime = silent.now + silence },
		"election": func(silent *site) {
			silent.stopLeaders()
			silent.scheduleEvent(silence, silent.electLeader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.withholdStream(s.lon, s.van)
			s.lon.createFiles(s.lon.directory, 3)
			silenceSite(s.van.site)
			s.runFor(silence + 2*core.OutageTimeout)
			requests := []*pendingRequest{s.van.startRequest(s.van.newAppend(s.lon.directory)), s.lon.startRequest(s.lon.newAppend(s.van.directory))}
			s.runFor(2 * time.Second)
			s.dropsMessage = nil
			s.runFor(core.OutageTimeout)
			require.Equal(t, []*pendingRequest{{finished: true}, {finished: true}}, requests)
		})
	}
}

func TestRepeatedShortCutsFailNoChange(t *testing.T) {
	s := newScenario(t)
	for range 4 {
		heal := s.isolateSite(s.van.site)
		forwarded := s.van.startRequest(s.van.newAppend(s.lon.directory))
		s.lon.saveFile("frame")
		s.runFor(core.OutageTimeout - 2*time.Second)
		heal()
		s.runFor(3 * time.Second)
		require.Equal(t, &pendingRequest{finished: true}, forwarded)
	}
}

func TestRequestsOfASiteThatReceivesNothingDoNotHideItsOutage(t *testing.T) {
	s := newScenario(t)
	s.cutLinksWhere(func(path link) bool { return path.to == s.van.id })
	s.scheduleEvent(core.OutageTimeout-time.Second, func() { s.van.startRequest(s.van.newAppend(s.lon.directory)) })
	require.Less(t, s.measureDuration(func() { s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.van.directory)) }), core.RemoteTimeout)
}

func TestElectionDoesNotRestartTheDetectionOfAnOutage(t *testing.T) {
	s := newScenario(t)
	heal := s.isolateSite(s.van.site)
	s.runFor(core.OutageTimeout - 2*time.Second)
	s.lon.stopLeaders()
	s.lon.electLeader()
	require.Less(t, s.measureDuration(func() { s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.van.directory)) }), 3*time.Second)

	s.lon.stopLeaders()
	heal()
	s.lon.electLeader()
	s.lon.requireSuccess(s.lon.newAppend(s.van.directory))
}

func TestIsolatedSiteCommitsNoDurableChange(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("frame")
	heal := s.isolateSite(s.lon.site)
	s.runFor(outageDuration)
	s.lon.makeDirectory(s.lon.directory, "scratch")
	vector := s.lon.getStatus().Vector
	rename := newRename(newLink(s.lon.directory, "frame"), newLink(s.lon.directory, "renamed"))
	require.Less(t, s.measureDuration(func() { s.lon.requireFailure(core.KindUnreachable, rename) }), commitAllowance)
	require.Less(t, s.measureDuration(func() {
		_, err := s.lon.executeRequest(s.lon.newAppend(s.lon.directory))
		require.InDelta(t, outageDuration, core.GetOutageDuration(err), float64(time.Second))
	}), commitAllowance)
	require.Equal(t, vector, s.lon.getStatus().Vector)

	heal()
	s.runFor(time.Second)
	s.lon.saveFile("frame")
}

func TestDelayedRequestExpiresWithItsCaller(t *testing.T) {
	s := newScenario(t)
	var delayed *pb.Envelope
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool {
		if envelope.GetRequest().GetMutation() != nil {
			delayed = envelope
		}
		return envelope == delayed
	}
	s.lon.requireFailure(core.KindTimeout, s.lon.newAppend(s.van.directory))
	s.deliverMessage(link{s.lon.id, s.van.id}, "", delayed)
	s.runFor(time.Second)
	require.Nil(t, s.van.findInode(newLink(s.van.directory, logName)))
}

func TestRecordsOfADeadSiteReachEverySurvivor(t *testing.T) {
	s := newScenario(t)
	s.withholdStream(s.van, s.mum)
	s.van.saveFile("frame")
	s.van.stopLeaders()
	s.dropsMessage = nil
	s.runFor(2 * time.Second)
	require.NotNil(t, s.mum.findInode(newLink(s.van.directory, "frame")))
	s.van.electLeader()
}

func TestSyncFailsOnlyIfAnUnreachableSiteIsAnOwner(t *testing.T) {
	s := newScenario(t)
	syncAtMum := func(directory core.InodeID) error {
		_, err := s.awaitCompletion(func(done completion) { s.mum.syncDirectory(directory, done) })
		return err
	}
	s.isolateSite(s.syd.site)
	s.runFor(outageDuration)
	s.van.makeDirectory(s.van.directory, "shot")
	require.NoError(t, syncAtMum(s.van.directory))
	require.NotNil(t, s.mum.findInode(newLink(s.van.directory, "shot")))
	require.Equal(t, core.KindUnreachable, core.GetKind(syncAtMum(s.syd.directory)))
	require.Equal(t, core.KindUnreachable, core.GetKind(syncAtMum(core.RootInode)))
}

func TestSyncThatTimesOutDuringCatchUpReportsTheBacklog(t *testing.T) {
	s := newScenario(t)
	s.withholdStream(s.van, s.mum)
	s.van.createFiles(s.van.directory, 3)
	_, err := s.awaitCompletion(func(done completion) { s.mum.syncDirectory(s.van.directory, done) })
	require.Equal(t, core.KindWouldBlock, core.GetKind(err))
	require.ErrorContains(t, err, "still 3 records behind")
}

func (a actor) createFiles(directory core.InodeID, count int) {
	for index := range count {
		commit := a.newCommit(newLink(directory, strconv.Itoa(index)), pb.CommitMode_COMMIT_MODE_EXCLUSIVE, nil, a.newInlineChunk())
		commit.Durable = false
		a.requireSuccess(commit)
	}
}

func TestDirectoryRename(t *testing.T) {
	const fileCount = 1000
	s := newScenario(t)
	s.withholdStream(s.lon, s.van)
	tree := s.lon.makeDirectory(s.lon.directory, "tree")
	s.lon.createFiles(tree, fileCount)
	s.dropsMessage = nil
	original, temporary := newLink(s.lon.directory, "tree"), newLink(s.lon.directory, "temporary")
	s.lon.requireSuccess(newRename(original, temporary))
	s.lon.requireSuccess(newRename(temporary, original))
	s.runFor(2 * time.Second)
	require.Nil(t, s.van.findInode(temporary))
	entries, _, err := s.van.getView().ListEntries(core.InodeID(s.van.findInode(original).GetId()), nil, core.MaxListCount, 0)
	require.NoError(t, err)
	require.Len(t, entries, fileCount)
}

func TestSiteOutage(t *testing.T) {
	s := newScenario(t)
	s.van.losePower()
	s.lon.createFiles(s.lon.directory, 2000)
	s.lon.saveFile("0")
	s.lon.requireSuccess(newRemove(newLink(s.lon.directory, "1"), false))
	start, end := s.van.getStatus().Vector.Get(s.lon.id), s.lon.getStatus().Vector.Get(s.lon.id)
	s.van.electLeader()
	for deadline := s.now + settleTimeout; s.van.getStatus().Vector.Get(s.lon.id) == start && s.now < deadline; {
		s.runFor(time.Millisecond)
	}
	s.van.losePower()
	require.Less(t, s.van.getStatus().Vector.Get(s.lon.id), end, "the second outage must interrupt the catch-up")
	s.van.electLeader()
	s.runFor(2 * time.Second)
	require.GreaterOrEqual(t, s.van.getStatus().Vector.Get(s.lon.id), end)
}

func TestDeletedTreeDoesNotReturn(t *testing.T) {
	s := newScenario(t)
	var links []*pb.Link
	parent := s.lon.directory
	for _, owner := range []actor{s.van, s.mum, s.syd} {
		links = append(links, newLink(parent, "nested"))
		parent = owner.makeDirectory(parent, "nested")
		s.runFor(roundTrip)
	}
	for index := range links {
		s.lon.requireSuccess(newRemove(links[len(links)-1-index], true))
	}
	s.runFor(10 * time.Second) // The deleted directories expire.
	recordCount := len(s.records)
	s.runFor(time.Minute)
	require.Len(t, s.records, recordCount)
	for _, checked := range s.sites {
		require.Nil(t, checked.findInode(links[0]))
	}
}

func TestNewLeaderGetsTheRecordsOfItsElectionWithoutAFetch(t *testing.T) {
	s := newScenario(t)
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool { return envelope.GetRequest().GetFetchAfter() != nil }
	s.mum.stopLeaders()
	s.lon.saveFile("manifest")
	s.runFor(roundTrip)
	s.mum.electLeader()
	s.runFor(time.Second)
	require.NotNil(t, s.mum.findInode(newLink(s.lon.directory, "manifest")))
}
