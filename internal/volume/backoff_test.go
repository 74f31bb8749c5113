package volume

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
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

		runSaves(10, 1, time.Second)
		require.Greater(t, measureRate(), 1e12, "a single stall sets no limit")
		runSaves(1, 1, 0)
		runSaves(1, 1, time.Second)
		require.Greater(t, measureRate(), 1e12, "a fast write separates two stalls")

		runSaves(10, 1, slowWriteDuration+2*halvingDuration)
		require.InEpsilon(t, maxBackoffRate/4, measureRate(), 0.01, "consecutive stalls are a queue, and the writes of one count once")

		runSaves(1, 1, time.Minute)
		require.InEpsilon(t, minBackoffRate, measureRate(), 0.01, "pre-sync never stops")

		require.NoError(t, core.Sleep(t.Context(), time.Minute))
		require.Greater(t, measureRate(), 1e10)
	})
}

func TestStripedPresyncWaitsOnlyForSlowDisksThatItCannotAvoid(t *testing.T) {
	c := startCodedCluster(t, 1, 14)
	reportSlowDisk := func(name string) {
		backoff := &c.servers[name].disk.backoff
		backoff.mutex.Lock()
		defer backoff.mutex.Unlock()
		backoff.rate, backoff.reductionTime = minBackoffRate, time.Now().Add(time.Hour)
	}
	first := c.servers["lon-volume-1"]
	reportSlowDisk("lon-volume-1")
	c.waitUntil("one slow disk is avoidable", func() bool { return first.canAvoidSlowDisks(codedSize) })
	require.False(t, first.canAvoidSlowDisks(stripe.MinChunkLength-1), "a whole copy is stored at its primary")
	reportSlowDisk("lon-volume-2")
	c.waitUntil("two slow disks are not avoidable", func() bool { return !first.canAvoidSlowDisks(codedSize) })
}
