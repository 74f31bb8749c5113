package core

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutScaleIsBoundedAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scale TimeoutScale
		require.Equal(t, time.Second, scale.ScaleDuration(time.Second))
		for range 100 {
			scale.RecordLateMessage()
		}
		require.Equal(t, maxTimeoutScale*time.Second, scale.ScaleDuration(time.Second))
		require.NoError(t, Sleep(t.Context(), timeoutScaleLifetime))
		require.Equal(t, time.Second, scale.ScaleDuration(time.Second))
	})
}
