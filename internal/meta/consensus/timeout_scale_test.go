package consensus

import (
	"testing"
	"time"
)

func TestRepeatedStallsStopCausingElections(t *testing.T) {
	t.Parallel()
	// Without the scale, such a stall contains a whole period of the leader's quorum check.
	const stallDuration = (2*electionTicks + 8) * tickInterval
	c := newTestCluster(t, 3)
	survivedCount := 0
	c.waitUntil("a term outlasts two stalls", func() bool {
		term := c.getProcess("a").GetStatus().Term
		c.stallEndTime.Store(time.Now().Add(stallDuration).UnixNano())
		c.requireState(c.commitCommand("during a stall"), c.names...)
		survivedCount++
		if c.getProcess("a").GetStatus().Term != term {
			survivedCount = 0
		}
		return survivedCount == 2
	})
}

func TestNodeRejoinsThroughSlowHandshakes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	follower := c.listOtherNodes(c.waitForLeader())[0]
	c.dialDelay.Store(int64(healthTimeout + healthInterval))
	c.restartNodes(follower)
	c.waitUntilReady(follower)
}
