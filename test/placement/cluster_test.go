// Package placement_test checks placement rules and their commands on a dev cluster with kernel mounts.
package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	smallSize = 2 << 10
	frameSize = 200 << 10
	largeSize = 9 << 20 // Three chunks.
)

type cluster struct {
	*harness.Cluster
	t *testing.T
}

type contents = harness.Contents

type usage struct{ Files, Bytes int }

func startCluster(t *testing.T, options devcluster.Options) cluster {
	return cluster{harness.StartCluster(t, options), t}
}

func (c cluster) writeFiles(site, directory string, sizes ...int) contents {
	c.t.Helper()
	return c.WriteFiles(c.t, site, directory, sizes...)
}

func (c cluster) requireContents(site string, files contents) {
	c.t.Helper()
	require.NoError(c.t, c.CheckContents(site, files))
}

func (c cluster) syncSite(site string) { c.Run(c.t, "sync", c.GetPath(site)) }

func (c cluster) writePolicy(rules ...string) string {
	return harness.WritePolicy(c.t, rules...)
}

func (c cluster) applyPolicy(rules ...string) { c.Run(c.t, "policy", "apply", c.writePolicy(rules...)) }

func (c cluster) waitForAlignment(path string) {
	c.t.Helper()
	c.Run(c.t, "wait", c.GetPath("lon", path), "--timeout", harness.WaitTimeout.String())
}

type whereReport struct {
	Version   int
	Owner     string
	Instances []struct{ Location string }
	Rules     []string
}

func (c cluster) locateFile(path string) (report whereReport) {
	c.t.Helper()
	c.RunJSON(c.t, &report, "where", c.GetPath("lon", path))
	return report
}

func (c cluster) requireInstances(path string, expected ...string) {
	c.t.Helper()
	var actual []string
	for _, instance := range c.locateFile(path).Instances {
		actual = append(actual, instance.Location)
	}
	require.ElementsMatch(c.t, expected, actual, "instances of %s", path)
}

func (c cluster) runCommand(arguments ...string) harness.Result {
	return harness.RunCommand(c.t, c.NewCommand(c.t, arguments...))
}

func (c cluster) countReceivedBytes(site string) (byteCount int) {
	status, err := c.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	for _, link := range status.Links {
		if link.To == site {
			byteCount += int(link.Bytes)
		}
	}
	return byteCount
}

func (c cluster) searchDisks(files contents, locations ...string) map[string][]string {
	return c.SearchDisks(c.t, files, locations...)
}
