package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expiry and trimming wait for the wall clock, so the final checks run with every clock at its maximum.
func TestClocksThatJumpByHoursBreakNoInvariant(t *testing.T) {
	t.Parallel()
	const maxSkew = 24 * time.Hour
	for seed := range uint64(4) {
		s := newSimulation(seed, 4, newLogger(t))
		s.createFixtures()
		s.startWorkload()
		s.startFaults()
		for range faultDuration / time.Second {
			drawElement(s, s.sites).clockSkew = s.drawDuration(maxSkew)
			s.runFor(time.Second)
		}
		for _, corrected := range s.sites {
			corrected.clockSkew = maxSkew
		}
		s.stopFaults()
		s.workloadStopped = true
		s.checkFinalState()
		s.close()
		require.NoError(t, s.violation, "seed %d", seed)
	}
}
