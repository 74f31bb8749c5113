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
