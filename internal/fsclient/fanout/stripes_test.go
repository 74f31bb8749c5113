package fanout

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// codedVolumes serves only ranges whose blocks start in one fragment, and fails those of one.
type codedVolumes struct {
	data        []byte
	failedIndex uint8
}

func (codedVolumes) GetExpectedLayout(*pb.Chunk) stripe.Layout { return stripe.ChooseLayout(10) }

func (codedVolumes) ReadDirectly(context.Context, *pb.ReadChunkRequest) (core.Blocks, bool) {
	return core.Blocks{}, false
}

func (v codedVolumes) StreamOrRefer(_ context.Context, request *pb.ReadChunkRequest, consume func(core.Blocks)) (volumeclient.ReadResult, error) {
	fragment, runLength := v.GetExpectedLayout(nil).LocateBlock(len(v.data), int(request.GetOffset()))
	if fragment.Index == v.failedIndex || int(request.GetLength()) > runLength {
		return volumeclient.ReadResult{}, core.Errorf(core.KindChunkMissing, "cannot serve %v", request)
	}
	consume(core.Blocks{Data: v.data[request.GetOffset():][:request.GetLength()]})
	return volumeclient.ReadResult{}, nil
}

func TestFragmentsArriveInOrderAndNoneFollowsAFailedOne(t *testing.T) {
	data := coretest.GenerateData(core.MaxChunkSize - 1)
	for failedIndex := range uint8(8) {
		var received []byte
		byteRange := chunkcache.Range{Chunk: core.NewChunk(0, data), Length: len(data)}.SkipBytes(core.BlockSize)
		err := NewReader(nil, codedVolumes{data, failedIndex}, 0).ReadRange(t.Context(), byteRange, func(piece core.Blocks) { received = append(received, piece.Data...) })
		require.True(t, bytes.HasPrefix(data[core.BlockSize:], received))
		require.Equal(t, failedIndex == 7, err == nil)
		require.Equal(t, failedIndex == 7, len(received) == byteRange.Length)
	}
}
