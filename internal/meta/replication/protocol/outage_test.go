package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// measureLagAtEndOfOutage imports a backlog while its site emits more. The counts are per heartbeat.
func measureLagAtEndOfOutage(t *testing.T, backlog, emitCount, importCount uint64) time.Duration {
	const source core.SiteID = 2
	e := &Engine{Options: Options{Site: 1}}
	e.state.members = siteSet(0).with(e.Site).with(source)
	p := &e.peers[source]
	p.heartbeat = &pb.SiteHeartbeat{}
	for step := uint64(1); !p.outage.hasEnded; step++ {
		require.Less(t, e.uptime, time.Hour)
		e.uptime += heartbeatInterval
		p.contactTime, p.applied = e.uptime, p.applied.With(source, backlog+step*emitCount)
		e.state.applied = e.state.applied.With(source, step*importCount).Min(p.applied)
		e.updateOutages()
	}
	return time.Duration(countBacklog(e.state.applied, p.applied)/importCount) * heartbeatInterval
}

func TestOutageEndsOnlyOnceAForwardedChangeWouldBeTimely(t *testing.T) {
	require.Less(t, measureLagAtEndOfOutage(t, 700_000, 120, 700), maxLastRoundDuration)
}

func TestOutageEndsAlthoughAnOverloadedSiteKeepsLagging(t *testing.T) {
	require.Greater(t, measureLagAtEndOfOutage(t, 4000, 100, 100), maxLastRoundDuration)
}

// listIsolationTimes catches up with a peer while both sites emit records, and returns the uptimes after
// reconnectTimeout at which this site is isolated. The backlogs are the records that each site lacks at the start.
func listIsolationTimes(t *testing.T, ownBacklog, peerBacklog uint64) (times []time.Duration) {
	const site, source core.SiteID = 1, 2
	const emitCount, importCount, delayStepCount = 100, 700, 2 // For each heartbeat.
	e := &Engine{Options: Options{Site: site}}
	e.state.members = siteSet(0).with(site).with(source)
	p := &e.peers[source]
	p.heartbeat = &pb.SiteHeartbeat{}
	e.uptime = time.Minute
	p.outage.downTime, p.outage.returnTime = e.uptime, e.uptime
	for step := uint64(delayStepCount); !p.outage.hasEnded; step++ {
		require.Less(t, e.uptime, time.Hour)
		e.uptime += heartbeatInterval
		p.contactTime = e.uptime
		p.applied = p.applied.With(source, ownBacklog+step*emitCount).With(site, min(step*importCount, peerBacklog+(step-delayStepCount)*emitCount))
		e.state.applied = e.state.applied.With(site, peerBacklog+step*emitCount).With(source, min(step*importCount, p.applied.Get(source)))
		e.updateOutages()
		if e.uptime > p.outage.returnTime+reconnectTimeout && e.isIsolated() {
			times = append(times, e.uptime)
		}
	}
	return times
}

func TestSiteThatCatchesUpIsNeverIsolatedFromAPeerThatHasItsRecords(t *testing.T) {
	require.Empty(t, listIsolationTimes(t, 700_000, 0))
}

func TestSiteStaysIsolatedUntilItsPeerHasCaughtUp(t *testing.T) {
	times := listIsolationTimes(t, 0, 700_000)
	require.Greater(t, len(times), 1100, "the first round has 1,000 heartbeats, and the second 143")
	require.Equal(t, time.Duration(len(times)-1)*heartbeatInterval, times[len(times)-1]-times[0], "the isolation ends once")
}
