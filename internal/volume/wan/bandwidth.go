package wan

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A grant costs a call, so small transfers go ahead of a shared one: those of classDemand, and any
	// below minGrantSize. A site's volumes together owe a link at most creditDuration, or minCredit each.
	minGrantSize   = 4 << 10
	minCredit      = 32 << 10
	creditDuration = 10 * time.Millisecond
	// maxGrantSize covers all fragments of a chunk.
	maxGrantSize = 2 * core.MaxChunkSize
	// lossReportInterval is below a long link's round trip, the time that TCP needs to notice a loss.
	lossReportInterval = 100 * time.Millisecond
	// minQueueDelay is the wait for a grant that shows a queue at the link.
	minQueueDelay = 100 * time.Millisecond
)

const (
	classDemand = pb.TrafficClass_TRAFFIC_CLASS_DEMAND
	classRepair = pb.TrafficClass_TRAFFIC_CLASS_REPAIR
)

// AcquireBandwidth waits until the link's coordinator admits byteCount bytes of a chunk.
// While volumes disagree on the coordinator the link is briefly oversubscribed, which is harmless.
func (n *Network) AcquireBandwidth(ctx context.Context, location core.Location, d Direction, class pb.TrafficClass, id core.ChunkID, byteCount int) error {
	if location == n.node.Site.Location() {
		return nil
	}
	var err error
	if !n.takeCredit(location, d, class, id, int64(byteCount)) {
		err = n.requestGrant(ctx, location, d, class, id, byteCount)
	}
	if err == nil && d == Outbound {
		n.CountBytes(location, d, class, byteCount)
	}
	return err
}

// AcquirePieces is AcquireBandwidth for an outbound message of any size.
func (n *Network) AcquirePieces(ctx context.Context, location core.Location, class pb.TrafficClass, id core.ChunkID, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= volumeclient.PieceSize {
		err = n.AcquireBandwidth(ctx, location, Outbound, class, id, min(byteCount, volumeclient.PieceSize))
	}
	return err
}

// AcquireForRead is AcquireBandwidth for a piece that reader requested. Saves avoid the link meanwhile.
func (n *Network) AcquireForRead(ctx context.Context, reader core.Location, piece Range) error {
	if queued := &n.links[reader][Outbound].queuedReadBytes; piece.Class == classDemand {
		queued.Add(int64(piece.Length))
		defer queued.Add(-int64(piece.Length))
	}
	return n.AcquireBandwidth(ctx, reader, Outbound, piece.Class, piece.getID(), piece.Length)
}

// takeCredit reports whether a transfer may start at once. Once half the credit is used, it requests one grant for
// the ungranted bytes in the background. On a full link that grant is late, so the credit runs out and transfers queue for their own.
func (n *Network) takeCredit(location core.Location, d Direction, class pb.TrafficClass, id core.ChunkID, byteCount int64) bool {
	share := n.GetBandwidth(location) * creditDuration.Seconds() / float64(n.CountVolumes(n.node.Site))
	credit := min(max(int64(share), minCredit), volumeclient.PieceSize)
	if byteCount == 0 || byteCount > credit/2 || class != classDemand && byteCount >= minGrantSize {
		return false
	}
	state := &n.links[location][d]
	ungrantedBytes := state.ungrantedBytes.Add(byteCount)
	if ungrantedBytes > credit {
		state.ungrantedBytes.Add(-byteCount)
		return false
	}
	if ungrantedBytes > credit/2 && state.isGrantPending.CompareAndSwap(false, true) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), core.RemoteTimeout)
			defer cancel()
			_ = n.requestGrant(ctx, location, d, class, id, int(ungrantedBytes)) // The bytes are already sent.
			state.ungrantedBytes.Add(-ungrantedBytes)
			state.isGrantPending.Store(false)
		}()
	}
	return true
}

func (n *Network) requestGrant(ctx context.Context, location core.Location, d Direction, class pb.TrafficClass, id core.ChunkID, byteCount int) error {
	request := &pb.AcquireBandwidthRequest{Location: uint32(location), Inbound: d == Inbound, ByteCount: uint32(byteCount), TrafficClass: class, ChunkId: id[:]}
	start := time.Now()
	err := n.callCoordinator(ctx, request)
	if err == nil && (class == classDemand || class == pb.TrafficClass_TRAFFIC_CLASS_BULK_SAVE) && time.Since(start) > minQueueDelay {
		n.links[location][d].DemandProgress.Record()
	}
	linkWaitSeconds.WithLabelValues(classLabels[class]).Observe(time.Since(start).Seconds())
	return err
}

// ReportLosses tells the coordinator of each link what TCP has had to send again on it.
func (n *Network) ReportLosses(ctx context.Context) {
	core.RunPeriodically(ctx, lossReportInterval, func() {
		for site, byteCount := range n.endpoint.TakeRetransmittedBytes() {
			// If the report fails and the losses go on, the next one has the same effect.
			_ = n.callCoordinator(ctx, &pb.AcquireBandwidthRequest{Location: uint32(site), RetransmittedBytes: byteCount})
		}
	})
}

func getDirection(request *pb.AcquireBandwidthRequest) Direction {
	if request.GetInbound() {
		return Inbound
	}
	return Outbound
}

func (n *Network) callCoordinator(ctx context.Context, request *pb.AcquireBandwidthRequest) error {
	coordinators := n.Rank(n.node.Site, []byte{byte(request.GetLocation()), byte(getDirection(request))})
	if len(coordinators) > 0 && coordinators[0].AnswersProbesLate() && n.GetLayout().IsCoded() {
		peers.MoveToEnd(coordinators, (*peers.Peer).AnswersProbesLate)
	}
	response, err := peers.Hedge(ctx, peers.NewAttempts(coordinators, func(ctx context.Context, peer *peers.Peer) (*pb.AcquireBandwidthResponse, error) {
		if n.IsSelf(peer) {
			return n.CallPacer(ctx, request)
		}
		return peer.Control.AcquireBandwidth(ctx, request)
	}))
	if congestionTime := &n.links[request.GetLocation()][getDirection(request)].CongestionTime; response.GetIsCongested() {
		congestionTime.Store(new(time.Now()))
	} else if request.GetByteCount() > 0 {
		congestionTime.Store(nil)
	}
	return err
}

// CallPacer serves a request to this volume as the coordinator of a link.
func (n *Network) CallPacer(ctx context.Context, request *pb.AcquireBandwidthRequest) (*pb.AcquireBandwidthResponse, error) {
	if int(request.GetLocation()) >= len(n.links) || request.GetByteCount() > maxGrantSize {
		return nil, core.Errorf(core.KindInvalid, "invalid location %d or byte_count %d", request.GetLocation(), request.GetByteCount())
	}
	linkPacer := n.links[request.GetLocation()][getDirection(request)].pacer
	if request.GetRetransmittedBytes() > 0 {
		linkPacer.RecordLoss(request.GetRetransmittedBytes())
		return &pb.AcquireBandwidthResponse{}, nil
	}
	id, err := core.ParseChunkID(request.GetChunkId())
	if err != nil {
		return nil, err
	}
	response := &pb.AcquireBandwidthResponse{IsCongested: linkPacer.IsCongested()}
	return response, linkPacer.Acquire(ctx, request.GetTrafficClass(), id, int(request.GetByteCount()))
}
