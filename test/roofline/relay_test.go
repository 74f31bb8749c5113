package roofline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// BenchmarkRelay sends one chunk at a time over two hops, so its time per operation is the chunk's latency.
func BenchmarkRelay(b *testing.B) {
	for name, forwardsPieces := range map[string]bool{"chunks": false, "pieces": true} {
		b.Run(name, func(b *testing.B) {
			cluster := transporttest.NewCluster(b, transporttest.Options{MetaCount: 1, VolumeCount: 3})
			relay := relayingVolume{next: startVolume(b, cluster, "lon-volume-3", relayingVolume{}), forwardsPieces: forwardsPieces}
			measureCalls(b, startVolume(b, cluster, receiverName, relay), core.MaxChunkSize)
		})
	}
}

// relayingVolume sends each chunk on to next, or discards it if that is nil.
type relayingVolume struct {
	pb.UnimplementedVolumeServer
	next           pb.VolumeClient
	forwardsPieces bool // As they arrive. Otherwise it waits for the whole chunk.
}

func (v relayingVolume) StoreChunk(stream pb.Volume_StoreChunkServer) (err error) {
	var output pb.Volume_StoreChunkClient
	if v.next != nil {
		output, err = v.next.StoreChunk(stream.Context())
	}
	payload := &transport.Payload{Message: &pb.StoreChunkRequest{}, TotalLength: core.MaxChunkSize}
	for sentLength := 0; err == nil && len(payload.Data) < core.MaxChunkSize; {
		err = stream.RecvMsg(payload)
		if output != nil && (v.forwardsPieces || len(payload.Data) == core.MaxChunkSize) {
			sendPieces(output, payload.Data[sentLength:], core.MaxChunkSize)
			sentLength = len(payload.Data)
		}
	}
	if err == nil && output != nil {
		_, err = output.CloseAndRecv()
	}
	if err != nil {
		return err
	}
	payload.Buffer.Release()
	return stream.SendAndClose(&pb.VolumeAcknowledgement{})
}

// sendPieces leaves any error to CloseAndRecv.
func sendPieces(stream pb.Volume_StoreChunkClient, data []byte, totalLength int) {
	for piece := range slices.Chunk(data, volumeclient.PieceSize) {
		_ = stream.SendMsg(&transport.Payload{Message: &pb.StoreChunkRequest{}, Data: piece, TotalLength: totalLength})
	}
}

func startVolume(b *testing.B, cluster *transporttest.Cluster, name string, volume relayingVolume) pb.VolumeClient {
	endpoint := cluster.NewEndpoint(name)
	server := endpoint.NewServer(transport.Rules{pb.Volume_StoreChunk_FullMethodName: {SameSite: []config.Role{config.RoleVolume}}})
	pb.RegisterVolumeServer(server, volume)
	cluster.Serve(endpoint, server)
	connection, err := cluster.NewEndpoint(senderName).GetBulkConnection(cluster.GetNode(name))
	require.NoError(b, err)
	return pb.NewVolumeClient(connection)
}

// measureCalls makes a call for each chunk. With a totalLength of zero, the chunk is inside gRPC's messages.
func measureCalls(b *testing.B, client pb.VolumeClient, totalLength int) {
	getSource := newWorkingSet()
	measureChunks(b, func(index int) {
		stream, err := client.StoreChunk(b.Context())
		require.NoError(b, err)
		sendPieces(stream, getSource(index), totalLength)
		_, err = stream.CloseAndRecv()
		require.NoError(b, err)
	})
}
