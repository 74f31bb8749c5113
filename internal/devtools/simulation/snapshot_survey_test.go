package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A site derives a request's deadline from a heartbeat, so after a delayed one it reports the timeout before the caller reaches it.
func TestSnapshotSurveyIsRepeatedIfASiteReportsTheTimeoutFirst(t *testing.T) {
	const surveyTimeout, heartbeatDelay = time.Second, 400 * time.Millisecond
	s := newScenario(t)
	mutation := &pb.Mutation{Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Directory: uint64(core.RootInode), Name: []byte("daily"), Nonce: 1}}}
	beginSnapshot := func(timeout time.Duration) (result protocol.BegunSnapshot, duration time.Duration) {
		startTime := s.now
		s.lon.leader.stepEngine(func() {
			s.lon.leader.engine.BeginSnapshot(mutation, core.RemoteTimeout, timeout, func(begun protocol.BegunSnapshot, err error) {
				require.NoError(t, err)
				result, duration = begun, s.now-startTime
			})
		})
		s.runFor(timeout + time.Second)
		require.NotNil(t, result.Snapshot)
		return result, duration
	}

	position := s.lon.getStatus().Vector.Get(s.lon.id)
	s.limitImports(s.lon, s.van, func() uint64 { return position })
	dropsRecords := s.dropsMessage
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		if request := envelope.GetRequest(); request.GetPositionQuery() != nil && path == (link{s.lon.id, s.van.id}) {
			request.ExpiryUptime -= int64(heartbeatDelay)
		}
		return dropsRecords(path, envelope)
	}
	begun, duration := beginSnapshot(surveyTimeout)
	require.Less(t, duration, surveyTimeout)
	require.Equal(t, core.NewLocationSet(s.van.id.Location()), begun.Unconfirmed)
	require.True(t, begun.MayConfirmMore)

	s.dropsMessage = func(link, *pb.Envelope) bool { return false }
	begun, _ = beginSnapshot(core.RemoteTimeout)
	require.Zero(t, begun.Unconfirmed)
}
