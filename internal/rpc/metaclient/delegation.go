package metaclient

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// OpenDelegationSession returns a stream that the client's replica has accepted, or failing that
// another meta node. It ends with lifetime, and when the client's reads move to another replica.
func (c *Client) OpenDelegationSession(lifetime context.Context) (pb.Delegation_HoldClient, error) {
	replica := c.replica.getName()
	var preferred preferredNode // Reads must not follow a failover of the session.
	preferred.name.Store(replica)
	return callWithFailover(lifetime, c, &preferred, c.rankNodes(), func(attemptContext context.Context, connection *grpc.ClientConn) (pb.Delegation_HoldClient, error) {
		streamContext, cancel := context.WithCancel(lifetime)
		stopCancellation := context.AfterFunc(attemptContext, cancel)
		stream, err := pb.NewDelegationClient(connection).Hold(streamContext)
		if err == nil {
			_, err = stream.Recv()
		}
		if err != nil {
			return nil, convertStreamError(err)
		}
		stopCancellation()
		return delegationStream{Delegation_HoldClient: stream, client: c, replica: replica}, nil
	})
}

type delegationStream struct {
	pb.Delegation_HoldClient

	client  *Client
	replica string // The client's, when the stream was opened.
}

func (s delegationStream) Send(request *pb.DelegationRequest) error {
	if replica := s.client.replica.getName(); request.GetRenew() && replica != s.replica {
		return core.Errorf(core.KindUnavailable, "the client has moved from %s to %s", s.replica, replica)
	}
	return s.Delegation_HoldClient.Send(request)
}
