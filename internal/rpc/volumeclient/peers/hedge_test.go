package peers

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

const unlimitedDelay = 24 * time.Hour

// fakePeer answers probes and calls after fixed delays.
type fakePeer struct {
	*Monitor
	callDelay time.Duration
	callErr   error
	callCount atomic.Int32
}

func newFakePeer(t *testing.T, probeDelay, callDelay time.Duration) *fakePeer {
	t.Cleanup(func() { _ = core.Sleep(context.Background(), 2*probeTimeout) }) // Advances the fake clock past the last probe.
	return &fakePeer{Monitor: NewMonitor("peer", 0, func(ctx context.Context) error { return core.Sleep(ctx, probeDelay) }), callDelay: callDelay}
}

func hedgePeers(t *testing.T, quorum int, peers ...*fakePeer) (winners []*fakePeer, elapsed time.Duration, err error) {
	var attempts []Attempt[*fakePeer]
	for _, peer := range peers {
		attempts = append(attempts, Attempt[*fakePeer]{peer.Monitor, func(ctx context.Context) (*fakePeer, error) {
			peer.callCount.Add(1)
			return peer, SelectError(core.Sleep(ctx, peer.callDelay), peer.callErr)
		}})
	}
	start := time.Now()
	winners, err = HedgeQuorum(t.Context(), quorum, slices.Values(attempts))
	return winners, time.Since(start), err
}

func TestSilentPeerDelaysOnlyTheFirstCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := []*fakePeer{newFakePeer(t, unlimitedDelay, unlimitedDelay), newFakePeer(t, 0, 0), newFakePeer(t, 0, 0)}
		for _, expected := range []time.Duration{750 * time.Millisecond, 0} {
			winners, elapsed, err := hedgePeers(t, 2, peers...)
			require.NoError(t, err)
			require.Len(t, winners, 2)
			require.Equal(t, expected, elapsed)
		}
	})
}

func TestSlowPeerThatAnswersProbesIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		second := newFakePeer(t, 0, 0)
		_, _, err := hedgePeers(t, 1, newFakePeer(t, 0, time.Minute), second)
		require.NoError(t, err)
		require.Zero(t, second.callCount.Load())
	})
}

func TestSuspectedPeersAreTriedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := []*fakePeer{newFakePeer(t, unlimitedDelay, time.Second), newFakePeer(t, unlimitedDelay, time.Second)}
		for _, peer := range peers {
			peer.StartProbe()
		}
		require.NoError(t, core.Sleep(t.Context(), time.Second))
		_, _, err := hedgePeers(t, 1, peers...)
		require.NoError(t, err, "a false suspicion causes no error")
		require.Zero(t, peers[1].callCount.Load())
	})
}

func TestOutageFailsInBoundedTimeAndThenAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers []*fakePeer
		for range 48 {
			peers = append(peers, newFakePeer(t, unlimitedDelay, unlimitedDelay))
		}
		for _, limit := range []time.Duration{core.RemoteTimeout, 0} {
			_, elapsed, err := hedgePeers(t, 1, peers...)
			require.Equal(t, core.KindUnreachable, core.GetKind(err))
			require.LessOrEqual(t, elapsed, limit)
		}
	})
}

func TestChunkIsMissingOnlyIfEverySourceSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		empty := newFakePeer(t, 0, 0)
		empty.callErr = core.Errorf(core.KindChunkMissing, "no copy")
		_, _, err := hedgePeers(t, 1, empty, newFakePeer(t, unlimitedDelay, unlimitedDelay), empty)
		require.Equal(t, core.KindUnreachable, core.GetKind(err))
	})
}

func TestOutageCountsFromTheFirstSilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers []*fakePeer
		for range 7 {
			peer := newFakePeer(t, unlimitedDelay, unlimitedDelay)
			peer.margin, peer.marginTime = maxMargin, time.Now() // As after a link has flapped.
			peers = append(peers, peer)
		}
		for _, limit := range []time.Duration{core.OutageTimeout + 3*hedgeInterval, 0} {
			_, elapsed, err := hedgePeers(t, 1, peers...)
			require.Equal(t, core.KindUnreachable, core.GetKind(err))
			require.LessOrEqual(t, elapsed, limit)
		}
	})
}

func TestPeerThatIsDownDoesNotEndTheWaitForAPausedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := newFakePeer(t, unlimitedDelay, unlimitedDelay)
		down.StartProbe()
		require.NoError(t, core.Sleep(t.Context(), core.OutageTimeout/2))
		_, _, err := hedgePeers(t, 1, down, newFakePeer(t, core.OutageTimeout-time.Second, core.OutageTimeout-time.Second))
		require.NoError(t, err)
	})
}

func TestMissedTicksDelayAnOutageOnlyInAPausedProcess(t *testing.T) {
	for countedSilence, expected := range map[time.Duration]bool{core.OutageTimeout * 3 / 4: true, core.OutageTimeout / 2: false} {
		monitor := NewMonitor("peer", 0, nil)
		monitor.silence, monitor.silentSince = countedSilence, time.Now().Add(-core.OutageTimeout)
		require.Equal(t, expected, monitor.IsDown(), "counted silence of %v", countedSilence)
	}
}

func TestSlowProcessDetectsAnOutageInTime(t *testing.T) {
	for tickGap, expected := range map[time.Duration]bool{400 * time.Millisecond: true, core.OutageTimeout / 2: false} {
		monitor := NewMonitor("peer", 0, nil)
		monitor.silentSince = time.Now().Add(-core.OutageTimeout)
		for range core.OutageTimeout / tickGap {
			monitor.recordTick(false, tickGap)
		}
		require.Equal(t, expected, monitor.IsDown(), "a tick every %v", tickGap)
	}
}
