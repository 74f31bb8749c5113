package volumeclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// PieceSize is the largest run of chunk bytes in one message, and the unit of
// pacing: a piece occupies a link of 1 Gbit/s for 4 ms.
const PieceSize = 8 * core.BlockSize

// maxEarlyBytes is how much a client may send before volumes have reserved memory for it,
// which saves a small chunk a round trip.
const maxEarlyBytes = 256 << 10

// MinGatedSize is the size from which an upload inside a site waits until the volume requests
// its data, which prevents incast. Smaller chunks save that round trip.
const MinGatedSize = 128 << 10

// maxLightBytes is how much a client can be saving while it still goes ahead of the others. It exceeds a large frame.
const maxLightBytes = 32 << 20

// SaveRequest describes a new chunk. The caller must not modify Chunk or Data
// afterwards: an abandoned attempt may still read them.
type SaveRequest struct {
	Chunk *pb.Chunk // From core.NewChunk.
	Data  []byte
	// Buffer, if set, is the memory of Data, which the caller holds until Save returns.
	Buffer *core.Buffer
	Lease  core.LeaseID
	// Allowed is the set that residency rules allow; core.AllLocations without a rule.
	Allowed core.LocationSet
	// Preferred locations get the off-site copy unless their links have a long queue.
	Preferred core.LocationSet
	// Push, if set, has the chunk sent to further sites. Save does not wait for that.
	Push *pb.PushOrder
	// SiteOnly omits the off-site copy, for `durability: site`.
	SiteOnly bool
	// MayDeferOffSiteCopy omits it while no other location is reachable, for offline mode.
	MayDeferOffSiteCopy bool
	// MayDeferAfterOutage, if set, is called before each retry, and has the effect of MayDeferOffSiteCopy on it.
	MayDeferAfterOutage func() bool
	// IsLight lets the chunk overtake bulk saves, although this client has many in progress.
	IsLight bool
	// OnProgress, if set, is called repeatedly while the chunk waits in a queue that moves.
	OnProgress func()
	// OnAbandonedCopies, if set, gets pb.Chunk.AbandonedLocations before a successful return, unless the first attempt to send a stripe succeeds.
	OnAbandonedCopies func(core.LocationSet)
	// MayReplaceID lets Save change Chunk.Id, in order to choose the chunk's placement group and send its fragments itself.
	MayReplaceID bool
}

func (r SaveRequest) encodeHeader() *pb.SaveChunkRequest {
	return &pb.SaveChunkRequest{
		Chunk:              DescribeChunk(r.Chunk, 0),
		Lease:              uint64(r.Lease),
		AllowedLocations:   uint64(r.Allowed),
		PreferredLocations: uint64(r.Preferred),
		SiteOnly:           r.SiteOnly,
		Push:               r.Push,

		MayDeferOffSiteCopy: r.MayDeferOffSiteCopy,
	}
}

// Save makes a chunk durable on two or more machines of this site and at one other
// location, and returns those locations. A copy in the bucket has generation 0.
// Save retries outages until ctx ends or core.IsLastingOutage, and then returns the outage's error.
func (c *Client) Save(ctx context.Context, request SaveRequest) (core.LocationSet, error) {
	isBulk := c.savingBytes.Add(int64(len(request.Data))) > maxLightBytes && !request.IsLight
	defer c.savingBytes.Add(-int64(len(request.Data)))
	c.refreshLagReport(ctx)
	var sendCount atomic.Int64
	if c.canSendStripe(request) {
		if locations, err := c.saveStripe(ctx, request, isBulk, &sendCount); err == nil {
			return locations, nil
		}
	}
	return c.saveWhole(ctx, request, &sendCount)
}

func (c *Client) rankForSaving(key []byte) []*peers.Peer {
	return peers.AvoidLagging(c.directory.RankByHealth(c.site, key))
}

