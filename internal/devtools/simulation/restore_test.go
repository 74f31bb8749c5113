package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestForkedSiteImportsNoRecordThatDependsOnTheOtherBranch(t *testing.T) {
	s := newScenario(t)
	backup := s.van.createCheckpoint()
	isReport := func(_ link, envelope *pb.Envelope) bool { return envelope.GetStabilityReport() != nil }
	s.dropsMessage = isReport // Nothing is trimmed.
	s.lon.makeDirectory(s.lon.makeDirectory(s.van.directory, "shot"), "lighting")
	for index := range 10 {
		s.van.makeDirectory(s.van.directory, fmt.Sprint("adopted", index))
	}
	s.runFor(time.Second)

	reconnect := s.isolateSite(s.van.site)
	s.runFor(time.Second)
	s.van.restoreBackup(backup, false)
	s.runFor(time.Second)
	s.van.makeDirectory(s.van.directory, "forked")
	// van's own stream, which would expose the fork, arrives after lon's.
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		records := envelope.GetSegment().GetRecords()
		return isReport(path, envelope) || len(records) > 0 && records[0].GetSite() == uint32(s.van.id)
	}
	reconnect()
	s.runFor(5 * time.Second)
	s.dropsMessage = nil
	s.runFor(time.Minute)
	require.NoError(t, s.violation)
	require.NotNil(t, s.van.findInode(newLink(s.van.directory, "shot")))
}

func TestChangeAtARecoveringOwnerFailsAsInAnOutage(t *testing.T) {
	s := newScenario(t)
	requireFailure := func() { s.lon.requireFailure(core.KindUnreachable, s.lon.newAppend(s.van.directory)) }
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool {
		return envelope.GetRequest().GetPositionQuery().GetForRecovery()
	}
	reconnect := s.isolateSite(s.van.site)
	s.van.restoreBackup(s.van.createCheckpoint(), true)
	s.scheduleEvent(core.OutageTimeout/2, reconnect) // Neither the silence nor the recovery alone lasts for OutageTimeout.
	require.Less(t, s.measureDuration(requireFailure), core.RemoteTimeout+time.Second)
	s.runFor(core.OutageTimeout)
	require.Less(t, s.measureDuration(requireFailure), time.Second)

	s.dropsMessage = nil
	s.runFor(time.Minute)
	s.lon.requireSuccess(s.lon.newAppend(s.van.directory))
}
