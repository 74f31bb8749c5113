package volumeclient

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CallArchiveStore calls method on the site's volumes, in the rendezvous order of key, until one
// gets an answer from the bucket.
func CallArchiveStore[Request, Response any](ctx context.Context, c *Client, key string,
	method func(pb.ArchiveStoreClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	final, err := peers.Hedge(ctx, peers.NewAttempts(c.directory.RankByHealth(c.site, []byte(key)), func(ctx context.Context, peer *peers.Peer) (answer[Response], error) {
		connection, err := c.endpoint.GetConnection(peer.Node)
		if err != nil {
			return answer[Response]{}, err
		}
		response, err := method(pb.NewArchiveStoreClient(connection), ctx, request)
		if kind := core.GetKind(err); kind == core.KindConflict || kind == core.KindChunkMissing {
			return answer[Response]{err: err}, nil
		}
		return answer[Response]{result: response}, err
	}))
	return final.result, cmp.Or(err, final.err)
}
