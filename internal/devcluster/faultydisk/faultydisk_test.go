package faultydisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesFailOnlyWhileTheDiskIsFull(t *testing.T) {
	directory := t.TempDir()
	disk, err := Attach(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Detach()) })
	// The writer is another process, as a node is.
	writeFile := func() (string, error) {
		command := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "count=1", "of="+filepath.Join(directory, "file"))
		command.Env = append(os.Environ(), "LC_ALL=C")
		output, err := command.CombinedOutput()
		return string(output), err
	}

	disk.SetFull(true)
	output, err := writeFile()
	require.Error(t, err)
	require.Contains(t, output, "No space left on device")

	disk.SetFull(false)
	output, err = writeFile()
	require.NoError(t, err, output)
}
