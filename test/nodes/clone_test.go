package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestCloneOfADegradedStripeIsAStripeOfItsOwn(t *testing.T) {
	t.Parallel()
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon")
	topology.MetaCount, topology.VolumeCount = 1, 7
	c := harness.StartCluster(t, devcluster.Options{Topology: topology})
	c.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /**, durability: site, keep_versions: 0"))
	files := c.WriteFiles(t, "lon", "shot", 13_000_000)
	c.WaitForOverhead(t, "lon", files, 6.0/4)
	require.NoError(t, c.Kill(t.Context(), "lon-volume-1"))
	c.Run(t, "cp", c.GetPath("lon", "shot"), c.GetPath("lon", "copy"))
	require.NoError(t, c.Start(t.Context(), "lon-volume-1"))
	c.Run(t, "rm", c.GetPath("lon", "shot"))
	c.WaitForOverhead(t, "lon", files, 6.0/4)
	requireStoredContents(t, c, harness.Contents{"copy/0.exr": files["shot/0.exr"]}, "lon-volume-2", "lon-volume-3")
}
