// Package fanout lets the mounts of one site read hot chunks from each other.
//
// A chunk's primary volume answers the read of a hot range with a referral: a mount
// that requested the same blocks earlier, and a cryptographic digest of each block.
// So a chunk ID reaches only mounts that already know it, and no mount is trusted:
// whatever a peer fails to deliver is read from the volumes.
package fanout

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Volumes is the part of volumeclient.Client that a Reader uses.
type Volumes interface {
	GetExpectedLayout(*pb.Chunk) stripe.Layout
	ReadDirectly(context.Context, *pb.ReadChunkRequest) (core.Blocks, bool)
	StreamOrRefer(context.Context, *pb.ReadChunkRequest, func(core.Blocks)) (volumeclient.ReadResult, error)
}

// Reader implements chunkcache.Source. It is safe for concurrent use.
type Reader struct {
	failedReads failedReads
	volumes     Volumes
	port        int
	connections *connectionPool
}

// NewReader returns a Reader for a mount whose Server has port. With port 0 it reads only from volumes.
func NewReader(endpoint *transport.Endpoint, volumes Volumes, port int) *Reader {
	return &Reader{volumes: volumes, port: port, connections: newConnectionPool(endpoint)}
}

// Close closes the connections to peers. No read may be in progress.
func (r *Reader) Close() { r.connections.closeAll() }

// readRun reads byteRange with one request, and follows its referral.
func (r *Reader) readRun(ctx context.Context, byteRange chunkcache.Range, consume func(core.Blocks)) error {
	request := newVolumeRequest(byteRange)
	request.FanoutPort = uint32(r.port)
	consumeAndSkip := func(piece core.Blocks) {
		consume(piece)
		byteRange = byteRange.SkipBytes(len(piece.Data))
	}
	result, err := r.volumes.StreamOrRefer(ctx, request, consumeAndSkip)
	result.Buffer.Release()
	referral := result.Referral
	if err != nil || referral == nil || byteRange.Length == 0 {
		return err
	}
	// If the read was hedged, one volume may have sent blocks before another sent the referral.
	skippedSize := (byteRange.Offset - int(request.GetOffset())) / core.BlockSize * core.BlockDigestSize
	referral.Digests = referral.GetDigests()[min(skippedSize, len(referral.GetDigests())):]
	err = r.readFromPeer(ctx, referral, byteRange, consumeAndSkip)
	if err == nil {
		return nil
	}
	failedPeerReads.WithLabelValues(cmp.Or(causeByKind[core.GetKind(err)], "unavailable")).Inc()
	slog.Debug("reading from the volumes instead of a peer", "peer", referral.GetAddress(), "error", err)
	// This request accepts no second referral, which could name a mount that waits for this one.
	request = newVolumeRequest(byteRange)
	if core.GetKind(err) != core.KindChunkMissing {
		request.FailedPeerAddress = referral.GetAddress()
	}
	_, err = r.volumes.StreamOrRefer(ctx, request, consume)
	return err
}

func newVolumeRequest(byteRange chunkcache.Range) *pb.ReadChunkRequest {
	return volumeclient.NewReadRequest(byteRange.Chunk, byteRange.Allowed, byteRange.Offset, byteRange.Length)
}

// readFromPeer passes each verified piece to consume.
func (r *Reader) readFromPeer(ctx context.Context, referral *pb.Referral, byteRange chunkcache.Range, consume func(core.Blocks)) error {
	peer, release, err := r.connections.acquireClient(referral)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var timeouts watchdog
	go timeouts.watchRead(ctx, cancel, r.connections.countActivePeers)
	stream, err := peer.ReadCached(ctx, &pb.ReadCachedRequest{
		Chunk: volumeclient.DescribeChunk(byteRange.Chunk, 0), Offset: uint32(byteRange.Offset), Length: uint32(byteRange.Length),
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	response := &pb.ReadCachedResponse{}
	payload := &transport.Payload{Message: response}
	for digests := referral.GetDigests(); byteRange.Length > 0; payload.Data = payload.Data[:0] {
		if err := stream.RecvMsg(payload); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		timeouts.recordResponse(response.GetIsLoading())
		data := payload.Data
		if len(data) == 0 {
			continue
		}
		var isIntact bool
		digests, isIntact = bytes.CutPrefix(digests, core.ComputeBlockDigests(data))
		if !isIntact {
			slog.Warn("a peer sent wrong bytes", "peer", referral.GetAddress())
			return core.Errorf(core.KindCorrupt, "digest mismatch in %d bytes at offset %d", len(data), byteRange.Offset)
		}
		peerBytes.WithLabelValues("received").Add(float64(len(data)))
		consume(core.Blocks{Table: referral.GetChecksumTable(), Data: data})
		byteRange = byteRange.SkipBytes(len(data))
	}
	return nil
}
