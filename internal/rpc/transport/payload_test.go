package transport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/tallowmere/shotfs/proto/pb"
)

func splitIntoBuffers(encoded []byte) (buffers mem.BufferSlice) {
	for part := range slices.Chunk(encoded, 7) {
		buffers = append(buffers, mem.SliceBuffer(part))
	}
	return buffers
}

func FuzzPayloadHasTheWireFormatOfItsMessage(f *testing.F) {
	f.Add([]byte("table"), make([]byte, 300))
	f.Add([]byte{}, []byte{})
	f.Add([]byte{}, []byte{0x12, 0xff, 0xff, 0x7f, 1})
	f.Fuzz(func(t *testing.T, table, data []byte) {
		for _, sent := range []any{&Payload{Message: &pb.ReadChunkResponse{ChecksumTable: table}, Data: data}, &pb.ReadChunkResponse{ChecksumTable: table, Data: data}} {
			encoded, err := codec.Marshal(sent)
			require.NoError(t, err)
			var plain, header pb.ReadChunkResponse
			payload := &Payload{Message: &header, Data: []byte("earlier")}
			require.NoError(t, codec.Unmarshal(encoded, &plain))
			require.NoError(t, codec.Unmarshal(splitIntoBuffers(encoded.Materialize()), payload))
			require.Equal(t, []string{string(table), string(data)}, []string{string(plain.GetChecksumTable()), string(plain.GetData())})
			require.Equal(t, []string{string(table), "earlier" + string(data)}, []string{string(header.GetChecksumTable()), string(payload.Data)})
		}
		arbitrary := &Payload{Message: &pb.ReadChunkResponse{}}
		_ = codec.Unmarshal(splitIntoBuffers(data), arbitrary)
		require.LessOrEqual(t, len(arbitrary.Data), len(data))
	})
}
