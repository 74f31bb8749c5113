package prefetch

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestQueueLimitsEachLinkAndServesReadersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyLocation, idleLocation core.Location = 2, 3
		queue := &Queue{links: map[core.Location]*link{busyLocation: {limitBytes: 1}, idleLocation: {limitBytes: 1}}}
		startedNames, finish := make(chan string, 10), make(chan struct{})
		defer close(finish)
		addReader := func(source core.Location, names ...string) context.CancelFunc {
			ctx, cancel := context.WithCancel(t.Context())
			for _, name := range names {
				queue.AddTransfers(ctx, []Transfer{{Sources: core.LocationSet(0).With(source), Length: 1, Run: func(context.Context) {
					startedNames <- name
					if source == busyLocation {
						<-finish
					}
				}}})
			}
			return cancel
		}
		requireStarted := func(expected string) {
			synctest.Wait()
			require.Len(t, startedNames, 1)
			require.Equal(t, expected, <-startedNames)
		}
		defer addReader(busyLocation, "a1", "a2", "a3")()
		requireStarted("a1")
		addReader(busyLocation, "canceled")()
		defer addReader(busyLocation, "b1", "b2")()
		defer addReader(idleLocation, "c1")()
		requireStarted("c1")
		for _, expected := range []string{"a2", "b1", "a3", "b2"} {
			finish <- struct{}{}
			requireStarted(expected)
		}
	})
}
