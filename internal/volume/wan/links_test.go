package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestSavesAvoidALinkWithQueuedReads(t *testing.T) {
	n := startNetwork(t, 3, func(cluster *config.Cluster) { cluster.Bandwidth = 125_000 })
	piece := Range{Chunk: core.NewChunk(0, make([]byte, volumeclient.PieceSize)), Length: volumeclient.PieceSize, Allowed: core.AllLocations, Class: classDemand}
	for range 100 {
		go func() { _ = n.AcquireForRead(t.Context(), mtl, piece) }() // The end of the test cancels it.
	}
	require.Eventually(t, func() bool {
		return n.SortByDelay(core.NewLocationSet(mtl, van), core.NewLocationSet(mtl), Outbound)[0] == van
	}, time.Minute, time.Millisecond)
}

func TestSmallTransfersQueueOnceTheirCreditIsUsed(t *testing.T) {
	t.Parallel()
	const byteCount = minCredit / 4
	n := startNetwork(t, 2, func(cluster *config.Cluster) { cluster.Bandwidth = 1 << 20 })
	takeCredit := func(class pb.TrafficClass) bool {
		return n.takeCredit(mtl, Outbound, class, core.NewChunkID(), byteCount)
	}
	require.False(t, takeCredit(classRepair))

	state := &n.links[mtl][Outbound]
	state.isGrantPending.Store(true) // As while the shared grant waits in the queue of a full link.
	for range minCredit / byteCount {
		require.True(t, takeCredit(classDemand))
	}
	require.False(t, takeCredit(classDemand))

	state.isGrantPending.Store(false)
	state.ungrantedBytes.Add(-byteCount)
	require.True(t, takeCredit(classDemand))
	require.Eventually(t, func() bool { return state.ungrantedBytes.Load() == 0 }, time.Minute, 10*time.Millisecond, "the shared grant restores the credit")
}
