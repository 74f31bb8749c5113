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
		return transferWindow / windowSize(transferWindow).getWeight(w)
	}
	require.Less(t, getConcurrency(classRepair, 100_000), getConcurrency(classNormal, 100_000))
	require.Equal(t, getConcurrency(classNormal, core.MaxChunkSize), getConcurrency(classRepair, core.MaxChunkSize))
}

func TestWindowFollowsTheLinks(t *testing.T) {
	cluster := *openEndpoints(t)[0].Config()
	require.EqualValues(t, transferWindow, computeWindowSize(&cluster, core.SiteID(lon)))
	cluster.Links = nil
	cluster.Bandwidth = 1_250_000_000
	window := computeWindowSize(&cluster, core.SiteID(lon))
	require.EqualValues(t, 1_250_000_000, window, "twice two links of 10 Gbit/s and 250 ms")
	require.GreaterOrEqual(t, window.getFullChunkConcurrency()*core.MaxChunkSize, uint64(312_500_000), "one file fills a link")
	require.EqualValues(t, maxRepairConcurrency, int64(window)/window.getTransferWeight(classRepair, 1))
	require.EqualValues(t, maxFileConcurrency, int64(window)/window.getTransferWeight(classNormal, 1))
}
