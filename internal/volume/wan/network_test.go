package wan

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	mtl core.Location = iota + 2
	van
)

var siteNames = []string{"lon", "mtl", "van"}

// idleVolume answers probes, and no other call.
type idleVolume struct{ pb.UnimplementedVolumeServer }

func (idleVolume) GetVolumeStatus(context.Context, *pb.VolumeStatusRequest) (*pb.VolumeStatus, error) {
	return &pb.VolumeStatus{}, nil
}

func newTestRules() transport.Rules {
	return transport.Rules{pb.Volume_ServiceDesc.ServiceName: {AnySite: []config.Role{config.RoleVolume}}}
}

// startNetwork returns the network of lon-volume-1, in a cluster of siteCount sites with one idleVolume each.
func startNetwork(t *testing.T, siteCount int, edit func(*config.Cluster)) *Network {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: siteNames[:siteCount], VolumeCount: 1})
	cluster.Update(edit)
	for _, site := range siteNames[:siteCount] {
		endpoint := cluster.NewEndpoint(site + "-volume-1")
		server := endpoint.NewServer(newTestRules())
		pb.RegisterVolumeServer(server, idleVolume{})
		cluster.Serve(endpoint, server)
	}
	n, err := NewNetwork(cluster.NewEndpoint("lon-volume-1"), cluster.GetNode("lon-volume-1"), nil)
	require.NoError(t, err)
	t.Cleanup(n.CloseConnections)
	return n
}
