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
	// GetAuthorizer returns nil unless the certificate of the caller in ctx has a subtree.
	GetAuthorizer func(ctx context.Context) AuthorizeFunc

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
	ctx, authorize := current.lifetime, s.GetAuthorizer(stream.Context())
	if authorize != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, maxConfinedSessionDuration,
			core.Errorf(core.KindTooLarge, "the session has reached its limit of %v", maxConfinedSessionDuration))
		defer cancel()
	}
	return serveSession(ctx, stream, &current.table, current.confirmRenewal, authorize)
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
	return serveSession(stream.Context(), stream, s.Table, confirmRenewal, nil)
}

// confirmFunc returns a Raft index after which every change recalls the keys that were in the table before the call.
type confirmFunc func(ctx context.Context) (index uint64, err error)

// serveSession confirms each renewal after its keys were registered. So a command
// either finds a key in the table, or is applied before the holder may use that key.
func serveSession(ctx context.Context, stream pb.Delegation_HoldServer, table *Table, confirmRenewal confirmFunc, authorize AuthorizeFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	holder, renewals, response := newSession(), make(chan struct{}, 1), &pb.DelegationResponse{}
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
		cancel(receiveRequests(stream, table, holder, renewals, authorize))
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
func receiveRequests(stream pb.Delegation_HoldServer, table *Table, holder *session, renewals chan<- struct{}, authorize AuthorizeFunc) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		tableKeys, err := listTableKeys(request, authorize)
		if err != nil {
			return err
		}
		if err := table.applyRequest(holder, request, tableKeys); err != nil {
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
