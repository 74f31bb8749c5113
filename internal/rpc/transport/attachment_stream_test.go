package transport_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// comparingVolume accepts an upload that is the suffix of expected from the offset in the header's lease.
type comparingVolume struct {
	pb.UnimplementedVolumeServer
	expected []byte
}

func (v comparingVolume) StoreChunk(stream pb.Volume_StoreChunkServer) error {
	header, err := stream.Recv()
	expected, payload := v.expected[header.GetLease():], &transport.Payload{Message: &pb.StoreChunkRequest{}}
	for err == nil && len(payload.Data) < len(expected) {
		err = stream.RecvMsg(payload)
	}
	if !bytes.Equal(expected, payload.Data) {
		return core.Errorf(core.KindCorrupt, "got %d bytes that differ from the expected %d, and error %v", len(payload.Data), len(expected), err)
	}
	return stream.SendAndClose(&pb.VolumeAcknowledgement{})
}

// The canceled uploads alone, and the refused ones alone, exceed what a connection may have open.
func TestUploadsShareAConnectionWithCanceledAndRefusedOnes(t *testing.T) {
	const uploadCount, pieceSize = 140, 700_000
	cluster := transporttest.NewCluster(t, transporttest.Options{MetaCount: 1, VolumeCount: 2})
	endpoint, data := cluster.NewEndpoint("lon-volume-1"), coretest.GenerateData(core.MaxChunkSize)
	server := endpoint.NewServer(transport.Rules{pb.Volume_StoreChunk_FullMethodName: {SameSite: []config.Role{config.RoleVolume}}})
	pb.RegisterVolumeServer(server, comparingVolume{expected: data})
	cluster.Serve(endpoint, server)
	uploadSuffix := func(client pb.VolumeClient, offset int, isCanceled bool) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := client.StoreChunk(ctx)
		if err != nil {
			return err
		}
		_ = stream.Send(&pb.StoreChunkRequest{Lease: uint64(offset)})
		for piece := range slices.Chunk(data[offset:], pieceSize) {
			_ = stream.SendMsg(&transport.Payload{Message: &pb.StoreChunkRequest{}, Data: piece, TotalLength: len(data) - offset})
			if isCanceled {
				return nil
			}
		}
		_, err = stream.CloseAndRecv()
		return err
	}
	connectAs := func(name string) pb.VolumeClient {
		connection, err := cluster.NewEndpoint(name).GetConnection(cluster.GetNode("lon-volume-1"))
		require.NoError(t, err)
		return pb.NewVolumeClient(connection)
	}
	volume, mount := connectAs("lon-volume-2"), connectAs("lon-mount")
	var uploads errgroup.Group
	for index := range uploadCount {
		uploads.Go(func() error { return uploadSuffix(volume, index, index%2 == 0) })
	}
	require.NoError(t, uploads.Wait())
	for range uploadCount / 2 {
		coretest.RequireKind(t, core.KindPermission, uploadSuffix(mount, 0, false))
	}
}
