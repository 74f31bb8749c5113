package metaclient

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// watchIdleTimeout is how long a watch stream, which has a heartbeat every second, may be silent.
const watchIdleTimeout = 1500 * time.Millisecond

// watchStream is an open Meta.Watch stream with its first response.
type watchStream struct {
	stream pb.Meta_WatchClient
	first  *pb.WatchResponse
	cancel context.CancelFunc
}

// Watch passes each response of the change feed to handle, heartbeats included,
// until ctx ends, handle fails, or the site has not answered for DefaultTimeout.
// When a node fails it resumes on another, from the last cursor.
func (c *Client) Watch(ctx context.Context, request *pb.WatchRequest, handle func(*pb.WatchResponse) error) error {
	cursor := request.GetCursor()
	for {
		watch, err := c.openWatch(ctx, &pb.WatchRequest{
			Path: request.GetPath(), Match: request.GetMatch(), Cursor: cursor, WithAccessChanges: request.GetWithAccessChanges(), Symlinks: request.GetSymlinks(),
		})
		if err != nil {
			return err
		}
		for response := watch.first; err == nil; response, err = watch.receiveResponse() {
			if handleError := handle(response); handleError != nil {
				watch.cancel()
				return handleError
			}
			cursor = response.GetCursor()
		}
		watch.cancel()
		if !core.IsNodeFailure(err) {
			return err
		}
	}
}

func (c *Client) openWatch(ctx context.Context, request *pb.WatchRequest) (*watchStream, error) {
	// The streams outlive their attempts, so they get a context of their own.
	streamContext, cancel := context.WithCancel(ctx)
	watch, err := CallReplica(ctx, c, func(attemptContext context.Context, connection *grpc.ClientConn) (*watchStream, error) {
		hedgeContext, cancelHedge := context.WithCancel(streamContext)
		stopCancellation := context.AfterFunc(attemptContext, cancelHedge)
		defer stopCancellation()
		stream, err := pb.NewMetaClient(connection).Watch(hedgeContext, request)
		if err != nil {
			return nil, err
		}
		first, err := stream.Recv()
		return &watchStream{stream: stream, first: first, cancel: cancel}, convertStreamError(err)
	})
	if err != nil {
		cancel()
	}
	return watch, err
}

func (w *watchStream) receiveResponse() (*pb.WatchResponse, error) {
	timer := time.AfterFunc(watchIdleTimeout, w.cancel)
	defer timer.Stop()
	response, err := w.stream.Recv()
	return response, convertStreamError(err)
}
