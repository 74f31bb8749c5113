package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestUnpreparedCommandDelaysLaterCommandsAndConfirmation(t *testing.T) {
	t.Parallel()
	prepared := make(chan struct{})
	c := newTestCluster(t, 1, func(options *Options) {
		options.PrepareCommand = func(command []byte) func() {
			if string(command) != "first" {
				return nil
			}
			return func() { <-prepared }
		}
	})
	leader := c.getProcess(c.waitForLeader())
	before := c.commitCommand("before")
	beforeIndex := leader.GetStatus().AppliedIndex
	for _, command := range []string{"first", "second"} {
		leader.ProposeAsync([]byte(command), func(_ any, err error) { assert.NoError(t, err) })
	}
	confirmedIndex := make(chan uint64)
	go func() {
		index, _, err := leader.ConfirmLeadership(t.Context())
		assert.NoError(t, err)
		confirmedIndex <- index
	}()
	for range 1000 {
		c.requireState(before, c.names...)
	}
	close(prepared)
	require.GreaterOrEqual(t, <-confirmedIndex, beforeIndex+2)
}

func TestNewLeaderWaitsForLeaderDelay(t *testing.T) {
	t.Parallel()
	const leaderDelay = time.Second
	c := newTestCluster(t, 3, func(options *Options) { options.LeaderDelay = leaderDelay })
	leader := c.waitForLeader()
	_, _, err := c.getProcess(c.listOtherNodes(leader)[0]).ConfirmLeadership(t.Context())
	require.Equal(t, core.KindNotLeader, core.GetKind(err))
	killTime := time.Now()
	c.killNodes(leader)
	c.commitCommand("after the election")
	require.GreaterOrEqual(t, time.Since(killTime), leaderDelay)
}
