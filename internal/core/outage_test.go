package core

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelatedOutagesShareTheEarliestStartTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const saveTimeout = 30 * time.Second
		waitForEnd := func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		detectors := make([]*OutageDetector, 2)
		for index := range detectors {
			detectors[index] = &OutageDetector{
				Lifetime: t.Context(), Probe: waitForEnd, GetSaveTimeout: func() time.Duration { return saveTimeout }, Related: detectors,
			}
		}
		callService := func(detector *OutageDetector) error {
			_, err := CallUnlessDown(t.Context(), detector, func(ctx context.Context) (any, error) { return nil, waitForEnd(ctx) })
			return err
		}
		time.AfterFunc(4*time.Second, func() { _ = callService(detectors[1]) })
		startTime := time.Now()
		for _, detector := range detectors {
			require.True(t, IsLastingOutage(callService(detector), saveTimeout))
		}
		require.Less(t, time.Since(startTime), saveTimeout)
	})
}
