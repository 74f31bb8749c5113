package maintenance

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// digestServer answers probes, and requests for the digests of its store.
type digestServer struct {
	pb.UnimplementedVolumeServer
	store *store.Store
}

func (digestServer) GetVolumeStatus(context.Context, *pb.VolumeStatusRequest) (*pb.VolumeStatus, error) {
	return &pb.VolumeStatus{}, nil
}

func (s digestServer) GetSetDigests(_ context.Context, request *pb.SetDigestsRequest) (*pb.SetDigestsResponse, error) {
	return AnswerSetDigests(s.store, request)
}

// startVersion4Holder returns another volume of the site, whose store has cluster version 4.
func startVersion4Holder(t *testing.T) *peers.Peer {
	cluster := transporttest.NewCluster(t, transporttest.Options{VolumeCount: 2, InitialVersion: core.ClusterVersion4})
	node := cluster.GetNode("lon-volume-2")
	opened, err := store.Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, opened.RaiseClusterVersion(core.ClusterVersion4))
	endpoint := cluster.NewEndpoint(node.Name)
	server := endpoint.NewServer(transport.Rules{pb.Volume_ServiceDesc.ServiceName: {SameSite: []config.Role{config.RoleVolume}}})
	pb.RegisterVolumeServer(server, digestServer{store: opened})
	cluster.Serve(endpoint, server)
	client := volumeclient.New(cluster.NewEndpoint("lon-volume-1"), node.Site)
	t.Cleanup(client.Close)
	return client.GetDirectory().Find(node.Site, node.Name)
}

func TestHolderWithoutAnIndexByGroupIsAskedAboutEachCopy(t *testing.T) {
	other := peerSet{peer: startVersion4Holder(t)}
	r := setRange{SetDigest: store.SetDigest{Digest: store.Digest{Count: 100}}, others: []peerSet{other}, earlierCount: 1}
	answers := queryAllDigests(t.Context(), []setRange{r}, nil)
	require.False(t, answers.hasFailed(other))
	isUnbalanced, mayBeNarrowed := r.compareWithHolders(answers)
	require.True(t, isUnbalanced)
	require.False(t, mayBeNarrowed)
}
