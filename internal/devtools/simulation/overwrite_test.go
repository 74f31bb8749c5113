package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// overwriteConcurrently starts saveCount saves of link, each at a new client of a's site.
func (a actor) overwriteConcurrently(link *pb.Link, trigger pendingsave.Trigger, saveCount int) (successCount *int) {
	var clients []*client
	for range saveCount {
		clients = append(clients, a.connectClient())
	}
	successCount = new(int)
	for _, writer := range clients {
		run := &saveRun{client: writer, save: writer.sealSave(link, pb.CommitMode_COMMIT_MODE_REPLACE)}
		run.machine = pendingsave.NewMachine(run.state, trigger, saveTimeout, writer.drawDuration)
		run.done = func(_ *pb.MutationResult, err error) {
			require.NoError(a.t, err)
			*successCount++
		}
		writer.activeCount++
		run.advance()
	}
	return successCount
}

func TestConcurrentDistantOverwritesShareRoundTrips(t *testing.T) {
	const saveCount = 100
	s := newScenario(t)
	s.lon.saveFile("status")
	successCount := s.van.overwriteConcurrently(newLink(s.lon.directory, "status"), pendingsave.WaitingCaller, saveCount)
	s.runFor(10 * roundTrip)
	require.Equal(t, saveCount, *successCount)
}

func TestMergeReplacesOnlyTheVersionThatItObserved(t *testing.T) {
	const saveCount, roundTripCount = 20, 10
	s := newScenario(t)
	s.lon.saveFile("table")
	successCount := s.van.overwriteConcurrently(newLink(s.lon.directory, "table"), pendingsave.WaitingMerge, saveCount)
	s.runFor(roundTripCount * roundTrip)
	require.LessOrEqual(t, *successCount, roundTripCount)
	s.runFor(2 * saveCount * roundTrip)
	require.Equal(t, saveCount, *successCount)
}

func TestDelayedOverwriteReplacesOnlySavesThatBeganBeforeItsBase(t *testing.T) {
	s := newScenario(t)
	link := newLink(s.lon.directory, "status")
	s.lon.saveFile("status")
	newOverwrite := func(writer actor, base *pb.Version) *pb.Mutation {
		mutation := writer.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, base, writer.newInlineChunk())
		mutation.GetCommitFile().ReplacesConcurrentSaves = true
		return mutation
	}
	s.lon.requireFailure(core.KindConflict, newOverwrite(s.lon, nil))
	delayed := newOverwrite(s.van, s.lon.findInode(link).GetVersion())

	// The turn of syd keeps the state of the name while the later save is refused, and then committed.
	later := newOverwrite(s.lon, nil)
	s.lon.requireFailure(core.KindConflict, later)
	s.syd.requireFailure(core.KindConflict, newOverwrite(s.syd, nil))
	resent := newOverwrite(s.lon, s.lon.findInode(link).GetVersion())
	resent.GetCommitFile().Version = later.GetCommitFile().GetVersion()
	s.lon.requireSuccess(resent)
	s.van.requireFailure(core.KindConflict, delayed)
}
