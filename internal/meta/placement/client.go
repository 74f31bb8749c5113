package placement

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A streaming call starts again, up to maxRestartCount times, if its node fails.
	maxRestartCount = 10
	restartDelay    = 500 * time.Millisecond
)

// Client calls the placement service of one site's leader.
type Client struct{ meta *metaclient.Client }

// NewClient returns a Client of the site of meta.
func NewClient(meta *metaclient.Client) Client { return Client{meta} }

// LocateFile returns the instances of an inode's current version and the rules behind them.
func (c Client) LocateFile(ctx context.Context, inode uint64) (*pb.FileLocation, error) {
	return callLeader(ctx, c, pb.PlacementClient.LocateFile, &pb.LocateFileRequest{Inode: inode})
}

// GetStatus returns the state of background work.
func (c Client) GetStatus(ctx context.Context, request *pb.PlacementStatusRequest) (*pb.PlacementStatus, error) {
	return callLeader(ctx, c, pb.PlacementClient.GetPlacementStatus, request)
}

// SurveyTree compares a tree with its objectives.
func (c Client) SurveyTree(ctx context.Context, request *pb.SurveyRequest, onProgress func(*pb.Survey)) (*pb.Survey, error) {
	return streamFromLeader(ctx, c, pb.PlacementClient.SurveyTree, request, onProgress)
}

// CheckTree verifies every copy in a tree and schedules the repair of those that fail.
func (c Client) CheckTree(ctx context.Context, inode uint64, onProgress func(*pb.TreeProgress)) (*pb.TreeProgress, error) {
	return streamFromLeader(ctx, c, pb.PlacementClient.CheckTree, &pb.CheckTreeRequest{Inode: inode}, onProgress)
}

// PrefetchTree brings a tree into a site's cache.
func (c Client) PrefetchTree(ctx context.Context, request *pb.PrefetchTreeRequest, onProgress func(*pb.TreeProgress)) (*pb.TreeProgress, error) {
	return streamFromLeader(ctx, c, pb.PlacementClient.PrefetchTree, request, onProgress)
}

// ProcessInputs locates or prefetches a list of inputs.
func (c Client) ProcessInputs(ctx context.Context, request *pb.InputRequest, onResult func(*pb.InputResult)) (*pb.InputResult, error) {
	return streamFromLeader(ctx, c, pb.PlacementClient.ProcessInputs, request, onResult)
}

// method is a method expression of pb.PlacementClient.
type method[Request, Response any] = func(pb.PlacementClient, context.Context, Request, ...grpc.CallOption) (Response, error)

func callLeader[Request, Response any](ctx context.Context, c Client, call method[Request, Response], request Request) (Response, error) {
	return metaclient.CallLeader(ctx, c.meta, func(ctx context.Context, connection *grpc.ClientConn) (Response, error) {
		return call(pb.NewPlacementClient(connection), ctx, request)
	})
}

func probeLeader(ctx context.Context, connection *grpc.ClientConn) (pb.PlacementClient, error) {
	client := pb.NewPlacementClient(connection)
	_, err := client.GetPlacementStatus(ctx, &pb.PlacementStatusRequest{})
	return client, err
}

// streamFromLeader returns the last message of a progress stream. Only the search for the leader has a timeout.
func streamFromLeader[Request, Response any](
	ctx context.Context, c Client, open method[Request, grpc.ServerStreamingClient[Response]], request Request, onProgress func(*Response),
) (*Response, error) {
	for restartCount := 0; ; restartCount++ {
		leader, err := metaclient.CallLeader(ctx, c.meta, probeLeader)
		if err != nil {
			return nil, err
		}
		var last *Response
		stream, err := open(leader, ctx, request)
		for err == nil {
			var message *Response
			message, err = stream.Recv()
			if err == nil {
				last = message
				onProgress(message)
			}
		}
		if errors.Is(err, io.EOF) {
			return last, nil
		}
		isNodeFailure := core.GetKind(err) == core.KindUnavailable || core.GetKind(err) == core.KindNotLeader
		if !isNodeFailure || restartCount == maxRestartCount || core.Sleep(ctx, restartDelay) != nil {
			return nil, err
		}
	}
}
