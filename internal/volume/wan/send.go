package wan

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ErrAbandoned ends a hedged attempt that starts after its caller has released the data.
var ErrAbandoned = core.Errorf(core.KindCanceled, "the copy is no longer needed")

// IsGatedCopy reports whether the sender of a StoreChunk call waits for the response header before it sends the data.
func IsGatedCopy(scope pb.VolumeScope, byteCount int) bool {
	return scope == scopeNode && byteCount >= volumeclient.MinGatedSize
}

// SendCopy uploads content over r, paced piece by piece, and returns once it is durable there.
func (n *Network) SendCopy(ctx context.Context, r Route, content store.Copy, class pb.TrafficClass) error {
	return n.SendCopyForPush(ctx, r, content, class, nil)
}

// SendCopyForPush is SendCopy whose receiver, unless it is the bucket, executes order.
func (n *Network) SendCopyForPush(ctx context.Context, r Route, content store.Copy, class pb.TrafficClass, order *pb.PushOrder) error {
	if !content.Buffer.Retain() {
		return ErrAbandoned
	}
	defer content.Buffer.Release()
	defer n.BeginTransfer(r.Location, Outbound, len(content.Data))()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	acquire := func(byteCount int) error {
		return n.AcquireBandwidth(ctx, r.Location, Outbound, class, content.ID, byteCount)
	}
	// The receiver holds memory or a connection from the start of the request, so
	// the request starts only when its first piece may follow.
	pieceSize := n.GetPieceSize()
	firstPieceSize := min(len(content.Data), pieceSize)
	if err := acquire(firstPieceSize); err != nil {
		return err
	}
	if r.Peer == nil {
		content.Buffer.Retain() // It is never released, because net/http may read a body after the response.
		return n.uploadToBucket(ctx, content, newPacedUpload(content.Data, firstPieceSize, acquire))
	}
	client, release := r.Peer.Bulk.Acquire(len(content.Data))
	defer release()
	stream, err := client.StoreChunk(ctx)
	if err != nil {
		return err
	}
	header := &pb.StoreChunkRequest{Chunk: content.DescribeChunk(), Lease: uint64(content.Stamp.Lease), Scope: r.Scope, Push: order, IsPresync: content.IsPresync}
	if content.Fragment.IsCoded() {
		header.Fragment, header.FragmentTable = content.Fragment.Pack(), content.Table
	}
	// A failed Send aborts the stream, and CloseAndRecv returns the cause.
	sendErr := stream.Send(header)
	if IsGatedCopy(r.Scope, len(content.Data)) {
		_, _ = stream.Header() // It waits for a slot of the receiver's sender gate.
	}
	for offset := 0; sendErr == nil && offset < len(content.Data); offset += pieceSize {
		piece := content.Data[offset:min(offset+pieceSize, len(content.Data))]
		if offset > 0 {
			if err := acquire(len(piece)); err != nil {
				return err
			}
		}
		sendErr = stream.SendMsg(&transport.Payload{Message: &pb.StoreChunkRequest{}, Data: piece, TotalLength: len(content.Data), Buffer: content.Buffer})
	}
	_, err = stream.CloseAndRecv()
	return err
}

// SendCopyUnlessDown is SendCopy that fails once the far end of r is down.
func (n *Network) SendCopyUnlessDown(ctx context.Context, r Route, content store.Copy, class pb.TrafficClass) error {
	return n.CallUnlessDown(ctx, r, func(ctx context.Context) error { return n.SendCopy(ctx, r, content, class) })
}
