package wan

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// slowVolume answers a probe long after minPrimingRoundTrip.
type slowVolume struct {
	pb.UnimplementedVolumeServer
	probeCount atomic.Int64
	isPrimed   atomic.Bool
}

func (v *slowVolume) GetVolumeStatus(ctx context.Context, _ *pb.VolumeStatusRequest) (*pb.VolumeStatus, error) {
	v.probeCount.Add(1)
	return &pb.VolumeStatus{}, core.Sleep(ctx, 5*minPrimingRoundTrip)
}

func (v *slowVolume) PrimeConnection(_ context.Context, request *pb.Padding) (*pb.Padding, error) {
	v.isPrimed.Store(true)
	return request, nil
}

func TestSlowProbesDoNotPrimeAShortLink(t *testing.T) {
	for name, test := range map[string]struct {
		volume         string
		roundTrip      time.Duration
		expectsPriming bool
	}{
		"same site":  {"lon-volume-2", minPrimingRoundTrip, false},
		"short link": {"mtl-volume-2", minPrimingRoundTrip * 3 / 4, false},
		"long link":  {"mtl-volume-2", minPrimingRoundTrip, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := transporttest.NewCluster(t, transporttest.Options{Sites: siteNames[:2], VolumeCount: 2})
			cluster.Update(func(edited *config.Cluster) {
				edited.Sites[1].Nodes = edited.Sites[1].Nodes[1:] // The round trip of a site is the shortest of its volumes.
				edited.Links = []config.Link{{Between: siteNames[:2], RoundTrip: config.Duration(test.roundTrip)}}
			})
			endpoint, site, remote := cluster.NewEndpoint(test.volume), cluster.GetNode(test.volume).Site, &slowVolume{}
			server := endpoint.NewServer(newTestRules())
			pb.RegisterVolumeServer(server, remote)
			cluster.Serve(endpoint, server)
			n, err := NewNetwork(cluster.NewEndpoint("lon-volume-1"), cluster.GetNode("lon-volume-1"), nil)
			require.NoError(t, err)
			defer n.CloseConnections()

			// Each probe raises the estimate by a sixteenth, so five take the short link beyond minPrimingRoundTrip.
			const probeCount = 15
			require.Eventually(t, func() bool {
				for _, monitor := range n.ListMonitors(site.Location()) {
					monitor.StartProbe()
				}
				n.warmPools(t.Context(), site)
				return remote.isPrimed.Load() || !test.expectsPriming && remote.probeCount.Load() > probeCount
			}, time.Minute, 10*time.Millisecond)
			require.Equal(t, test.expectsPriming, remote.isPrimed.Load())
		})
	}
}
