// Package python_test runs the tests of the Python package, and the example scheduler, against dev clusters.
package python_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// findPython prefers the environment of `make lint`, which has the oldest supported version.
func findPython(t *testing.T) string {
	python, err := filepath.Abs("../../.python-tools/bin/python")
	require.NoError(t, err)
	if _, err := os.Stat(python); err != nil {
		python = "python3"
	}
	harness.RequirePrograms(t, python)
	return python
}

// runPython runs the interpreter outside the checkout, with the package at packageDirectory.
func runPython(t *testing.T, cluster *harness.Cluster, packageDirectory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), findPython(t), append([]string{"-B", "-W", "error"}, arguments...)...)
	command.Dir = t.TempDir()
	require.NoError(t, os.Symlink(cluster.Binary(), filepath.Join(command.Dir, "shotfs")))
	command.Env = append(os.Environ(),
		"PYTHONPATH="+packageDirectory, "PATH="+command.Dir+":"+os.Getenv("PATH"), "SHOTFS_TEST_MOUNTS="+filepath.Dir(cluster.GetPath("lon")))
	result := harness.RunCommand(t, command)
	require.Zero(t, result.ExitCode, "%s\n%s", result.Stdout, result.Stderr)
}

func getCheckoutPath(t *testing.T, relativePath string) string {
	absolutePath, err := filepath.Abs(filepath.Join("../..", relativePath))
	require.NoError(t, err)
	return absolutePath
}

func TestPackage(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{})
	runPython(t, cluster, getCheckoutPath(t, "python/src"), "-m", "unittest", "discover", "--start-directory", getCheckoutPath(t, "python/tests"))
}

// installPackages returns two directories that have the package: from a wheel, and from a git URL.
func installPackages(t *testing.T) (fromWheel, fromGit string) {
	python, repository, wheels := findPython(t), t.TempDir(), t.TempDir()
	harness.RequirePrograms(t, "git", filepath.Join(filepath.Dir(python), "wheel"))
	runPip := func(arguments ...string) {
		harness.RunProgram(t, python, append([]string{"-m", "pip", "--disable-pip-version-check", "--no-cache-dir"}, append(arguments, "--no-index", "--no-build-isolation")...)...)
	}
	harness.RunProgram(t, "cp", "--recursive", getCheckoutPath(t, "python"), repository)
	harness.RunProgram(t, "sh", "-ec", `cd "$0"; git init; git add .; git -c user.name=test -c user.email=test@example.com commit -m package`, repository)
	fromWheel, fromGit = t.TempDir(), t.TempDir()
	runPip("install", "--target", fromGit, "git+file://"+repository+"#subdirectory=python")
	runPip("wheel", "--wheel-dir", wheels, filepath.Join(repository, "python"))
	runPip("install", "--target", fromWheel, "--find-links", wheels, "shotfs")
	require.FileExists(t, filepath.Join(fromWheel, "shotfs/py.typed"))
	return fromWheel, fromGit
}

func TestSchedulerRendersWhereTheInputsAre(t *testing.T) {
	harness.RequirePrograms(t, "blender", "oiiotool")
	fromWheel, fromGit := installPackages(t)
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /**, durability: site"))
	for site, packageDirectory := range map[string]string{"van": fromWheel, "mum": fromGit} {
		shot := "shot-" + site
		cluster.Run(t, "sync", cluster.GetPath(site))
		harness.RunProgram(t, "sh", "-ec", `mkdir "$0"; cd "$0"
			oiiotool --pattern noise:type=uniform 1024x1024 3 -d uint8 -o texture.png
			blender --background --factory-startup -noaudio --python-exit-code 1 --python "$1"`,
			cluster.GetPath(site, shot), getCheckoutPath(t, "test/filesystem/testdata/scene.py"))
		cluster.Run(t, "sync", cluster.GetPath("lon", shot))
		runPython(t, cluster, packageDirectory, getCheckoutPath(t, "examples/scheduler.py"),
			"--mount", "lon="+cluster.GetPath("lon"), "--mount", "van="+cluster.GetPath("van"), "--mount", "mum="+cluster.GetPath("mum"),
			"--frames", "1001-1003", "--input", shot+"/texture.png", shot+"/scene.blend", shot+"/v001")

		cluster.Run(t, "verify", "--frames", "1001-1003", cluster.GetPath("lon", shot, "v001"))
		content, err := os.ReadFile(cluster.GetPath("lon", shot, "v001/manifest.json"))
		require.NoError(t, err)
		expected, err := json.Marshal(map[string]any{"site": site, "frames": []string{"beauty.1001.png", "beauty.1002.png", "beauty.1003.png"}})
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(content))
	}
}
