package wan

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// Below minPrimingRoundTrip, all of TCP's slow start takes under 0.2 s.
	minPrimingRoundTrip = 20 * time.Millisecond
	// minPrimingSize lets a small frame cross any connection in one round trip.
	minPrimingSize = 128 << 10
)

// padding is never written, so it takes no resident memory.
var padding [peers.ConnectionWindow]byte

// primePool sends about byteCount bytes each way over one new connection to peer. A first transfer would
// otherwise spend up to eight round trips in slow start.
func (n *Network) primePool(ctx context.Context, peer *peers.Peer, byteCount int) {
	location := peer.Node.Site.Location()
	if !n.needsPriming(peer) {
		return
	}
	request := &pb.Padding{Data: padding[:min(max(byteCount, minPrimingSize), len(padding))]}
	peer.Bulk.StartPriming(func(client pb.VolumeClient) error {
		if err := n.AcquirePieces(ctx, location, classRepair, core.ChunkID{}, len(request.GetData())); err != nil {
			return err
		}
		_, err := client.PrimeConnection(ctx, request)
		return err
	})
}

// needsPriming is false through a proxy, which has its own TCP connections.
func (n *Network) needsPriming(peer *peers.Peer) bool {
	return n.endpoint.Config().Proxy == nil && n.getWANRoundTrip(peer.Node.Site) >= minPrimingRoundTrip && peer.HasRoundTripSamples()
}

// AnswerPriming returns as much padding as request has, once the link to the caller admits it.
func (n *Network) AnswerPriming(ctx context.Context, request *pb.Padding) (*pb.Padding, error) {
	request.Data = padding[:min(len(request.GetData()), len(padding))] // A queued call holds no memory.
	return request, n.AcquirePieces(ctx, transport.GetPeerIdentity(ctx).Site.Location(), classRepair, core.ChunkID{}, len(request.GetData()))
}
