// Package placement_test checks placement rules and their commands on a dev cluster with kernel mounts.
package placement_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// contents maps the paths of files, relative to a mount, to their bytes.
type contents map[string][]byte

type usage struct{ Files, Bytes int }

func startCluster(t *testing.T, options devcluster.Options) cluster {
	return cluster{harness.StartCluster(t, options), t}
}

// writeFiles saves a file of random bytes for each of sizes, named directory/N.exr.
func (c cluster) writeFiles(site, directory string, sizes ...int) contents {
	c.t.Helper()
	require.NoError(c.t, os.MkdirAll(c.GetPath(site, directory), 0o755))
	files := contents{}
	for index, size := range sizes {
		path, data := fmt.Sprintf("%s/%d.exr", directory, index), make([]byte, size)
		_, _ = rand.Read(data)
		require.NoError(c.t, os.WriteFile(c.GetPath(site, path), data, 0o644))
		files[path] = data
	}
	return files
}

func (c cluster) requireContents(site string, files contents) {
	c.t.Helper()
	for path, expected := range files {
		actual, err := os.ReadFile(c.GetPath(site, path))
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(expected, actual), "%s at %s has other bytes than expected", path, site)
	}
}

func (c cluster) syncSite(site string) { c.Run(c.t, "sync", c.GetPath(site)) }

// writePolicy returns the path of a policy file whose rule number N is on line N+1.
func (c cluster) writePolicy(rules ...string) string {
	var source strings.Builder
	source.WriteString("rules:\n")
	for _, rule := range rules {
		fmt.Fprintf(&source, "- {%s}\n", rule)
	}
	path := filepath.Join(c.t.TempDir(), "policy.yaml")
	require.NoError(c.t, os.WriteFile(path, []byte(source.String()), 0o644))
	return path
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

// searchDisks returns the files, in the data directories of the given sites or the
// bucket, that contain a sample of one of files. Random bytes survive compression unchanged.
func (c cluster) searchDisks(files contents, locations ...string) (matches []string) {
	const sampleSize = 24
	searchFile := func(diskPath string, entry fs.DirEntry, err error) error {
		var stored []byte
		if err == nil && entry.Type().IsRegular() {
			stored, err = os.ReadFile(diskPath)
		}
		for path, data := range files {
			if bytes.Contains(stored, data[:sampleSize]) || bytes.Contains(stored, data[len(data)/2:][:sampleSize]) || bytes.Contains(stored, data[len(data)-sampleSize:]) {
				matches = append(matches, path+" in "+diskPath)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	for _, process := range c.ListProcesses() {
		if slices.Contains(locations, process.Site) {
			require.NoError(c.t, filepath.WalkDir(process.DataDirectory, searchFile))
		}
	}
	return matches
}