// saveWhole sends the chunk to one volume, which stores it at both locations. sendCount counts the attempts that have sent its data.
func (c *Client) saveWhole(ctx context.Context, request SaveRequest, sendCount *atomic.Int64) (core.LocationSet, error) {
	defer RecordSaveStep("whole", time.Now())
	request.Buffer.Retain() // Without a release, because gRPC does not report when it has stopped reading.
	rankVolumes := func() []*peers.Peer {
		return c.rankForSaving(request.Chunk.GetId())
	}
	isOutage := func(err error) bool {
		return peers.IsTransient(err) || core.GetKind(err) == core.KindUnreachable && !core.IsLastingOutage(err, c.getSaveTimeout())
	}
	var isRetry bool
	response, err := peers.Retry(ctx, isOutage, func() (*pb.SaveChunkResponse, error) {
		header := request.encodeHeader()
		if isRetry && !request.MayDeferOffSiteCopy && request.MayDeferAfterOutage != nil {
			header.MayDeferOffSiteCopy = request.MayDeferAfterOutage()
		}
		isRetry = true
		return callConnectedVolume(ctx, c, rankVolumes, func(ctx context.Context, volume pb.VolumeClient) (*pb.SaveChunkResponse, error) {
			return c.uploadChunk(ctx, volume, header, request, sendCount)
		})
	})
	locations, abandoned := core.LocationSet(response.GetLocations()), core.LocationSet(response.GetAbandonedLocations())
	if sendCount.Load() > 1 && !request.SiteOnly { // Another volume may have chosen any location.
		abandoned = request.Allowed &^ locations
	}
	if err == nil && request.OnAbandonedCopies != nil {
		request.OnAbandonedCopies(abandoned)
	}
	return locations, err
}

// uploadChunk increments sendCount if it sends the data.
func (c *Client) uploadChunk(ctx context.Context, volume pb.VolumeClient, header *pb.SaveChunkRequest, request SaveRequest, sendCount *atomic.Int64) (*pb.SaveChunkResponse, error) {
	stream, err := volume.SaveChunk(ctx)
	if err != nil {
		return nil, err
	}
	// A failed Send aborts the stream, and Recv returns the cause.
	_ = stream.Send(header)
	sendData := func() {
		sendCount.Add(1)
		for piece := range slices.Chunk(request.Data, PieceSize) {
			_ = stream.SendMsg(&transport.Payload{Message: &pb.SaveChunkRequest{}, Data: piece, TotalLength: len(request.Data)})
		}
		_ = stream.CloseSend()
	}
	byteCount := int64(len(request.Data))
	isEarly := byteCount < MinGatedSize && c.earlyBytes.TryAcquire(byteCount)
	if isEarly {
		sendData()
	}
	_, err = receiveSaveResponse(stream.Recv, request.OnProgress)
	if isEarly {
		c.earlyBytes.Release(byteCount)
	}
	if err != nil {
		return nil, err
	}
	if !isEarly {
		sendData()
	}
	return receiveSaveResponse(stream.Recv, request.OnProgress)
}

// receiveSaveResponse returns the next response that is not a report of progress.
func receiveSaveResponse[Response interface{ GetQueued() bool }](receive func() (Response, error), onProgress func()) (Response, error) {
	for {
		response, err := receive()
		if !response.GetQueued() {
			return response, err
		}
		if onProgress != nil {
			onProgress()
		}
	}
}

// DescribeChunk returns a copy of chunk with the given locations and without its inline data.
func DescribeChunk(chunk *pb.Chunk, locations core.LocationSet) *pb.Chunk {
	return &pb.Chunk{
		Id:               chunk.GetId(),
		Length:           chunk.GetLength(),
		Checksum:         chunk.GetChecksum(),
		Locations:        uint64(locations),
		Generation:       chunk.GetGeneration(),
		BucketGeneration: chunk.GetBucketGeneration(),
		Archived:         chunk.GetArchived(),
	}
}
