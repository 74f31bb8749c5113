package transport_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const serverName = "lon-meta-1"

var errNotLeader = &core.Error{Kind: core.KindNotLeader, Message: "name \xff", Leader: "lon-meta-2"}

type testService struct{ pb.UnimplementedMetaServer }

func (testService) GetStatus(ctx context.Context, _ *pb.MetaStatusRequest) (*pb.MetaStatus, error) {
	return &pb.MetaStatus{Node: transport.GetPeerIdentity(ctx).Name}, nil
}

func (testService) Sync(context.Context, *pb.SyncRequest) (*pb.SyncResponse, error) {
	return nil, errNotLeader
}

// Watch sends one response. It then ends the stream, unless the request has a cursor.
func (testService) Watch(request *pb.WatchRequest, stream grpc.ServerStreamingServer[pb.WatchResponse]) error {
	err := stream.Send(&pb.WatchResponse{})
	if request.GetCursor() != "" {
		<-stream.Context().Done()
	}
	return err
}

func startServer(t *testing.T) (cluster *transporttest.Cluster, stop func()) {
	t.Helper()
	cluster = transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 2, VolumeCount: 1})
	endpoint := cluster.NewEndpoint(serverName)
	server := endpoint.NewServer(transport.Rules{
		pb.Meta_ServiceDesc.ServiceName: {SameSite: []config.Role{config.RoleMount, config.RoleAdmin}, AnySite: []config.Role{config.RoleMeta}},
		pb.Meta_Sync_FullMethodName:     {SameSite: []config.Role{config.RoleAdmin}},
	})
	pb.RegisterMetaServer(server, testService{})
	pb.RegisterVolumeServer(server, pb.UnimplementedVolumeServer{})
	stop = cluster.Start(func(ctx context.Context) error { return endpoint.Serve(ctx, server) })
	_, err := pb.NewMetaClient(connectAs(t, cluster, "admin")).GetStatus(t.Context(), &pb.MetaStatusRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	return cluster, stop
}

func connectAs(t *testing.T, cluster *transporttest.Cluster, name string) *grpc.ClientConn {
	t.Helper()
	connection, err := cluster.NewEndpoint(name).GetConnection(cluster.GetNode(serverName))
	require.NoError(t, err)
	return connection
}

func openStream(t *testing.T, connection *grpc.ClientConn, request *pb.WatchRequest, options ...grpc.CallOption) (pb.Meta_WatchClient, error) {
	t.Helper()
	stream, err := pb.NewMetaClient(connection).Watch(t.Context(), request, options...)
	if err == nil {
		_, err = stream.Recv()
	}
	return stream, err
}

func TestRulesCheckRoleAndSite(t *testing.T) {
	cluster, _ := startServer(t)
	for name, allowed := range map[string]bool{"admin": true, "lon-mount": true, "van-meta-1": true, "van-mount": false, "lon-volume-1": false} {
		connection := connectAs(t, cluster, name)
		status, callErr := pb.NewMetaClient(connection).GetStatus(t.Context(), &pb.MetaStatusRequest{})
		_, streamErr := openStream(t, connection, &pb.WatchRequest{})
		if allowed {
			require.Equal(t, name, status.GetNode())
			require.NoError(t, streamErr, name)
		} else {
			require.Equal(t, core.KindPermission, core.GetKind(callErr), name)
			require.Equal(t, core.KindPermission, core.GetKind(streamErr), name)
		}
	}
	_, err := pb.NewMetaClient(connectAs(t, cluster, "lon-mount")).Sync(t.Context(), &pb.SyncRequest{})
	require.Equal(t, core.KindPermission, core.GetKind(err), "a method's rule replaces its service's")
	_, err = pb.NewVolumeClient(connectAs(t, cluster, "admin")).GetVolumeStatus(t.Context(), &pb.VolumeStatusRequest{})
	require.Equal(t, core.KindPermission, core.GetKind(err), "a service without a rule")
}

