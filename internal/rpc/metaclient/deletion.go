package metaclient

import (
	"context"

	"github.com/tallowmere/shotfs/proto/pb"
)

// CheckDeletion is CheckChunks for a caller that would delete. The response says whether it may.
func (c *Client) CheckDeletion(ctx context.Context, request *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error) {
	return CallReplica(ctx, c, bindRequest(pb.MetaClient.CheckChunks, request))
}
