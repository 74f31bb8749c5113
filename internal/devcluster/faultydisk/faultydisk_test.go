package faultydisk

import (
	"errors"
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

func TestVolatileDiskLosesOnlyUnsyncedWrites(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "old"), []byte("earlier"), 0o644))
	disk, err := AttachVolatile(directory)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"
		printf synced >log; sync log; printf ' lost' >>log; printf XX | dd of=log conv=notrunc; mv log renamed
		printf YY | dd of=old conv=notrunc; printf lost >new`, directory)
	output, err := command.CombinedOutput()
	require.NoError(t, errors.Join(err, disk.Detach()), string(output))
	for name, expected := range map[string]string{"renamed": "synced", "old": "earlier", "new": ""} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
}
