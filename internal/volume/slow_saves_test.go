package volume

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
)

func TestSaveIsSlowOnlyBeyondWhatItsQueueExplains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector slowSaveDetector
		runSave := func(byteCount int64, duration time.Duration) {
			defer detector.beginSave(byteCount)()
			require.NoError(t, core.Sleep(t.Context(), duration))
		}
		runSave(minDiskRate, time.Second)
		require.False(t, detector.hasSlowSaves(), "the write is slow only for its size")

		endLargeSave := detector.beginSave(minDiskRate)
		runSave(1, time.Second)
		endLargeSave()
		require.False(t, detector.hasSlowSaves(), "the write is slow only for the queued bytes")

		runSave(1, 2*slowWriteDuration)
		require.True(t, detector.hasSlowSaves())
		require.NoError(t, core.Sleep(t.Context(), maintenance.LoadLifetime))
		require.False(t, detector.hasSlowSaves())
	})
}
