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
		backoff.observeSave(time.Now().Add(-slowWriteDuration / 2))
		require.Greater(t, measureRate(), 1e12, "a fast write sets no limit")

		for range 10 {
			backoff.observeSave(time.Now().Add(-slowWriteDuration - 2*halvingDuration))
		}
		require.InEpsilon(t, maxBackoffRate/4, measureRate(), 0.01, "the writes of one stall count once")

		require.NoError(t, core.Sleep(t.Context(), time.Minute))
		backoff.observeSave(time.Now().Add(-time.Minute))
		require.InEpsilon(t, minBackoffRate, measureRate(), 0.01, "pre-sync never stops")

		require.NoError(t, core.Sleep(t.Context(), time.Minute))
		require.Greater(t, measureRate(), 1e10)
	})
}
