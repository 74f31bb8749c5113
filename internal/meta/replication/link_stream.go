package replication

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// windowCheckInterval also limits how often a lossy link replaces its connection.
const windowCheckInterval = time.Second

// linkStream is an open stream of envelopes.
type linkStream struct {
	pb.Peer_DeliverClient

	closeConnection func()
}

func openSharedStream(ctx context.Context, getConnection func(config.Node) (*grpc.ClientConn, error), node config.Node) (*linkStream, error) {
	connection, err := getConnection(node)
	if err != nil {
		return nil, err
	}
	stream, err := pb.NewPeerClient(connection).Deliver(ctx)
	return &linkStream{stream, func() {}}, err
}

// openOwnStream opens a stream on a new connection, which closes when ctx ends at the latest.
func openOwnStream(ctx context.Context, endpoint *transport.Endpoint, node config.Node) (*linkStream, error) {
	connection, err := endpoint.ConnectForLatency(node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() }) // It fails only if it is already closed.
	stream, err := pb.NewPeerClient(connection).Deliver(ctx)
	if err != nil {
		cancel()
	}
	return &linkStream{stream, cancel}, err
}

func (s *linkStream) closeWhenDelivered() {
	_, _ = s.CloseAndRecv() // The protocol recovers the envelopes that a failure loses.
	s.closeConnection()
}

// replaceCollapsedStreams opens a new connection when the current one has lost packets. A quiet
// connection never regains its congestion window, and would need seconds to carry the next burst.
func (l *link) replaceCollapsedStreams(ctx context.Context, endpoint *transport.Endpoint, node config.Node, current *linkStream, replacements chan<- *linkStream) {
	for core.SleepUntilTick(ctx, windowCheckInterval) == nil {
		if !l.isWindowCollapsed(current.Context()) {
			continue
		}
		if replacement, err := openOwnStream(ctx, endpoint, node); err == nil {
			select {
			case replacements <- replacement:
				current = replacement
			case <-ctx.Done():
			}
		}
	}
}
