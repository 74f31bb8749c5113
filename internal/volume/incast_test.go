package volume

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
)

func TestSenderGateAdmitsFewConnectionsAndOutlastsPausedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate senderGate
		requireWait := func(ctx context.Context, port uint16, byteCount int, expected time.Duration) (release func()) {
			t.Helper()
			startTime := time.Now()
			release = gate.acquireSlot(ctx, netip.AddrPortFrom(netip.IPv6Loopback(), port), byteCount)
			require.Equal(t, expected, time.Since(startTime))
			return release
		}
		var release func()
		for port := range uint16(maxConcurrentSenders) {
			release = requireWait(t.Context(), port, volumeclient.MinGatedSize, 0)
		}
		requireWait(t.Context(), 0, volumeclient.MinGatedSize, 0)
		requireWait(t.Context(), 100, volumeclient.MinGatedSize-1, 0)

		canceled, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		requireWait(canceled, 100, volumeclient.MinGatedSize, time.Millisecond)()
		time.AfterFunc(time.Millisecond, release)
		requireWait(t.Context(), 101, volumeclient.MinGatedSize, time.Millisecond)
		release()
		requireWait(t.Context(), 102, volumeclient.MinGatedSize, maxSlotDuration-2*time.Millisecond)

		time.Sleep(2 * maxSlotDuration)
		synctest.Wait()
		require.Empty(t, gate.slotBySender)
		require.Zero(t, gate.grantedCount)
	})
}
