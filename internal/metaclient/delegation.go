package metaclient

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/proto/pb"
)

// OpenDelegationSession returns a stream that the site's leader has accepted. It ends with lifetime.
func (c *Client) OpenDelegationSession(lifetime context.Context) (pb.Delegation_HoldClient, error) {
	return CallLeader(lifetime, c, func(attemptContext context.Context, connection *grpc.ClientConn) (pb.Delegation_HoldClient, error) {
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
		return stream, nil
	})
}
