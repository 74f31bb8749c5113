package metaclient

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// RebuildSite has the leader rebuild the site from the bucket. Unlike other calls it has no default timeout.
func (c *Client) RebuildSite(ctx context.Context) (*pb.RebuildSiteResponse, error) {
	for deadline := time.Now().Add(c.GetTimeout()); ; {
		leader, err := CallLeader(ctx, c, func(ctx context.Context, connection *grpc.ClientConn) (*grpc.ClientConn, error) {
			_, err := requestLeaderStatus(ctx, connection)
			return connection, err
		})
		if err != nil {
			return nil, err
		}
		response, err := pb.NewSiteArchiveClient(leader).RebuildSite(ctx, &pb.RebuildSiteRequest{})
		if err == nil || !core.IsNodeFailure(err) || time.Now().After(deadline) || core.Sleep(ctx, time.Second) != nil {
			return response, err
		}
	}
}
