package delegation

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// pipeEnd is one end of an in-memory stream.
type pipeEnd[Sent, Received any] struct {
	ctx      context.Context
	sent     chan<- *Sent
	received <-chan *Received
}

func (p pipeEnd[Sent, Received]) Send(message *Sent) error {
	p.sent <- message
	return p.ctx.Err()
}

func (p pipeEnd[Sent, Received]) Recv() (*Received, error) {
	select {
	case message := <-p.received:
		return message, nil
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
}

type clientEnd struct {
	grpc.ClientStream
	pipeEnd[pb.DelegationRequest, pb.DelegationResponse]
}

type serverEnd struct {
	grpc.ServerStream
	pipeEnd[pb.DelegationResponse, pb.DelegationRequest]
}

func (s serverEnd) Context() context.Context { return s.ctx }

// fixture connects a Holder to a Service that is both its relay and the leader.
type fixture struct {
	t       *testing.T
	service *Service
	holder  *Holder
	term    atomic.Uint64
	// confirmationCount counts the calls of Service.ConfirmLeadership.
	confirmationCount atomic.Int64
	// The delays are in nanoseconds.
	recallDelay, confirmationDelay atomic.Int64
	// These end the session of the holder or of the relay, without telling it.
	closeServerEnd, closeLeaderEnd context.CancelFunc
}

var frameKey = MakeNameKey(core.RootInode, "frame")

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The fake clock stops with the test.
		f := &fixture{t: t, service: &Service{Table: &Table{}, GetAuthorizer: func(context.Context) AuthorizeFunc { return nil }}}
		f.service.ConfirmLeadership = func(ctx context.Context) (uint64, uint64, error) {
			f.confirmationCount.Add(1)
			return 1, 1 + f.term.Load(), core.Sleep(ctx, time.Duration(f.confirmationDelay.Load()))
		}
		f.service.OpenLeaderStream = func(ctx context.Context) (pb.Delegation_HoldClient, error) {
			ctx, cancel := context.WithCancel(ctx)
			context.AfterFunc(t.Context(), cancel)
			return openPipe(ctx, f.service.HoldForMounts, &f.closeLeaderEnd)
		}
		f.startHolder()
		test(t, f)
	})
}

func (f *fixture) startHolder() {
	f.holder = NewHolder()
	go f.holder.Run(f.t.Context(), HolderOptions{
		OpenSession: func(ctx context.Context) (pb.Delegation_HoldClient, error) {
			return openPipe(ctx, f.service.Hold, &f.closeServerEnd)
		},
		PassBarrier: func(context.Context) error { return nil },
		OnRecall:    func([]Key) { time.Sleep(time.Duration(f.recallDelay.Load())) },
	})
}

// addBusyHolder returns the fixture of another holder of the same relay, which keeps renewing its lease.
func (f *fixture) addBusyHolder() *fixture {
	added := &fixture{t: f.t, service: f.service}
	added.startHolder()
	go core.RunPeriodically(f.t.Context(), 5*time.Millisecond, func() { added.holder.GetLease() })
	return added
}

func openPipe(ctx context.Context, serve func(pb.Delegation_HoldServer) error, closeServerEnd *context.CancelFunc) (pb.Delegation_HoldClient, error) {
	requests, responses := make(chan *pb.DelegationRequest, 100), make(chan *pb.DelegationResponse, 100)
	client, server := clientEnd{}, serverEnd{}
	client.ctx, client.sent, client.received, server.sent, server.received = ctx, requests, responses, responses, requests
	server.ctx, *closeServerEnd = context.WithCancel(ctx)
	go func() { _ = serve(server) }()
	_, err := client.Recv()
	return client, err
}

func (f *fixture) isUsable(grant *Grant) bool {
	remaining, _ := f.holder.GetLease()
	return remaining > 0 && grant.IsValid()
}

func (f *fixture) waitForGrant(key Key) *Grant {
	for {
		if grant := f.holder.AcquireGrant(key); f.isUsable(grant) {
			return grant
		}
		time.Sleep(time.Millisecond)
	}
}

// prepareMutation returns how long mutation waited for recalls.
func (f *fixture) prepareMutation(mutation *pb.Mutation) time.Duration {
	encoded, err := proto.Marshal(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}})
	require.NoError(f.t, err)
	startTime := time.Now()
	if waitForHolders := f.service.Table.RecallForCommand(encoded); waitForHolders != nil {
		waitForHolders()
	}
	return time.Since(startTime)
}

func newRemoval(name string) *pb.Mutation {
	link := &pb.Link{Parent: uint64(core.RootInode), Name: []byte(name)}
	return &pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: &pb.RemoveEntry{Link: link}}}
}

func TestCommandRecallsOnlyItsKeys(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		frame, other := f.waitForGrant(frameKey), f.waitForGrant(MakeInodeKey(2))
		require.Zero(t, f.prepareMutation(newRemoval("frame")))
		require.False(t, f.isUsable(frame))
		require.True(t, f.isUsable(other))
		require.Zero(t, f.prepareMutation(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{}}}))
		require.False(t, f.isUsable(other))
	})
}

func TestSilentHolderDelaysCommandUntilItsLeaseEnds(t *testing.T) {
	for name, silenceHolder := range map[string]func(*fixture){
		"paused":             func(f *fixture) { f.recallDelay.Store(int64(time.Minute)) },
		"relay disconnected": func(f *fixture) { f.closeLeaderEnd() },
		"disconnected":       func(f *fixture) { f.closeServerEnd() },
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			grant := f.waitForGrant(frameKey)
			silenceHolder(f)
			go core.RunPeriodically(t.Context(), time.Millisecond, func() { f.holder.GetLease() })
			synctest.Wait()
			require.LessOrEqual(t, f.prepareMutation(newRemoval("frame")), MaxRecallDuration, name)
			require.False(t, f.isUsable(grant), name)
		})
	}
}

func TestIdleHolderDelaysNothingAndKeepsItsOtherGrants(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		frame, other := f.waitForGrant(frameKey), f.waitForGrant(MakeInodeKey(2))
		f.recallDelay.Store(int64(time.Second))
		time.Sleep(time.Second)
		require.Zero(t, f.prepareMutation(newRemoval("frame")))
		require.Same(t, other, f.waitForGrant(MakeInodeKey(2)))
		require.False(t, f.isUsable(frame))
	})
}

func TestRecallOvertakesPendingRenewal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.waitForGrant(MakeInodeKey(2))
		f.confirmationDelay.Store(int64(renewalInterval))
		f.holder.AcquireGrant(frameKey)
		time.Sleep(renewalInterval * 3 / 2)
		require.Zero(t, f.prepareMutation(newRemoval("frame")))
		time.Sleep(renewalInterval)
		require.Nil(t, f.holder.AcquireGrant(frameKey))
	})
}

func TestGrantsDoNotSurviveTheirTerm(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		grant := f.waitForGrant(frameKey)
		f.term.Add(2)
		time.Sleep(MaxRecallDuration)
		require.NotSame(t, grant, f.waitForGrant(frameKey))
	})
}

func TestFullSessionIsReplaced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.waitForGrant(MakeInodeKey(2))
		for inode := range core.InodeID(2 * maxSessionKeyCount) {
			f.holder.AcquireGrant(MakeInodeKey(inode))
		}
		f.waitForGrant(frameKey)
		require.False(t, first.IsValid())
		keys := make([]keyHash, maxSessionKeyCount+1)
		err := f.service.relay.table.applyRequest(newSession(), &pb.DelegationRequest{Keys: keys}, keys)
		require.Equal(t, core.KindTooLarge, core.GetKind(err))
	})
}
