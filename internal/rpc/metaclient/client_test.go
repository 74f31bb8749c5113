package metaclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const pausedNode, leaderNode = "lon-meta-1", "lon-meta-3"

// fakeNode is one of three meta nodes. The paused one accepts calls and never answers.
type fakeNode struct {
	pb.UnimplementedMetaServer
	name  string
	index *atomic.Uint64
}

func (n fakeNode) blockIfPaused(ctx context.Context) {
	if n.name == pausedNode {
		<-ctx.Done()
	}
}

func (n fakeNode) Mutate(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	n.blockIfPaused(ctx)
	if n.name != leaderNode {
		return nil, &core.Error{Kind: core.KindNotLeader, Leader: leaderNode}
	}
	return &pb.MutationResult{Index: mutation.GetRequestId().GetSequence()}, nil
}

// Read answers at most two queries, as if the response had reached its size limit.
// At an odd index it first reports a slow barrier.
func (n fakeNode) Read(stream pb.Meta_ReadServer) error {
	for n.blockIfPaused(stream.Context()); ; {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &pb.ReadResponse{Index: n.index.Load()}
		if response.GetIndex()%2 == 1 {
			if err := stream.Send(&pb.ReadResponse{Waiting: true}); err != nil {
				return err
			}
		}
		for _, query := range request.GetQueries()[:min(2, len(request.GetQueries()))] {
			response.Answers = append(response.Answers, &pb.Answer{Inode: &pb.Inode{Id: query.GetGetInode()}})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (n fakeNode) CheckChunks(ctx context.Context, _ *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error) {
	n.blockIfPaused(ctx)
	return &pb.CheckChunksResponse{}, ctx.Err()
}

func (n fakeNode) Ping(ctx context.Context, ping *pb.PingMessage) (*pb.PingMessage, error) {
	n.blockIfPaused(ctx)
	return ping, ctx.Err()
}

// Watch advances the cursor once and then stays silent.
func (fakeNode) Watch(request *pb.WatchRequest, stream pb.Meta_WatchServer) error {
	err := stream.Send(&pb.WatchResponse{Cursor: request.GetCursor() + "+"})
	<-stream.Context().Done()
	return err
}

// startFakeSite returns a client that prefers the paused node, and the site's Raft index.
func startFakeSite(t testing.TB) (*Client, *atomic.Uint64) {
	cluster, index := transporttest.NewCluster(t, transporttest.Options{MetaCount: 3}), &atomic.Uint64{}
	for _, node := range cluster.Config().ListNodes(1, config.RoleMeta) {
		endpoint := cluster.NewEndpoint(node.Name)
		server := endpoint.NewServer(transport.Rules{pb.Meta_ServiceDesc.ServiceName: {SameSite: []config.Role{config.RoleMount}}})
		pb.RegisterMetaServer(server, fakeNode{name: node.Name, index: index})
		cluster.Serve(endpoint, server)
	}
	client := New(cluster.NewEndpoint("lon-mount"), 1, Options{})
	t.Cleanup(client.Close)
	client.leader.name.Store(pausedNode)
	client.replica.name.Store(pausedNode)
	return client, index
}

func TestMutationPassesAPausedLeaderWithItsRequestID(t *testing.T) {
	client, _ := startFakeSite(t)
	result, err := client.Mutate(t.Context(), &pb.Mutation{RequestId: &pb.RequestId{Sequence: 42}})
	require.NoError(t, err)
	require.EqualValues(t, 42, result.GetIndex())
	require.Equal(t, leaderNode, client.leader.getName())
}

func TestBatchedQueriesGetTheirOwnAnswersFromALaterBarrier(t *testing.T) {
	client, siteIndex := startFakeSite(t)
	var readers errgroup.Group
	readers.SetLimit(16)
	for range 500 {
		readers.Go(func() error {
			knownIndex := siteIndex.Add(1)
			query := NewInodeQuery(core.InodeID(knownIndex))
			answers, index, err := client.Query(t.Context(), query, query, query)
			if err == nil && (index < knownIndex || len(answers) != 3 || answers[0].GetInode().GetId() != knownIndex || answers[2].GetInode().GetId() != knownIndex) {
				return fmt.Errorf("a call that knew index %d got %v at index %d", knownIndex, answers, index)
			}
			return err
		})
	}
	require.NoError(t, readers.Wait())
}

func BenchmarkSerialQuery(b *testing.B) {
	client, _ := startFakeSite(b)
	client.replica.name.Store(leaderNode)
	for b.Loop() {
		_, err := client.GetInode(b.Context(), core.RootInode)
		require.NoError(b, err)
	}
}

func TestWatchResumesFromItsCursorWhenANodeIsSilent(t *testing.T) {
	client, _ := startFakeSite(t)
	var cursors []string
	errDone := errors.New("done")
	require.ErrorIs(t, client.Watch(t.Context(), &pb.WatchRequest{Cursor: "start"}, func(response *pb.WatchResponse) error {
		cursors = append(cursors, response.GetCursor())
		if len(cursors) == 2 {
			return errDone
		}
		return nil
	}), errDone)
	require.Equal(t, []string{"start+", "start++"}, cursors)
}

func TestWatermarkWaitsForTheOldestOutstandingRequest(t *testing.T) {
	lease := &Lease{completedBelow: 1, outstanding: map[uint64]struct{}{}}
	first, second := lease.BeginRequest(), lease.BeginRequest()
	lease.CompleteRequest(second)
	third := lease.BeginRequest()
	require.Equal(t, first.GetSequence(), third.GetCompletedBelow())
	lease.CompleteRequest(first)
	require.Equal(t, third.GetSequence(), lease.BeginRequest().GetCompletedBelow())
}

func TestVersionOmittedFromAReportCannotBePinnedFromAnOlderRead(t *testing.T) {
	var pins PinSet
	reported, omitted := Pin{Inode: 1}, Pin{Inode: 2}
	require.True(t, pins.TryAdd(reported, 5))
	require.Len(t, pins.buildReport(10), 1)
	require.True(t, pins.TryAdd(reported, 5))
	require.False(t, pins.TryAdd(omitted, 5))
	require.True(t, pins.TryAdd(omitted, 10))
}

func TestRelayedMutationPassesAPausedReplicaAndOneThatCannotRelay(t *testing.T) {
	client, _ := startFakeSite(t)
	result, err := client.callThroughReplica(t.Context(), bindRequest(pb.MetaClient.Mutate, &pb.Mutation{RequestId: &pb.RequestId{Sequence: 42}}))
	require.NoError(t, err)
	require.EqualValues(t, 42, result.GetIndex())
	require.NotEqual(t, pausedNode, client.replica.getName())
}
