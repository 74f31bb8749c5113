package fanout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
)

func TestOnlyTheImmediateRepetitionOfALongFailedReadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads failedReads
		chunk, outage := core.NewChunk(0, make([]byte, 3*core.BlockSize)), core.Errorf(core.KindUnreachable, "an outage")
		newRange := func(blockIndex int) chunkcache.Range {
			return chunkcache.Range{Chunk: chunk, Offset: blockIndex * core.BlockSize, Length: core.BlockSize}
		}
		second := newRange(1)
		reads.recordOutcome(second, time.Now(), outage)
		require.NoError(t, reads.findError(second), "a prompt failure is cheap to repeat")

		reads.recordOutcome(second, time.Now().Add(-core.OutageTimeout), core.Errorf(core.KindUnreachable, "read: %w", core.ErrDetectedOutage))
		require.NoError(t, reads.findError(second), "the detector refuses a repetition, but only until its outage ends")

		reads.recordOutcome(second, time.Now().Add(-core.OutageTimeout), outage)
		require.Equal(t, outage, reads.findError(second))
		require.NoError(t, reads.findError(newRange(0)))
		require.NoError(t, reads.findError(newRange(2)))

		reads.recordOutcome(newRange(2), time.Now().Add(-core.OutageTimeout), outage)
		require.Equal(t, outage, reads.findError(second), "the failure of its read-ahead does not replace it")
		require.Equal(t, outage, reads.findError(newRange(2)))

		time.Sleep(2 * failedReadLifetime)
		require.NoError(t, reads.findError(second))
		require.Empty(t, reads.byChunkID)
	})
}
