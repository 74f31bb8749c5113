package volume

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestPresyncYieldsToSlowSavesAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff presyncBackoff
		measureRate := func() float64 {
			const byteCount = 4096
			require.NoError(t, backoff.waitForAdmission(t.Context(), byteCount))
			startTime := time.Now()
			require.NoError(t, backoff.waitForAdmission(t.Context(), byteCount))
			return byteCount / time.Since(startTime).Seconds()
		}
		runSaves := func(count int, byteCount int64, duration time.Duration) {
			for range count {
				defer backoff.beginSave(byteCount)()
			}
			require.NoError(t, core.Sleep(t.Context(), duration))
		}
		runSaves(1, minDiskRate, time.Second)
		require.Greater(t, measureRate(), 1e12, "a write that is slow only for its size sets no limit")

		runSaves(10, 1, slowWriteDuration+2*halvingDuration)
		require.InEpsilon(t, maxBackoffRate/4, measureRate(), 0.01, "the writes of one stall count once")

		runSaves(1, 1, time.Minute)
		require.InEpsilon(t, minBackoffRate, measureRate(), 0.01, "pre-sync never stops")

		require.NoError(t, core.Sleep(t.Context(), time.Minute))
		require.Greater(t, measureRate(), 1e10)
	})
}
