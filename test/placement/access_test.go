package placement_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func TestServiceEnforcesRoleAndSubtree(t *testing.T) {
	ctx, nodes := t.Context(), inprocess.StartCluster(t, 1, "lon", "van")
	writer, err := client.Connect(ctx, client.Options{ConfigPath: nodes.WriteConfig(t), Site: "lon"})
	require.NoError(t, err)
	defer writer.Close()
	connect := func(endpoint *transport.Endpoint) *metaclient.Client {
		meta := metaclient.New(endpoint, 1, metaclient.Options{})
		t.Cleanup(meta.Close)
		return meta
	}
	administrator := connect(nodes.NewEndpoint(config.AdminName))
	createPinnedDirectory := func(path string) uint64 {
		require.NoError(t, writer.MkdirAll(ctx, path, 0o755))
		resolved, err := administrator.ResolvePath(ctx, path, false)
		require.NoError(t, err)
		request := &pb.PrefetchTreeRequest{Inode: resolved.Inode.GetId(), PinNanoseconds: new(int64(time.Hour))}
		_, err = placement.NewClient(administrator).PrefetchTree(ctx, request, ignoreProgress)
		require.NoError(t, err)
		return request.GetInode()
	}
	inside, outside := createPinnedDirectory("/show"), createPinnedDirectory("/show-2")
	confinedMeta := connect(nodes.IssueEndpoint(transport.Identity{Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/show"}))
	confined := placement.NewClient(confinedMeta)

	callEachMethod := func(inode uint64) []error {
		return []error{
			getError(confined.LocateFile(ctx, inode)),
			getError(confined.SurveyTree(ctx, &pb.SurveyRequest{Inode: inode}, ignoreProgress)),
			getError(confined.CheckTree(ctx, inode, ignoreProgress)),
			getError(confined.PrefetchTree(ctx, &pb.PrefetchTreeRequest{Inode: inode}, ignoreProgress)),
		}
	}
	require.NoError(t, errors.Join(callEachMethod(inside)...))
	status, err := confined.GetStatus(ctx, &pb.PlacementStatusRequest{})
	require.NoError(t, err)
	require.Len(t, status.GetSites()[0].GetPins(), 1)

	for index, err := range append(callEachMethod(outside),
		getError(confined.PrefetchTree(ctx, &pb.PrefetchTreeRequest{Inode: outside, Site: 2}, ignoreProgress)),
		getError(confined.SurveyTree(ctx, &pb.SurveyRequest{Inode: inside, PolicySource: []byte("rules: []")}, ignoreProgress)),
		getError(confined.GetStatus(ctx, &pb.PlacementStatusRequest{WithSurvey: true})),
		getError(placement.NewClient(connect(nodes.NewEndpoint("van-mount"))).LocateFile(ctx, inside)),
		getError(metaclient.CallLeader(ctx, confinedMeta, func(ctx context.Context, connection *grpc.ClientConn) (any, error) {
			return pb.NewPlacementClient(connection).EraseDeletedData(ctx, &pb.EraseDeletedDataRequest{})
		})),
		getError(metaclient.CallLeader(ctx, confinedMeta, func(ctx context.Context, connection *grpc.ClientConn) (any, error) {
			return pb.NewPlacementClient(connection).AuditDirectories(ctx, &pb.AuditDirectoriesRequest{})
		})),
	) {
		require.Equal(t, core.KindPermission, core.GetKind(err), "call %d: %v", index, err)
	}
}

func getError[T any](_ T, err error) error { return err }

func ignoreProgress[T any](T) {}
