package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestNodeBelowTheClusterVersionIsRefused(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 2, VolumeCount: 1})
	endpoint := cluster.NewEndpoint(serverName)
	endpoint.SetClusterVersion(core.MaxClusterVersion + 1)
	server := endpoint.NewServer(transport.Rules{pb.Meta_ServiceDesc.ServiceName: {AnySite: []config.Role{config.RoleMount, config.RoleMeta, config.RoleVolume}}})
	pb.RegisterMetaServer(server, testService{})
	cluster.Start(func(ctx context.Context) error { return endpoint.Serve(ctx, server) })
	for name, isAllowed := range map[string]bool{"lon-mount": true, "van-meta-1": true, "lon-meta-2": false, "van-volume-1": false} {
		_, err := openStream(t, connectAs(t, cluster, name), &pb.WatchRequest{}, grpc.WaitForReady(true))
		if isAllowed {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, name+" supports cluster version")
		}
	}

	caller := cluster.NewEndpoint("lon-mount")
	caller.SetClusterVersion(core.MaxClusterVersion + 1)
	connection, err := caller.GetConnection(cluster.GetNode(serverName))
	require.NoError(t, err)
	_, err = openStream(t, connection, &pb.WatchRequest{})
	require.ErrorContains(t, err, serverName+" supports cluster version")
}
