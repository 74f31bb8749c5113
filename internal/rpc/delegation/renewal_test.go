package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRarelyUsedHolderOpensNoSession(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 10 * minUseCount {
			require.False(t, f.isUsable(f.holder.AcquireGrant(frameKey)))
			time.Sleep(renewalInterval / 4)
		}
		require.Nil(t, f.closeServerEnd)
	})
}
