// Package ordered keeps a mutation whose outcome is unknown from taking effect after the next one.
package ordered

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Sender sends mutations of one lease that must take effect in order, such as an unlock and
// the next lock. A send that timed out may still be in transit. It is not safe for concurrent use.
type Sender struct {
	Lease   *metaclient.Lease
	InDoubt *pb.Mutation // The last mutation, if its outcome is unknown.
}

// SendMutation first repeats the request in doubt under its ID. Any answer to that
// means that the owner has executed the request or never will.
func (s *Sender) SendMutation(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	if s.InDoubt != nil {
		if _, err := s.Lease.Mutate(ctx, s.InDoubt); pendingsave.IsInDoubt(err) && core.GetKind(err) != core.KindRequestExpired {
			return nil, err
		}
		s.InDoubt = nil
	}
	mutation.RequestId = s.Lease.BeginRequest()
	defer s.Lease.CompleteRequest(mutation.GetRequestId())
	result, err := s.Lease.Mutate(ctx, mutation)
	if pendingsave.IsInDoubt(err) {
		s.InDoubt = mutation
	}
	return result, err
}