func TestErrorsKeepTheirKind(t *testing.T) {
	cluster, stop := startServer(t)
	connection := connectAs(t, cluster, "admin")
	_, err := pb.NewMetaClient(connection).Sync(t.Context(), &pb.SyncRequest{})
	require.Equal(t, errNotLeader, err)

	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, err = pb.NewMetaClient(connection).Sync(expired, &pb.SyncRequest{})
	require.Equal(t, core.KindTimeout, core.GetKind(err))

	stream, err := openStream(t, connection, &pb.WatchRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, io.EOF, err)

	stream, err = openStream(t, connection, &pb.WatchRequest{Cursor: "endless"})
	require.NoError(t, err)
	stop()
	_, err = stream.Recv()
	require.Equal(t, core.KindUnavailable, core.GetKind(err))
}

func TestServerRefusesOversizedRequest(t *testing.T) {
	cluster, _ := startServer(t)
	request := &pb.WatchRequest{Path: make([]byte, core.MaxMessageSize)}
	_, err := openStream(t, connectAs(t, cluster, "lon-mount"), request, grpc.MaxCallSendMsgSize(2*core.MaxMessageSize))
	require.Equal(t, core.KindTooLarge, core.GetKind(err), "%v", err)
}

func TestRevocationClosesEstablishedConnection(t *testing.T) {
	cluster, _ := startServer(t)
	connection := connectAs(t, cluster, "lon-mount")
	stream, err := openStream(t, connection, &pb.WatchRequest{Cursor: "endless"})
	require.NoError(t, err)
	authority, err := pki.OpenAuthority(cluster.Config().CertificateDirectory)
	require.NoError(t, err)
	require.NoError(t, authority.Revoke("lon-mount"))
	_, err = stream.Recv()
	require.Equal(t, core.KindUnavailable, core.GetKind(err))
	_, err = openStream(t, connection, &pb.WatchRequest{})
	require.Equal(t, core.KindUnavailable, core.GetKind(err), "reconnecting with the revoked certificate")

	require.NoError(t, authority.Issue(transport.Identity{Name: "lon-mount", Role: config.RoleMount, Site: 1}, time.Hour))
	_, err = openStream(t, connection, &pb.WatchRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err, "the running client loads its new certificate")
}

func TestClientVerifiesServerName(t *testing.T) {
	cluster, _ := startServer(t)
	node := cluster.GetNode(serverName)
	node.Name = "lon-meta-2"
	connection, err := cluster.NewEndpoint("admin").GetConnection(node)
	require.NoError(t, err)
	_, err = openStream(t, connection, &pb.WatchRequest{})
	require.ErrorContains(t, err, "certificate is valid for lon-meta-1, not lon-meta-2")
}

func TestServerRefusesInvalidHandshake(t *testing.T) {
	cluster, _ := startServer(t)
	newTLSConfig := func(issuer *transporttest.Cluster) *tls.Config {
		credentials, err := pki.LoadCredentials(issuer.Config().CertificateDirectory, "admin")
		require.NoError(t, err)
		return credentials.NewTLSConfig(serverName)
	}
	foreign := newTLSConfig(transporttest.NewCluster(t, transporttest.Options{}))
	for expected, edit := range map[string]func(*tls.Config){
		"no application protocol": func(client *tls.Config) {
			client.NextProtos = []string{fmt.Sprint("shotfs/", core.MinWireVersion-1), fmt.Sprint("shotfs/", core.MaxClusterVersion+1)}
		},
		"certificate required":          func(client *tls.Config) { client.GetClientCertificate = nil },
		"unknown certificate authority": func(client *tls.Config) { client.GetClientCertificate = foreign.GetClientCertificate },
	} {
		client := newTLSConfig(cluster)
		edit(client)
		connection, err := tls.Dial("tcp", cluster.GetNode(serverName).Address, client)
		if err == nil { // In TLS 1.3 the client finishes before the server verifies it.
			_, err = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
		require.ErrorContains(t, err, expected)
	}
}
