package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// orderedSender sends mutations of one lease that must take effect in order, such as an unlock and
// the next lock. A send that timed out may still be in transit. It is not safe for concurrent use.
type orderedSender struct {
	lease   *metaclient.Lease
	inDoubt *pb.Mutation
}

// sendMutation first repeats the request in doubt under its ID. Any answer to that
// means that the owner has executed the request or never will.
func (s *orderedSender) sendMutation(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	if s.inDoubt != nil {
		if _, err := s.lease.Mutate(ctx, s.inDoubt); isInDoubt(err) && core.GetKind(err) != core.KindRequestExpired {
			return nil, err
		}
		s.inDoubt = nil
	}
	mutation.RequestId = s.lease.BeginRequest()
	defer s.lease.CompleteRequest(mutation.GetRequestId())
	result, err := s.lease.Mutate(ctx, mutation)
	if isInDoubt(err) {
		s.inDoubt = mutation
	}
	return result, err
}

// isInDoubt reports whether a mutation that returned err has failed, but may take effect.
func isInDoubt(err error) bool { return err != nil && !isRefusal(err) }
