package transport_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Values of ReadRequest.SiteStateRevision that select what testService.Read does.
const (
	actionEcho = iota
	actionFail
	actionStall
)

func (testService) Read(stream pb.Meta_ReadServer) error {
	for {
		request, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case request.GetSiteStateRevision() == actionFail:
			return errNotLeader
		case request.GetSiteStateRevision() == actionStall:
			<-stream.Context().Done()
		}
		if err := stream.Send(&pb.ReadResponse{Index: request.GetSinceIndex()}); err != nil {
			return err
		}
	}
}

// openDirectStream keeps several messages in flight, and checks their order, until the stream has switched.
func openDirectStream(ctx context.Context, t *testing.T, cluster *transporttest.Cluster) pb.Meta_ReadClient {
	t.Helper()
	stream, err := pb.NewMetaClient(connectAs(t, cluster, "lon-mount")).Read(ctx)
	require.NoError(t, err)
	var sentCount, receivedCount uint64
	for isDirect, startTime := false, time.Now(); !isDirect; {
		require.Less(t, time.Since(startTime), time.Minute, "the stream stayed on gRPC")
		for range 8 {
			require.NoError(t, stream.Send(&pb.ReadRequest{SinceIndex: sentCount, SiteStateRevision: actionEcho}))
			sentCount++
		}
		isDirect = transport.TrySend(stream, &pb.ReadRequest{SinceIndex: sentCount})
		if isDirect {
			sentCount++
		}
		for ; receivedCount < sentCount; receivedCount++ {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, receivedCount, response.GetIndex())
		}
	}
	return stream
}

func newLargeRequest(size int) *pb.WatchRequest { return &pb.WatchRequest{Path: make([]byte, size)} }

func TestDirectStreamEndsLikeAnyOther(t *testing.T) {
	cluster, stop := startServer(t)
	stream := openDirectStream(t.Context(), t, cluster)
	require.NoError(t, stream.Send(&pb.ReadRequest{SiteStateRevision: actionFail}))
	_, err := stream.Recv()
	require.Equal(t, errNotLeader, err)

	stream = openDirectStream(t.Context(), t, cluster)
	require.NoError(t, stream.CloseSend())
	_, err = stream.Recv()
	require.Equal(t, io.EOF, err)

	ctx, cancel := context.WithCancel(t.Context())
	stream = openDirectStream(ctx, t, cluster)
	cancel()
	_, err = stream.Recv()
	require.Equal(t, core.KindCanceled, core.GetKind(err), "%v", err)

	stream = openDirectStream(t.Context(), t, cluster)
	_ = stream.SendMsg(newLargeRequest(core.MaxMessageSize)) // Recv returns the cause.
	_, err = stream.Recv()
	require.Equal(t, core.KindTooLarge, core.GetKind(err), "%v", err)

	stream = openDirectStream(t.Context(), t, cluster)
	stop()
	_, err = stream.Recv()
	require.Equal(t, core.KindUnavailable, core.GetKind(err))
}

func TestTrySendDoesNotWaitForAStalledPeer(t *testing.T) {
	cluster, _ := startServer(t)
	stream := openDirectStream(t.Context(), t, cluster)
	require.NoError(t, stream.Send(&pb.ReadRequest{SiteStateRevision: actionStall}))
	request := newLargeRequest(1 << 20)
	for sentCount := 0; transport.TrySend(stream, request); sentCount++ {
		require.Less(t, sentCount, 256, "TrySend buffers without a limit")
	}
}
