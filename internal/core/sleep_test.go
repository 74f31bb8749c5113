package core

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

// With a timer for each call, this test crashes the race detector.
func TestConcurrentSleepsOfZeroReturnTheContextsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 20000 {
					assert.NoError(t, Sleep(t.Context(), 0))
				}
				assert.ErrorIs(t, Sleep(canceled, 0), context.Canceled)
			})
		}
		group.Wait()
	})
}
