package maintenance

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowPassIsRepeatedSoonUntilTheSiteIsStable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 2 * time.Second
		schedule := passSchedule{movesCopies: true}
		measurePause := func(fingerprint uint64, hasMoved bool, err error) time.Duration {
			schedule.recordPass(fingerprint, duration, hasMoved, err)
			require.True(t, schedule.isDue(fingerprint+1))
			start := time.Now()
			for !schedule.isDue(fingerprint) {
				time.Sleep(time.Second)
			}
			return time.Since(start)
		}
		require.Equal(t, minSweepPause, measurePause(1, false, nil), "after a change of the site")
		require.Equal(t, minSweepPause, measurePause(1, true, nil), "after a move")
		require.Equal(t, sweepRetryPause, measurePause(1, false, io.EOF), "after a failure")
		require.Equal(t, minSweepPause, measurePause(1, false, nil), "after a retry")
		require.Equal(t, sweepPauseFactor*duration, measurePause(1, false, nil), "in a stable site")
		schedule.movesCopies = false
		require.Equal(t, sweepPauseFactor*duration, measurePause(2, true, nil), "after a sweep")
	})
}
