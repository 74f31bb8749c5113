package fragmentstream

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// queueingHandler passes requests to the test.
type queueingHandler chan Request

func (queueingHandler) ReserveMemory(context.Context, transport.Identity, *pb.FragmentHeader) (onReceived, release func(), err error) {
	return func() {}, func() {}, nil
}

func (h queueingHandler) HandleFragment(request Request) {
	request.Buffer.Retain()
	h <- request
}

type stepResult struct {
	step Step
	err  error
}

func TestStepsAreReportedOnceAndABrokenStreamIsReplaced(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{VolumeCount: 1})
	server, requests, connections := cluster.NewEndpoint("lon-volume-1"), make(queueingHandler), make(chan *transport.RawConnection, 2)
	server.HandleRaw(func(connection *transport.RawConnection) {
		connections <- connection
		_ = Serve(t.Context(), connection, requests)
	})
	cluster.Serve(server, server.NewServer(nil))
	pool, results := NewPool(cluster.NewEndpoint("lon-mount"), cluster.GetNode("lon-volume-1")), make(chan stepResult, 8)
	defer pool.Close()
	data := coretest.GenerateData(maxDataLength)
	send := func(ctx context.Context, header *pb.FragmentHeader) {
		pool.Send(ctx, header, core.Blocks{Data: data}, func(step Step, err error) { results <- stepResult{step, err} })
	}

	send(t.Context(), &pb.FragmentHeader{Table: []byte{1}, Assembler: "other"})
	request := <-requests
	require.Equal(t, "lon-mount", request.Caller.Name)
	require.True(t, bytes.Equal(data, request.Data))
	request.Report(StepDeliver, core.Errorf(core.KindNoSpace, "full"))
	request.Report(StepDeliver, nil)
	result := <-results
	require.Equal(t, StepDeliver, result.step)
	coretest.RequireKind(t, core.KindNoSpace, result.err)
	require.NoError(t, (<-connections).Close())
	result = <-results
	require.Equal(t, StepStore, result.step)
	coretest.RequireKind(t, core.KindUnavailable, result.err)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	send(canceled, &pb.FragmentHeader{Table: []byte{2}})
	require.Equal(t, stepResult{StepStore, context.Canceled}, <-results)
	send(t.Context(), &pb.FragmentHeader{Table: []byte{3}})
	request = <-requests
	require.EqualValues(t, []byte{3}, request.Table)
	request.Report(StepStore, nil)
	require.Equal(t, stepResult{StepStore, nil}, <-results)

	pool.Close()
	send(t.Context(), &pb.FragmentHeader{})
	coretest.RequireKind(t, core.KindCanceled, (<-results).err)
	require.Empty(t, results)
}

func FuzzReadMessage(f *testing.F) {
	encoded, err := encodeMessage(&pb.FragmentHeader{RequestId: 1, Table: []byte{1, 2}, Assembler: "volume"})
	require.NoError(f, err)
	f.Add(encoded)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		first, second := &pb.FragmentHeader{}, &pb.FragmentHeader{}
		if readMessage(bytes.NewReader(input), first) != nil {
			return
		}
		encoded, err := encodeMessage(first)
		require.NoError(t, err)
		require.NoError(t, readMessage(bytes.NewReader(encoded), second))
		require.True(t, proto.Equal(first, second))
	})
}
