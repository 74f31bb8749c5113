package delegation

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// confirmationTimeout ends the sessions of a leader that has lost its quorum.
const confirmationTimeout = 3 * time.Second

// maxRenewalsPerSecond admits about 640 busy holders per site, for under one core. It bounds the load on the
// leader, and the number of mounts whose failure can delay a command.
const maxRenewalsPerSecond = 6400

// Service implements pb.DelegationServer.
type Service struct {
	pb.UnimplementedDelegationServer

	Table *Table
	// ConfirmLeadership returns once every command that was passed to
	// Table.RecallKeys before the call is applied or refused, and a quorum has
	// confirmed that this node leads.
	ConfirmLeadership func(ctx context.Context) (index, term uint64, err error)

	initializeLimiter sync.Once
	renewalLimiter    *rate.Limiter
}

func (s *Service) admitRenewal() bool {
	s.initializeLimiter.Do(func() { s.renewalLimiter = rate.NewLimiter(maxRenewalsPerSecond, maxRenewalsPerSecond/4) })
	return s.renewalLimiter.Allow()
}

// Hold serves one session.
func (s *Service) Hold(stream pb.Delegation_HoldServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	_, term, err := s.confirmWithTimeout(ctx)
	if err != nil {
		return err
	}
	holder, renewals, response := newSession(), make(chan struct{}, 1), &pb.DelegationResponse{}
	go func() { cancel(s.confirmRenewals(ctx, holder, renewals, term)) }()
	go func() {
		defer close(renewals)
		cancel(s.receiveRequests(stream, holder, renewals))
		// The holder may not know that the stream has ended.
		time.AfterFunc(MaxRecallDuration, func() { s.Table.removeSession(holder) })
	}()
	for {
		if err := stream.Send(response); err != nil {
			return err
		}
		if holder.changed.WaitUntil(ctx, func() bool {
			response = s.Table.takeResponse(holder)
			return response != nil
		}) != nil {
			return context.Cause(ctx)
		}
	}
}

func (s *Service) confirmWithTimeout(ctx context.Context) (index, term uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return s.ConfirmLeadership(ctx)
}

// receiveRequests never waits for a command, which may be waiting for an acknowledgment on stream.
func (s *Service) receiveRequests(stream pb.Delegation_HoldServer, holder *session, renewals chan<- struct{}) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if request.GetRenew() && !s.admitRenewal() {
			return core.Errorf(core.KindWouldBlock, "the site exceeds its limit of %d renewals a second", maxRenewalsPerSecond)
		}
		if err := s.Table.applyRequest(holder, request); err != nil {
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

// confirmRenewals confirms each renewal after its keys were registered. So a command
// either finds a key in the table, or is applied before the holder may use that key.
func (s *Service) confirmRenewals(ctx context.Context, holder *session, renewals <-chan struct{}, sessionTerm uint64) error {
	for range renewals {
		index, term, err := s.confirmWithTimeout(ctx)
		if err != nil {
			return err
		}
		if term != sessionTerm {
			return core.Errorf(core.KindUnavailable, "the session began in term %d, and the term is now %d", sessionTerm, term)
		}
		s.Table.confirmRenewal(holder, index)
	}
	return nil
}
