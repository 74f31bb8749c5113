package delegation

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// confirmationTimeout ends the sessions of a leader that has lost its quorum.
const confirmationTimeout = 3 * time.Second

// Service implements pb.DelegationServer.
type Service struct {
	pb.UnimplementedDelegationServer

	// Table has what this node has granted as the leader.
	Table *Table
	// ConfirmLeadership returns once every command that was passed to
	// Table.RecallForCommand before the call is applied or refused, and a quorum has
	// confirmed that this node leads.
	ConfirmLeadership func(ctx context.Context) (index, term uint64, err error)
	// OpenLeaderStream calls HoldForMounts at the leader, which may be this node, and receives
	// the first response. The stream must end with ctx, and once another node leads.
	OpenLeaderStream func(ctx context.Context) (pb.Delegation_HoldForMountsClient, error)
	// IsConfined, unless nil, reports whether the caller in ctx may see only a subtree. It gets no
	// key: a recall tells that a name changes, and a key does not show which name it stands for.
	IsConfined func(ctx context.Context) bool

	opening singleflight.Group
	relay   *relay // Used only by the calls of opening.
}

// Hold serves the session of one mount.
func (s *Service) Hold(stream pb.Delegation_HoldServer) error {
	opened, err, _ := s.opening.Do("", func() (_ any, err error) {
		if s.relay == nil || s.relay.lifetime.Err() != nil {
			s.relay, err = openRelay(s.OpenLeaderStream)
		}
		return s.relay, err
	})
	if err != nil {
		return err
	}
	current := opened.(*relay)
	holder := newSession()
	holder.refusesKeys = s.IsConfined != nil && s.IsConfined(stream.Context())
	return serveSession(current.lifetime, stream, holder, &current.table, current.confirmRenewal)
}

// HoldForMounts serves the session of one relay.
func (s *Service) HoldForMounts(stream pb.Delegation_HoldForMountsServer) error {
	var sessionTerm uint64
	confirmRenewal := func(ctx context.Context) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		leaderRenewalCount.Inc()
		index, term, err := s.ConfirmLeadership(ctx)
		sessionTerm = cmp.Or(sessionTerm, term)
		if err == nil && term != sessionTerm {
			err = core.Errorf(core.KindUnavailable, "the session began in term %d, and the term is now %d", sessionTerm, term)
		}
		return index, err
	}
	if _, err := confirmRenewal(stream.Context()); err != nil {
		return err
	}
	return serveSession(stream.Context(), stream, newSession(), s.Table, confirmRenewal)
}

// confirmFunc returns a Raft index after which every change recalls the keys that were in the table before the call.
type confirmFunc func(ctx context.Context) (index uint64, err error)

// serveSession confirms each renewal after its keys were registered. So a command
// either finds a key in the table, or is applied before the holder may use that key.
func serveSession(ctx context.Context, stream pb.Delegation_HoldServer, holder *session, table *Table, confirmRenewal confirmFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	renewals, response := make(chan struct{}, 1), &pb.DelegationResponse{}
	go func() {
		for range renewals {
			index, err := confirmRenewal(ctx)
			if err != nil {
				cancel(err)
				return
			}
			table.confirmRenewal(holder, index)
		}
	}()
	go func() {
		defer close(renewals)
		cancel(receiveRequests(stream, table, holder, renewals))
		// The holder may not know that the stream has ended.
		time.AfterFunc(MaxRecallDuration, func() { table.removeSession(holder) })
	}()
	for {
		if err := stream.Send(response); err != nil {
			return err
		}
		if holder.changed.WaitUntil(ctx, func() bool {
			response = table.takeResponse(holder)
			return response != nil
		}) != nil {
			return context.Cause(ctx)
		}
	}
}

// receiveRequests never waits for a command, which may be waiting for an acknowledgment on stream.
func receiveRequests(stream pb.Delegation_HoldServer, table *Table, holder *session, renewals chan<- struct{}) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := table.applyRequest(holder, request); err != nil {
			return err
		}
		if !request.GetRenew() {
			continue
		}
		select {
		case renewals <- struct{}{}:
		default:
			return core.Errorf(core.KindInvalid, "more than one renewal is outstanding")
		}
	}
}
