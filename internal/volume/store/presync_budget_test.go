package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// runGroup fills a group from an endless backlog of pre-sync, and returns the bytes that it took from there.
func runGroup(budget *presyncBudget, urgentBytes, diskRate int64, stall time.Duration) (presyncBytes int64) {
	const fragmentSize = 512 << 10
	budget.beginGroup(urgentBytes)
	for presyncBytes < min(budget.availableBytes, maxPresyncGroupSize) {
		presyncBytes += fragmentSize
	}
	budget.availableBytes -= presyncBytes
	budget.recordGroup(urgentBytes+presyncBytes, stall+time.Duration((urgentBytes+presyncBytes)*int64(time.Second)/diskRate))
	return presyncBytes
}

func TestPresyncBudgetFollowsTheDiskAndForgetsAStall(t *testing.T) {
	const fastRate, slowRate = 2 << 30, 20 << 20
	var budget presyncBudget
	runGroups := func(count int, urgentBytes, diskRate int64) (presyncBytes int64) {
		for range count {
			presyncBytes += runGroup(&budget, urgentBytes, diskRate, 0)
		}
		return presyncBytes
	}
	runGroups(5, 0, fastRate)
	require.EqualValues(t, maxPresyncGroupSize, runGroups(1, 0, fastRate))

	runGroup(&budget, 0, fastRate, time.Minute)
	runGroups(5, 0, fastRate)
	require.EqualValues(t, maxPresyncGroupSize, runGroups(1, 0, fastRate), "five groups after a stall")

	runGroups(1, 0, slowRate)
	require.EqualValues(t, 2<<20, runGroups(1, 0, slowRate), "one group after the disk has slowed down")
	require.InEpsilon(t, 100<<20, runGroups(100, 1<<20, slowRate), 0.02, "saves take half of each group")
	require.InEpsilon(t, 200<<20/minPresyncShareDivisor, runGroups(100, 2<<20, slowRate), 0.02, "saves fill each group")
}

func TestSaveOvertakesQueuedPresync(t *testing.T) {
	s := openStore(t, vfs.NewMem(), memoryDirectory)
	enqueue := func(queue chan *request, r *request) *request {
		r.done = make(chan struct{})
		queue <- r
		return r
	}
	hasStarted, mayFinish := make(chan struct{}), make(chan struct{})
	enqueue(s.requests, &request{stage: func(*group) error {
		close(hasStarted)
		<-mayFinish
		return nil
	}})
	<-hasStarted
	var requests []*request
	for range 8 {
		content := newTestCopy(64 << 10)
		content.IsPresync = true
		requests = append(requests, enqueue(s.presyncRequests, &request{copies: []Copy{content}}))
	}
	requests = append(requests, enqueue(s.requests, &request{copies: []Copy{newTestCopy(64 << 10)}}))
	close(mayFinish)
	for _, r := range requests {
		<-r.done
		require.NoError(t, r.err)
		requireContent(t, s, r.copies[0])
	}
	saved, err := getEntry(s.index, requests[8].copies[0].GetKey())
	require.NoError(t, err)
	require.Zero(t, saved.Extent.Position, "the save is the first record")
}

func TestGroupTakesOnlyItsBudgetOfPresync(t *testing.T) {
	const length, queuedCount = 64 << 10, 8
	s := openStore(t, vfs.NewMem(), memoryDirectory)
	for _, test := range []struct{ groupLength, saveLength, expectedCount int }{
		{groupLength: 4 * length, saveLength: length, expectedCount: 3},
		{groupLength: length, saveLength: 2 * minPresyncShareDivisor * length, expectedCount: 2},
	} {
		var presyncs []*request
		var takenCount int
		require.NoError(t, s.submitRequest(&request{stage: func(g *group) error {
			for range queuedCount {
				content := newTestCopy(length)
				content.IsPresync = true
				presyncs = append(presyncs, &request{copies: []Copy{content}, done: make(chan struct{})})
				s.presyncRequests <- presyncs[len(presyncs)-1]
			}
			save := &request{copies: []Copy{newTestCopy(test.saveLength)}, done: make(chan struct{})}
			err := g.addQueuedRequests(save, &presyncBudget{groupSize: int64(test.groupLength)})
			takenCount = queuedCount - len(s.presyncRequests)
			return err
		}}))
		require.Equal(t, test.expectedCount, takenCount)
		for _, r := range presyncs {
			<-r.done
			requireContent(t, s, r.copies[0])
		}
	}
}
