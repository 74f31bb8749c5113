package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// startReceiver serves the Peer service at a node, with a runner whose engine never takes a delivery.
func startReceiver(t *testing.T, cluster *transporttest.Cluster, name string) <-chan func() protocol.Delivery {
	endpoint := cluster.NewEndpoint(name)
	replicator, deliveries := New(Options{Endpoint: endpoint}), make(chan func() protocol.Delivery)
	replicator.runner.Store(&runner{replicator: replicator, deliveries: deliveries, stopping: t.Context().Done()})
	server := endpoint.NewServer(transport.Rules{ServiceName: {AnySite: []config.Role{config.RoleMeta}}})
	replicator.Register(server)
	cluster.Serve(endpoint, server)
	return deliveries
}

func TestStalledPeerHasABoundedQueueAndDelaysNoOtherPeer(t *testing.T) {
	const envelopeSize = 1 << 20
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van", "mum"}, MetaCount: 1, VolumeCount: 2})
	startReceiver(t, cluster, "van-meta-1")
	deliveries := startReceiver(t, cluster, "mum-meta-1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	links := newLinkSet(ctx, cluster.NewEndpoint("lon-meta-1"))
	defer links.wait()
	defer cancel()

	large := &pb.Envelope{Body: &pb.Envelope_Acknowledgement{Acknowledgement: &pb.StreamHead{Hash: make([]byte, envelopeSize)}}}
	for range 10 * linkQueueLength {
		links.Send(2, "van-meta-1", large)
	}
	require.Less(t, links.getLink("van-meta-1", 0).queuedSize.Load(), int64(linkQueueSize+2*envelopeSize))

	for {
		links.Send(3, "", &pb.Envelope{})
		select {
		case received := <-deliveries:
			require.EqualValues(t, 1, received().Sender)
			return
		case <-time.After(retryInterval):
			require.NoError(t, ctx.Err())
		}
	}
}

func TestReplacingACollapsedStreamLosesNoEnvelope(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 1, VolumeCount: 2})
	deliveries := startReceiver(t, cluster, "van-meta-1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	links := newLinkSet(ctx, cluster.NewEndpoint("lon-meta-1"))
	defer links.wait()
	defer cancel()
	var endedCount atomic.Int32
	startLink := links.startLink
	links.startLink = func(l *link) {
		l.isWindowCollapsed = func(streamContext context.Context) bool {
			assert.Equal(t, "van-meta-1", transport.GetPeerIdentity(streamContext).Name)
			context.AfterFunc(streamContext, func() { endedCount.Add(1) })
			return true
		}
		startLink(l)
	}

	const burstLength = 100
	for endedCount.Load() < 2 {
		for range burstLength {
			links.Send(2, "van-meta-1", &pb.Envelope{})
		}
		for range burstLength {
			select {
			case <-deliveries:
			case <-ctx.Done():
				t.Fatal("an envelope was lost, or the replaced streams did not end")
			}
		}
	}
}

func TestOnlyTheOwnSiteCanBeginARecovery(t *testing.T) {
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 1, VolumeCount: 2})
	startReceiver(t, cluster, "van-meta-1")
	connection, err := cluster.NewEndpoint("lon-meta-1").GetConnection(cluster.GetNode("van-meta-1"))
	require.NoError(t, err)
	_, err = pb.NewPeerClient(connection).BeginRecovery(t.Context(), &pb.BeginRecoveryRequest{})
	require.ErrorContains(t, err, "belongs to another site")
}
