package meta

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func isRelayRequested(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, core.RelayHeader)) > 0
}

// relayMutation sends a client's mutation to the leader, once. The client retries.
func (s *server) relayMutation(ctx context.Context, identity transport.Identity, mutation *pb.Mutation) (*pb.MutationResult, error) {
	leader, err := s.connectToLeader(ctx)
	if err != nil {
		return nil, markNotExecuted(err)
	}
	defer leader.finish()
	var receiver peer.Peer // gRPC sets it only for a call that got a connection.
	result, err := pb.NewMetaClient(leader.connection).RelayMutation(leader.ctx, &pb.RelayedMutation{
		Mutation: mutation, ClientName: identity.Name, ClientRole: string(identity.Role), ClientSite: uint32(identity.Site),
		ClientSubtree: []byte(identity.Subtree), ClientReadOnly: identity.ReadOnly,
	}, grpc.Peer(&receiver))
	if err == nil {
		return result, nil
	}
	switch {
	case !core.IsNodeFailure(err):
		return nil, err
	case receiver.Addr == nil || core.EncodeError(err).GetNotExecuted():
		return nil, markNotExecuted(leader.convertError(err))
	}
	return nil, leader.convertError(err)
}

// RelayMutation trusts the replica to have verified its client's certificate.
func (s *server) RelayMutation(ctx context.Context, relayed *pb.RelayedMutation) (*pb.MutationResult, error) {
	relayedMutationCount.Inc()
	return s.mutateAs(ctx, transport.Identity{
		Name: relayed.GetClientName(), Role: config.Role(relayed.GetClientRole()), Site: core.SiteID(relayed.GetClientSite()),
		Subtree: string(relayed.GetClientSubtree()), ReadOnly: relayed.GetClientReadOnly(),
	}, relayed.GetMutation())
}
