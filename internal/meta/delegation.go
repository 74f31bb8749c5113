package meta

import (
	"context"

	"github.com/tallowmere/shotfs/internal/delegation"
)

// newDelegationService returns a service whose sessions share their confirmations of leadership.
func (s *server) newDelegationService() *delegation.Service {
	type confirmation struct {
		index, term uint64
		err         error
	}
	limiter := newBarrierLimiter(func() confirmation {
		ctx, cancel := context.WithTimeout(context.Background(), barrierTimeout)
		defer cancel()
		index, term, err := s.group.ConfirmLeadership(ctx)
		return confirmation{index, term, err}
	})
	return &delegation.Service{Table: &s.delegations, ConfirmLeadership: func(context.Context) (index, term uint64, err error) {
		confirmed := limiter.passSharedBarrier()
		return confirmed.index, confirmed.term, confirmed.err
	}}
}
