package volumeclient

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestLateAndFailedDeliveriesAreRepeatedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		tracker, startTime := newDeliveryTracker(4), time.Now()
		for index, err := range []error{nil, nil, io.EOF} {
			report := tracker.beginDelivery(index)
			time.AfterFunc(roundTrip, func() { report(err) })
		}
		tracker.beginDelivery(3) // It never ends.
		require.Nil(t, tracker.beginDelivery(4), "parity is not delivered")
		delayByIndex, finished := map[int]time.Duration{}, make(chan core.LocationSet, 1)
		time.AfterFunc(time.Minute, func() { finished <- 6 })
		locations, err := tracker.waitForResult(t.Context(), finished, func(index int) {
			require.NotContains(t, delayByIndex, index)
			delayByIndex[index] = time.Since(startTime)
			tracker.beginDelivery(index)
		})
		require.NoError(t, err)
		require.EqualValues(t, 6, locations)
		require.Equal(t, map[int]time.Duration{2: roundTrip, 3: 2*roundTrip + minDeliveryLateness}, delayByIndex)
	})
}

func TestDeliveryThatFailsTwiceFailsTheSave(t *testing.T) {
	tracker := newDeliveryTracker(3)
	failDelivery := func(index int) { tracker.beginDelivery(index)(io.EOF) }
	failDelivery(0)
	_, err := tracker.waitForResult(t.Context(), nil, failDelivery)
	require.ErrorIs(t, err, io.EOF)
}
