package harness

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
)

// Contents maps the paths of files, relative to a mount, to their bytes.
type Contents map[string][]byte

// WriteFiles saves a file of random bytes for each of sizes, named directory/N.exr.
func (c *Cluster) WriteFiles(t testing.TB, site, directory string, sizes ...int) Contents {
	t.Helper()
	require.NoError(t, os.MkdirAll(c.GetPath(site, directory), 0o755))
	files := Contents{}
	for index, size := range sizes {
		path, data := fmt.Sprintf("%s/%d.exr", directory, index), coretest.GenerateData(size)
		require.NoError(t, os.WriteFile(c.GetPath(site, path), data, 0o644))
		files[path] = data
	}
	return files
}

// CheckContents returns an error unless the first mount of site shows files.
func (c *Cluster) CheckContents(site string, files Contents) error {
	for path, expected := range files {
		actual, err := os.ReadFile(c.GetPath(site, path))
		if err != nil {
			return err
		}
		if !bytes.Equal(expected, actual) {
			return fmt.Errorf("%s at %s has other bytes than expected", path, site)
		}
	}
	return nil
}

// WritePolicy returns the path of a policy file whose rule number N is on line N+1.
func WritePolicy(t testing.TB, rules ...string) string {
	t.Helper()
	var source strings.Builder
	source.WriteString("rules:\n")
	for _, rule := range rules {
		fmt.Fprintf(&source, "- {%s}\n", rule)
	}
	path := filepath.Join(t.TempDir(), "policy.yaml")
	require.NoError(t, os.WriteFile(path, []byte(source.String()), 0o644))
	return path
}

// SearchDisks searches the data directories of the given processes, sites or the bucket for
// samples of files, and maps the path of each file that it finds to the files that contain it.
// Random bytes survive compression unchanged.
func (c *Cluster) SearchDisks(t testing.TB, files Contents, targets ...string) map[string][]string {
	t.Helper()
	const sampleSize = 24
	matches := map[string][]string{}
	searchFile := func(diskPath string, entry fs.DirEntry, err error) error {
		var stored []byte
		if err == nil && entry.Type().IsRegular() {
			stored, err = os.ReadFile(diskPath)
		}
		for path, data := range files {
			if bytes.Contains(stored, data[:sampleSize]) || bytes.Contains(stored, data[len(data)/2:][:sampleSize]) || bytes.Contains(stored, data[len(data)-sampleSize:]) {
				matches[path] = append(matches[path], diskPath)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	for _, process := range c.ListProcesses() {
		if slices.Contains(targets, process.Site) || slices.Contains(targets, process.Name) {
			require.NoError(t, filepath.WalkDir(process.DataDirectory, searchFile))
		}
	}
	return matches
}
