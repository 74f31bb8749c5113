package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The values of Mutation.Origin that select the behavior of mutationService.
const (
	echoCall = iota
	failingCall
	blockingCall
)

type mutationService struct {
	pb.UnimplementedMetaServer
	blockedContexts chan context.Context
}

func isMultiplexed(ctx context.Context) bool {
	method, _ := grpc.Method(ctx)
	return method == pb.Multiplexer_ExchangeCalls_FullMethodName
}

// Mutate echoes Mutation.LockLease as the index. The version number is 1 for a multiplexed call.
func (s mutationService) Mutate(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	switch mutation.GetOrigin() {
	case failingCall:
		return nil, errNotLeader
	case blockingCall:
		s.blockedContexts <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	}
	result := &pb.MutationResult{Index: mutation.GetLockLease()}
	if isMultiplexed(ctx) {
		result.VersionNumber = 1
	}
	return result, nil
}

type busyConnection struct {
	pb.MetaClient
	service    mutationService
	stopServer func()
}

// startBusyConnection returns a mount's connection on which many calls are blocked.
func startBusyConnection(t *testing.T, hasMultiplexer bool) *busyConnection {
	t.Helper()
	const blockedCallCount = 32
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon"}, MetaCount: 1, VolumeCount: 1})
	endpoint, mounts := cluster.NewEndpoint(serverName), transport.Rule{SameSite: []config.Role{config.RoleMount}}
	rules := transport.Rules{pb.Meta_Mutate_FullMethodName: mounts, pb.Multiplexer_ServiceDesc.ServiceName: mounts}
	server, c := endpoint.NewServer(rules), &busyConnection{service: mutationService{blockedContexts: make(chan context.Context, blockedCallCount)}}
	pb.RegisterMetaServer(server, c.service)
	if hasMultiplexer {
		endpoint.RegisterMultiplexer(server, rules, &pb.Meta_ServiceDesc, c.service)
	}
	c.stopServer = cluster.Start(func(ctx context.Context) error { return endpoint.Serve(ctx, server) })
	c.MetaClient = pb.NewMetaClient(connectAs(t, cluster, "lon-mount"))
	_, err := c.Mutate(t.Context(), &pb.Mutation{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	for range blockedCallCount {
		c.startBlockedCall(t.Context())
	}
	if hasMultiplexer {
		require.Eventually(t, func() bool {
			result, _ := c.Mutate(t.Context(), &pb.Mutation{})
			return result.GetVersionNumber() == 1
		}, time.Minute, time.Millisecond)
	}
	return c
}

// startBlockedCall returns the handler's context and the call's result.
func (c *busyConnection) startBlockedCall(ctx context.Context, options ...grpc.CallOption) (context.Context, <-chan error) {
	done := make(chan error, 1)
	go func() {
		_, err := c.Mutate(ctx, &pb.Mutation{Origin: blockingCall}, options...)
		done <- err
	}()
	return <-c.service.blockedContexts, done
}

func TestEachCallOfABusyConnectionGetsItsOwnResult(t *testing.T) {
	for _, hasMultiplexer := range []bool{true, false} {
		c := startBusyConnection(t, hasMultiplexer)
		var calls errgroup.Group
		for index := range uint64(500) {
			calls.Go(func() error {
				result, err := c.Mutate(t.Context(), &pb.Mutation{LockLease: index})
				assert.Equal(t, index, result.GetIndex())
				return err
			})
		}
		require.NoError(t, calls.Wait())
		_, err := c.Mutate(t.Context(), &pb.Mutation{Origin: failingCall})
		require.Equal(t, errNotLeader, err)
		_, err = c.RelayMutation(t.Context(), &pb.RelayedMutation{})
		require.Equal(t, core.KindPermission, core.GetKind(err), "each call is authorized by its own method")
		result, err := c.Mutate(t.Context(), &pb.Mutation{Author: &pb.Author{Machine: make([]byte, 1<<20)}})
		require.NoError(t, err)
		require.Zero(t, result.GetVersionNumber(), "a large request is not multiplexed")
	}
}

func TestMultiplexedCallCarriesItsContext(t *testing.T) {
	c := startBusyConnection(t, true)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), core.RelayHeader, "1"), time.Hour)
	defer cancel()
	handlerContext, done := c.startBlockedCall(ctx)
	require.True(t, isMultiplexed(handlerContext))
	require.Equal(t, "lon-mount", transport.GetPeerIdentity(handlerContext).Name)
	require.Equal(t, []string{"1"}, metadata.ValueFromIncomingContext(handlerContext, core.RelayHeader))
	deadline, _ := handlerContext.Deadline()
	require.WithinDuration(t, time.Now().Add(time.Hour), deadline, 10*time.Minute)

	otherContext, _ := c.startBlockedCall(t.Context())
	require.Empty(t, metadata.ValueFromIncomingContext(otherContext, core.RelayHeader))
	cancel()
	require.Equal(t, core.KindCanceled, core.GetKind(<-done))
	<-handlerContext.Done()
	require.NoError(t, otherContext.Err())
}

// A mutation whose grpc.Peer stays empty counts as never sent, and may be repeated under another lease.
func TestMultiplexedCallReportsItsServerAfterAFailure(t *testing.T) {
	c := startBusyConnection(t, true)
	var server peer.Peer
	handlerContext, done := c.startBlockedCall(t.Context(), grpc.Peer(&server))
	require.True(t, isMultiplexed(handlerContext))
	c.stopServer()
	require.True(t, core.IsNodeFailure(<-done))
	require.NotNil(t, server.Addr)
}
