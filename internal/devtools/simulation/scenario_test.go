package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	roundTrip = 250 * time.Millisecond
	// commitAllowance is the virtual time that the Raft commits of one operation may take.
	commitAllowance = 30 * time.Millisecond
	// outageDuration is long enough for sites to know of an outage.
	outageDuration = core.OutageTimeout + time.Second
)

// scenario is a simulation without random faults or clients. Every link has roundTrip.
// When the test ends, the final checks of a random run apply.
type scenario struct {
	*simulation

	t                  *testing.T
	lon, van, mum, syd actor
}

// actor is the client of a site, and the directory that the site owns.
type actor struct {
	*client

	t         *testing.T
	directory core.InodeID
}

func newScenario(t *testing.T) *scenario {
	t.Parallel()
	s := &scenario{simulation: newSimulation(1, 4, newLogger(t)), t: t}
	for _, from := range s.sites {
		for _, to := range s.sites {
			s.latencies[link{from.id, to.id}] = roundTrip / 2
		}
	}
	s.createFixtures()
	for index, created := range []*actor{&s.lon, &s.van, &s.mum, &s.syd} {
		*created = actor{s.sites[index].clients[0], t, s.fixtures[index]}
	}
	t.Cleanup(func() {
		defer s.close()
		s.cutLinks, s.dropsMessage = nil, nil
		for _, survivor := range s.listSurvivors() {
			for _, stopped := range survivor.clients {
				stopped.abandonLease()
			}
		}
		s.checkFinalState()
		require.NoError(t, s.violation)
	})
	return s
}

func (s *scenario) measureDuration(action func()) time.Duration {
	start := s.now
	action()
	return s.now - start
}

// pendingRequest is a request that runs while the test continues.
type pendingRequest struct {
	finished bool
	err      error
}

func (a actor) startRequest(mutation *pb.Mutation) *pendingRequest {
	pending := &pendingRequest{}
	a.submitRequest(mutation, func(_ *pb.MutationResult, err error) { *pending = pendingRequest{true, err} })
	return pending
}

func (a actor) requireSuccess(mutation *pb.Mutation) core.InodeID {
	a.t.Helper()
	result, err := a.executeRequest(mutation)
	require.NoError(a.t, err)
	return core.InodeID(result.GetInode().GetId())
}

func (a actor) requireFailure(kind core.ErrorKind, mutation *pb.Mutation) {
	a.t.Helper()
	_, err := a.executeRequest(mutation)
	require.Equal(a.t, kind, core.GetKind(err), "error: %v", err)
}

func (a actor) requireAdministration(mutation *pb.Mutation) {
	a.t.Helper()
	_, err := a.executeMutation(mutation)
	require.NoError(a.t, err)
}

func (a actor) makeDirectory(parent core.InodeID, name string) core.InodeID {
	a.t.Helper()
	return a.requireSuccess(a.newMakeDirectory(newLink(parent, name)))
}

// saveFile replaces the file called name in the actor's directory, and returns its chunk.
func (a actor) saveFile(name string) *pb.Chunk {
	a.t.Helper()
	link, chunk := newLink(a.directory, name), a.uploadChunk()
	a.requireSuccess(a.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, a.findInode(link).GetVersion(), chunk))
	return chunk
}

func (a actor) hasCopy(chunk *pb.Chunk) bool {
	return a.copies[copyKey{a.id.Location(), string(chunk.GetId())}] != nil
}

func (a actor) getOwner(inode core.InodeID) core.SiteID {
	a.t.Helper()
	object, err := a.getView().GetObject(inode)
	require.NoError(a.t, err)
	return object.Owner
}

// withholdStream keeps the records of stream, and nothing else, from receiver.
func (s *scenario) withholdStream(stream, receiver actor) {
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		records := envelope.GetSegment().GetRecords()
		return path.to == receiver.id && len(records) > 0 && core.SiteID(records[0].GetSite()) == stream.id
	}
}
