package peers

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestPeerThatSendsBytesIsNotSuspectedForALateProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, second, start := newFakePeer(t, unlimitedDelay, time.Minute), newFakePeer(t, 0, 0), time.Now()
		busy.getReadCount = func() uint64 { return uint64(min(time.Since(start), time.Minute) / (200 * time.Millisecond)) }
		_, _, err := hedgePeers(t, 1, busy, second)
		require.NoError(t, err)
		require.Zero(t, second.callCount.Load())

		_, elapsed, err := hedgePeers(t, 1, busy, second) // The bytes have stopped.
		require.NoError(t, err)
		require.LessOrEqual(t, elapsed, 750*time.Millisecond)
	})
}

func TestSlowPeerGetsABoundedMargin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeDelay atomic.Int64
		slow, second := newFakePeer(t, 0, time.Minute), newFakePeer(t, 0, 0)
		slow.probe = func(ctx context.Context) error { return core.Sleep(ctx, time.Duration(probeDelay.Load())) }
		for _, delay := range []time.Duration{6 * time.Second, 3 * time.Second, time.Second} {
			probeDelay.Store(int64(delay))
			_, _, err := hedgePeers(t, 1, slow)
			require.NoError(t, err, "with a probe delay of %v", delay)
		}
		_, _, err := hedgePeers(t, 1, slow, second)
		require.NoError(t, err)
		require.Zero(t, second.callCount.Load())

		probeDelay.Store(int64(unlimitedDelay))
		require.NoError(t, core.Sleep(t.Context(), time.Second)) // The running probe ends.
		_, failoverDuration, err := hedgePeers(t, 1, slow, second)
		require.NoError(t, err)
		require.Less(t, failoverDuration, 2*time.Second)
		_, elapsed, err := hedgePeers(t, 1, slow)
		require.Equal(t, core.KindUnreachable, core.GetKind(err))
		require.Less(t, failoverDuration+elapsed, core.RemoteTimeout)
	})
}

func TestOverloadDoesNotRaiseTheMinimumRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeDelay atomic.Int64
		monitor := NewMonitor("peer", 0, func(ctx context.Context) error { return core.Sleep(ctx, time.Duration(probeDelay.Load())) })
		runProbes := func(delay, duration time.Duration) {
			probeDelay.Store(int64(delay))
			for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
				monitor.StartProbe()
			}
		}
		runProbes(10*time.Millisecond, time.Second)
		runProbes(800*time.Millisecond, minRoundTripLifetime/2)
		require.Greater(t, monitor.GetRoundTrip(), 700*time.Millisecond)
		require.Equal(t, 10*time.Millisecond, monitor.GetMinRoundTrip())
		runProbes(800*time.Millisecond, minRoundTripLifetime)
		require.Greater(t, monitor.GetMinRoundTrip(), 700*time.Millisecond, "a lasting change is followed")
	})
}
