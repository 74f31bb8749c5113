// Package pipeline tests the commands and examples for pipelines on a dev cluster.
package pipeline

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// startCommand returns a function that waits for the next line of the command's output.
func startCommand(t *testing.T, command *exec.Cmd) (readLine func() []byte) {
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
	})
	lines := bufio.NewScanner(output)
	return func() []byte {
		require.True(t, lines.Scan(), "%v ended", command.Args)
		return lines.Bytes()
	}
}

func TestImportIsWatchedAndExportedAtAnotherSite(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{})
	readLine := startCommand(t, cluster.NewCommand(t, "watch", cluster.GetPath("van"), "--match", "**/*.json", "--json"))
	readEvent := func() (event client.Event) {
		require.NoError(t, json.Unmarshal(readLine(), &event))
		return event
	}
	require.Equal(t, client.EventCheckpoint, readEvent().Type)

	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "manifest.json"), []byte("{}"), 0o644))
	for _, node := range []string{"van-meta-1", "van-meta-2", "van-meta-3"} { // One of them serves the watch.
		require.NoError(t, cluster.Kill(t.Context(), node))
		cluster.Run(t, "import", source, cluster.GetPath("lon", node))
		event := readEvent()
		for event.Type == client.EventCheckpoint {
			event = readEvent()
		}
		require.Equal(t, "/"+node+"/manifest.json", event.Path)

		destination := t.TempDir()
		cluster.Run(t, "export", cluster.GetPath("van", node), destination)
		harness.RunProgram(t, "diff", "-r", source, destination)
		require.NoError(t, cluster.Start(t.Context(), node))
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
	}
}

func TestTimelineExampleFollowsTheGoClientExample(t *testing.T) {
	cluster, directory := harness.StartCluster(t, devcluster.Options{MountCount: devcluster.NoMounts}), t.TempDir()
	harness.RunProgram(t, "go", "build", "-buildvcs=false", "-o", directory, "../../examples/goclient", "../../examples/timeline")
	readLine := startCommand(t, exec.Command(filepath.Join(directory, "timeline"),
		"-config", cluster.ConfigPath(), "-site", "van", "-cursor-file", filepath.Join(directory, "cursor"), "/shows"))
	harness.RunProgram(t, filepath.Join(directory, "goclient"), "-config", cluster.ConfigPath(), "-site", "lon", "/shows/sh010")
	require.Equal(t, `"/shows/sh010/manifest.json": 8 frames, 8388608 bytes`, string(readLine()))
}
