package volume

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderGateAdmitsFewConnectionsAndOutlastsPausedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate senderGate
		requireWait := func(ctx context.Context, port uint16, byteCount int, expected time.Duration) (release func()) {
			t.Helper()
			startTime := time.Now()
			release = gate.waitForTurn(ctx, netip.AddrPortFrom(netip.IPv6Loopback(), port), byteCount)
			require.Equal(t, expected, time.Since(startTime))
			return release
		}
		var release func()
		for port := range uint16(maxConcurrentSenders) {
			release = requireWait(t.Context(), port, minGatedSize, 0)
		}
		requireWait(t.Context(), 0, minGatedSize, 0)
		requireWait(t.Context(), 100, minGatedSize-1, 0)

		canceled, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		requireWait(canceled, 100, minGatedSize, time.Millisecond)()
		time.AfterFunc(time.Millisecond, release)
		requireWait(t.Context(), 101, minGatedSize, time.Millisecond)
		release()
		requireWait(t.Context(), 102, minGatedSize, maxTurnDuration-2*time.Millisecond)

		time.Sleep(2 * maxTurnDuration)
		synctest.Wait()
		require.Empty(t, gate.turnBySender)
		require.Zero(t, gate.startedCount)
	})
}
