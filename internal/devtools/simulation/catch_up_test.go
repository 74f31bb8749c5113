package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// limitImportRate lets receiver import recordsPerSecond of stream from now on.
func (s *scenario) limitImportRate(stream, receiver actor, recordsPerSecond float64) {
	startTime, startPosition := s.now, receiver.getStatus().Vector.Get(stream.id)
	s.limitImports(stream, receiver, func() uint64 { return startPosition + uint64((s.now-startTime).Seconds()*recordsPerSecond) })
}

// limitImports keeps the records of stream above getLimit from receiver.
func (s *scenario) limitImports(stream, receiver actor, getLimit func() uint64) {
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		records := envelope.GetSegment().GetRecords()
		if path.to != receiver.id || len(records) == 0 || core.SiteID(records[0].GetSite()) != stream.id {
			return false
		}
		if end := slices.IndexFunc(records, func(record *pb.Record) bool { return record.GetPosition() > getLimit() }); end >= 0 {
			envelope.GetSegment().Records = records[:end]
		}
		return false
	}
}

// startCatchUp ends a cut of van that is older than every timeout. Its backlog then takes duration to import.
func (s *scenario) startCatchUp(duration time.Duration) {
	const recordCount = 1200
	heal := s.isolateSite(s.van.site)
	s.lon.createFiles(s.lon.directory, recordCount)
	s.runFor(2 * saveTimeout)
	s.limitImportRate(s.lon, s.van, recordCount/duration.Seconds())
	heal()
	s.runFor(2 * time.Second)
}

func TestChangesWaitForAShortCatchUp(t *testing.T) {
	s := newScenario(t)
	s.startCatchUp(core.OutageTimeout - 2*time.Second)
	requests := []*pendingRequest{s.van.startRequest(s.van.newAppend(s.lon.directory)), s.lon.startRequest(s.lon.newAppend(s.van.directory))}
	s.runFor(core.OutageTimeout)
	for _, pending := range requests {
		require.Equal(t, pendingRequest{finished: true}, *pending)
	}
}

func TestTimeoutOfASaveCountsFromTheStartOfAShrinkingBacklog(t *testing.T) {
	s := newScenario(t)
	s.startCatchUp(time.Minute)
	returnTime := s.now - 2*time.Second
	getOutageDuration := func(caller, owner actor) time.Duration {
		_, err := caller.executeRequest(caller.newAppend(owner.directory))
		require.Equal(t, core.KindUnreachable, core.GetKind(err), "error: %v", err)
		return core.GetOutageDuration(err)
	}
	for range 3 {
		for _, pair := range [][2]actor{{s.van, s.lon}, {s.lon, s.van}} {
			duration := getOutageDuration(pair[0], pair[1])
			require.InDelta(t, (s.now - returnTime).Seconds(), duration.Seconds(), 1)
		}
		s.runFor(5 * time.Second)
	}
	s.withholdStream(s.lon, s.van)
	s.runFor(5 * time.Second)
	require.Greater(t, getOutageDuration(s.van, s.lon), s.now-returnTime+2*saveTimeout, "a backlog that does not shrink")
	require.Greater(t, getOutageDuration(s.lon, s.van), s.now-returnTime+2*saveTimeout, "a backlog that does not shrink")
}
