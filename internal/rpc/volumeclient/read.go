package volumeclient

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	errRedirected = core.Errorf(core.KindWouldBlock, "the volume redirected the read of a hot chunk")
	errHasStripe  = core.Errorf(core.KindWouldBlock, "the site has the chunk as a stripe")
)

// Read returns exactly length verified bytes at offset within chunk. A range that
// the site does not hold crosses the WAN once, whatever the number of readers.
// Unreachable data fails within core.RemoteTimeout. The caller must not modify the result.
func (c *Client) Read(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, offset, length int) ([]byte, error) {
	chunkLength := int(chunk.GetLength())
	if offset < 0 || length < 0 || offset+length > chunkLength {
		return nil, core.Errorf(core.KindInvalid, "offset %d and length %d exceed a chunk of %d bytes", offset, length, chunkLength)
	}
	if length == 0 {
		return nil, nil
	}
	if data := chunk.GetInlineData(); len(data) > 0 && len(data) == chunkLength {
		return data[offset : offset+length], core.ComputeChecksumTable(data).Verify(chunkLength, chunk.GetChecksum())
	}
	start := offset / core.BlockSize * core.BlockSize
	end := min((offset+length+core.BlockSize-1)/core.BlockSize*core.BlockSize, chunkLength)
	request := NewReadRequest(chunk, allowed, start, end-start)
	if blocks, ok := c.ReadDirectly(ctx, request); ok {
		return blocks.Data[offset-start:][:length], nil
	}
	result, err := c.ReadOrRefer(ctx, request)
	if err != nil {
		return nil, err
	}
	return result.Data[offset-start:][:length], nil
}

// NewReadRequest returns a client's request for a run of whole blocks.
func NewReadRequest(chunk *pb.Chunk, allowed core.LocationSet, offset, length int) *pb.ReadChunkRequest {
	return &pb.ReadChunkRequest{
		Chunk:            DescribeChunk(chunk, core.GetLocations(chunk)),
		AllowedLocations: uint64(allowed),
		Offset:           uint32(offset),
		Length:           uint32(length),
		AcceptRedirect:   true,
		AcceptStripe:     true,
	}
}

// ReadResult has verified blocks or, only if the request has a FanoutPort, a referral.
type ReadResult struct {
	core.Blocks
	Referral *pb.Referral
}

// ReadOrRefer sends request to the chunk's primary, and follows a redirect to another volume.
func (c *Client) ReadOrRefer(ctx context.Context, request *pb.ReadChunkRequest) (ReadResult, error) {
	return c.StreamOrRefer(ctx, request, nil)
}

// StreamOrRefer is ReadOrRefer that also passes each verified block to consume: once, in order, as soon as it has arrived.
func (c *Client) StreamOrRefer(ctx context.Context, request *pb.ReadChunkRequest, consume func(core.Blocks)) (ReadResult, error) {
	progress := &readProgress{consume: consume}
	defer progress.stop()
	rankVolumes := func() []*peers.Peer { return c.rankForReading(request) }
	result, err := c.readInOrder(ctx, rankVolumes, request, progress)
	if errors.Is(err, errHasStripe) {
		if blocks, ok := c.readUnlistedStripe(ctx, request); ok {
			progress.reportPrefix(blocks)
			return ReadResult{Blocks: blocks}, nil
		}
		request = proto.CloneOf(request)
		request.AcceptStripe = false
		result, err = c.readInOrder(ctx, rankVolumes, request, progress)
	}
	if errors.Is(err, errRedirected) {
		request = proto.CloneOf(request)
		request.AcceptRedirect, request.AcceptStripe, request.FanoutPort = false, false, 0
		randomKey := core.NewChunkID()
		return c.readInOrder(ctx, c.newPrimaryOrder(randomKey[:]), request, progress)
	}
	return result, err
}

// readProgress merges the attempts of one read, which may run concurrently and outlive it.
type readProgress struct {
	mutex         sync.Mutex
	consume       func(core.Blocks)
	consumedBytes int
}

