package upgrade_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func waitForLog(t *testing.T, c *harness.Cluster, name, pattern string) {
	t.Helper()
	processes, err := c.FindProcesses(name)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Regexp(t, pattern, processes[0].ReadLogTail(math.MaxInt))
	}, harness.WaitTimeout, 50*time.Millisecond)
}

func TestStoresOfTheReleaseAreAdoptedOnlyByTheirNamespace(t *testing.T) {
	t.Parallel()
	harness.RequireFUSE(t)
	const metaNode = "lon-meta-1"
	c := extractFixture(t, harness.Version2Release)
	require.NoError(t, c.BackUpDisk(metaNode))
	require.NoError(t, c.WipeDisk(metaNode))
	for _, process := range c.ListProcesses() {
		if process.Site != "van" && process.Role != config.RoleMount {
			require.NoError(t, c.Start(t.Context(), process.Name))
		}
	}
	waitForLog(t, c, metaNode, "neither serves nor deletes.*another namespace")

	require.NoError(t, c.Stop(t.Context(), metaNode))
	require.NoError(t, c.RestoreDisk(metaNode))
	require.NoError(t, c.Start(t.Context(), devcluster.AllProcesses))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	for _, name := range []string{metaNode, "van-meta-1"} {
		waitForLog(t, c, name, "the stamps confirm the namespace")
	}
	waitForRaise(t, c)
	verifyPopulatedCluster(t, c)
}
