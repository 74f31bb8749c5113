package volumeclient

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var errRedirected = core.Errorf(core.KindWouldBlock, "the volume redirected the read of a hot chunk")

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
	description := DescribeChunk(chunk, core.LocationSet(chunk.GetLocations()))
	readFromPrimary := func(key []byte, acceptRedirect bool) ([]byte, error) {
		return callPrimary(ctx, c, key, func(ctx context.Context, volume pb.VolumeClient) ([]byte, error) {
			_, data, err := ReadBlocks(ctx, volume, &pb.ReadChunkRequest{
				Chunk: description, AllowedLocations: uint64(allowed), Offset: uint32(start), Length: uint32(end - start), AcceptRedirect: acceptRedirect,
			})
			return data, err
		})
	}
	data, err := readFromPrimary(chunk.GetId(), true)
	if errors.Is(err, errRedirected) {
		randomKey := core.NewChunkID()
		data, err = readFromPrimary(randomKey[:], false)
	}
	if err != nil {
		return nil, err
	}
	return data[offset-start:][:length], nil
}

// ReadBlocks sends request to one volume and returns the verified range with the chunk's table.
func ReadBlocks(ctx context.Context, volume pb.VolumeClient, request *pb.ReadChunkRequest) (table core.ChecksumTable, data []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := volume.ReadChunk(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	length := int(request.GetLength())
	for len(data) <= length {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		if response.GetRedirect() {
			return nil, nil, errRedirected
		}
		if data == nil {
			table, data = response.GetChecksumTable(), response.GetData()
		} else {
			data = append(slices.Grow(data, length-len(data)), response.GetData()...)
		}
	}
	if length == 0 || request.GetPrefetch() {
		return nil, nil, nil
	}
	if len(data) != length {
		return nil, nil, core.Errorf(core.KindCorrupt, "the volume sent %d bytes, expected %d", len(data), length)
	}
	if err := table.Verify(int(request.GetChunk().GetLength()), request.GetChunk().GetChecksum()); err != nil {
		return nil, nil, err
	}
	return table, data, table.VerifyBlocks(int(request.GetOffset()), data)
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
	_, err := callPrimary(ctx, c, chunk.GetId(), func(ctx context.Context, volume pb.VolumeClient) ([]byte, error) {
		_, data, err := ReadBlocks(ctx, volume, request)
		return data, err
	})
	return err
}