// reportPrefix passes on the part of a verified prefix of the range that no attempt has reported yet.
func (p *readProgress) reportPrefix(prefix core.Blocks) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.consume != nil && len(prefix.Data) > p.consumedBytes {
		p.consume(core.Blocks{Table: prefix.Table, Data: prefix.Data[p.consumedBytes:], Buffer: prefix.Buffer})
		p.consumedBytes = len(prefix.Data)
	}
}

// stop returns once consume will not be called again.
func (p *readProgress) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.consume = nil
}

// readInOrder sends request to the first responsive volume.
func (c *Client) readInOrder(ctx context.Context, rankVolumes volumeOrder, request *pb.ReadChunkRequest, progress *readProgress) (ReadResult, error) {
	return callConnectedVolume(ctx, c, rankVolumes, func(ctx context.Context, volume pb.VolumeClient) (ReadResult, error) {
		return readFromVolume(ctx, volume, request, progress)
	})
}

// ReadBlocks sends a request without a FanoutPort to one volume and returns the verified range.
func ReadBlocks(ctx context.Context, volume pb.VolumeClient, request *pb.ReadChunkRequest) (core.Blocks, error) {
	result, err := readFromVolume(ctx, volume, request, &readProgress{})
	return result.Blocks, err
}

func readFromVolume(ctx context.Context, volume pb.VolumeClient, request *pb.ReadChunkRequest, progress *readProgress) (ReadResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := volume.ReadChunk(ctx, request)
	if err != nil {
		return ReadResult{}, err
	}
	offset, length := int(request.GetOffset()), int(request.GetLength())
	if request.GetPrefetch() {
		length = 0
	}
	var blocks core.Blocks
	for {
		response := &pb.ReadChunkResponse{}
		payload := &transport.Payload{Message: response, Data: blocks.Data, TotalLength: length}
		switch err := stream.RecvMsg(payload); {
		case errors.Is(err, io.EOF) && len(blocks.Data) == length:
			return ReadResult{Blocks: blocks}, nil
		case errors.Is(err, io.EOF) || len(payload.Data) > length:
			return ReadResult{}, core.Errorf(core.KindCorrupt, "got %d bytes at offset %d, expected %d", len(payload.Data), offset, length)
		case err != nil:
			return ReadResult{}, err
		case response.GetRedirect():
			return ReadResult{}, errRedirected
		case response.GetHasStripe() && !request.GetPrefetch():
			return ReadResult{}, errHasStripe
		case response.GetReferral() != nil && request.GetFanoutPort() != 0:
			return ReadResult{Referral: response.GetReferral()}, nil
		case length == 0:
			continue // A relay answers an empty request with an empty piece.
		}
		piece := core.Blocks{Table: response.GetChecksumTable(), Data: payload.Data[len(blocks.Data):]}
		if err := piece.Verify(request.GetChunk(), offset+len(blocks.Data), len(piece.Data)); err != nil {
			return ReadResult{}, err
		}
		blocks = core.Blocks{Table: piece.Table, Data: payload.Data, Buffer: payload.Buffer}
		progress.reportPrefix(blocks)
	}
}

// Prefetch returns once the site holds all of chunk, at least in its cache. For
// pinDuration, which may be zero, only the need for durable space evicts it.
func (c *Client) Prefetch(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, class pb.TrafficClass, pinDuration time.Duration) error {
	if len(chunk.GetInlineData()) > 0 {
		return nil
	}
	request := &pb.ReadChunkRequest{
		Chunk: chunk, AllowedLocations: uint64(allowed), Length: chunk.GetLength(), TrafficClass: class, Prefetch: true, PinNanoseconds: int64(pinDuration),
	}
	_, err := c.readInOrder(ctx, c.newPrimaryOrder(chunk.GetId()), request, &readProgress{})
	return err
}

// CheckPrefetched fails with KindNoSpace if a prefetched chunk has been evicted since.
func (c *Client) CheckPrefetched(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet) error {
	request := &pb.ReadChunkRequest{Chunk: chunk, AllowedLocations: uint64(allowed), Length: chunk.GetLength(), Prefetch: true, CheckOnly: true}
	_, err := c.readInOrder(ctx, c.newPrimaryOrder(chunk.GetId()), request, &readProgress{})
	return err
}
