package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRepairHasLessConcurrencyOnlyForSmallFiles(t *testing.T) {
	getConcurrency := func(class workClass, length uint32) int64 {
		w := work{class: class, copies: []chunkAction{{chunkPlan: chunkPlan{chunk: &pb.Chunk{Length: length}}}}}
		return transferWindow / w.getWeight()
	}
	require.Less(t, getConcurrency(classRepair, 100_000), getConcurrency(classNormal, 100_000))
	require.Equal(t, getConcurrency(classNormal, core.MaxChunkSize), getConcurrency(classRepair, core.MaxChunkSize))
}
