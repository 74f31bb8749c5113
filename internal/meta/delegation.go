package meta

import (
	"context"

	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) newDelegationService() *delegation.Service {
	return &delegation.Service{
		Table: &s.delegations, ConfirmLeadership: s.group.ConfirmLeadership, OpenLeaderStream: s.openDelegationStream,
		IsConfined: func(ctx context.Context) bool { return transport.GetPeerIdentity(ctx).Subtree != "" },
	}
}

func (s *server) openDelegationStream(ctx context.Context) (pb.Delegation_HoldForMountsClient, error) {
	leader, err := s.connectToLeader(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := pb.NewDelegationClient(leader.connection).HoldForMounts(leader.ctx)
	if err == nil {
		_, err = stream.Recv()
	}
	return stream, leader.convertError(err)
}
