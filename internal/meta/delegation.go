package meta

import (
	"context"

	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) newDelegationService() *delegation.Service {
	return &delegation.Service{
		Table: &s.delegations, ConfirmLeadership: s.group.ConfirmLeadership, OpenLeaderStream: s.openDelegationStream, GetAuthorizer: s.getDelegationAuthorizer,
	}
}

// getDelegationAuthorizer passes no barrier: a needless refusal only makes the mount ask again.
func (s *server) getDelegationAuthorizer(ctx context.Context) delegation.AuthorizeFunc {
	identity := transport.GetPeerIdentity(ctx)
	if identity.Subtree == "" {
		return nil
	}
	return func(names []*pb.Link) ([]bool, error) {
		isAllowedByIndex := make([]bool, len(names))
		return isAllowedByIndex, s.readLocal(func(view *namespace.View, _ uint64) error {
			for index, name := range names {
				isAllowedByIndex[index] = authorizer{view: view, identity: identity}.checkTraversal(name.GetParent(), name.GetName()) == nil
			}
			return nil
		})
	}
}

func (s *server) openDelegationStream(ctx context.Context) (pb.Delegation_HoldForMountsClient, error) {
	leader, err := s.connectToLeader(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(leader.ctx, leader.finish)
	stream, err := pb.NewDelegationClient(leader.connection).HoldForMounts(leader.ctx)
	if err == nil {
		_, err = stream.Recv()
	}
	return stream, leader.convertError(err)
}
