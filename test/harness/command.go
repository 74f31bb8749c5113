package harness

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// buildBinary builds into the module's bin directory, so that test packages share
// one binary and the go command links it only when the source has changed.
// SHOTFS_TEST_BINARY names a binary to use instead, on a machine that cannot build one.
var buildBinary = sync.OnceValues(func() (string, error) {
	if binary := os.Getenv("SHOTFS_TEST_BINARY"); binary != "" {
		return binary, nil
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	outputDirectory := filepath.Join(filepath.Dir(string(modulePath)), "bin", "test")
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	unlock, err := core.LockPath(outputDirectory)
	if err != nil {
		return "", err
	}
	defer unlock()
	binary := filepath.Join(outputDirectory, "shotfs")
	if output, err := exec.Command("go", "build", "-tags", "failpoints", "-buildvcs=false", "-o", binary, "github.com/tallowmere/shotfs/cmd/shotfs").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
})

// BuildBinary returns the path of a shotfs binary built from the current source.
// Go's test cache does not track that source: run these tests with -count=1.
func BuildBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildBinary()
	require.NoError(t, err)
	return binary
}

// RequirePrograms skips the test unless every program is installed. With
// SHOTFS_TEST_NO_SKIP set, as in CI, it fails the test instead.
func RequirePrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		skipIfMissing(t, err)
	}
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs command to its end. A nonzero exit code does not fail the test.
func RunCommand(t testing.TB, command *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); !exited {
		require.NoError(t, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RunProgram runs a program, requires exit code 0 and returns its standard output.
func RunProgram(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, exec.CommandContext(t.Context(), name, arguments...))
}

func requireSuccess(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	result := RunCommand(t, command)
	require.Zero(t, result.ExitCode, "exit code of %q\n%s%s", command.Args, result.Stdout, result.Stderr)
	return result.Stdout
}

// NewCommand returns a shotfs command with SHOTFS_CONFIG set to the cluster's configuration.
func (c *Cluster) NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), c.Binary(), arguments...)
	command.Env = append(os.Environ(), "SHOTFS_CONFIG="+c.ConfigPath())
	return command
}

// Run runs a shotfs command, requires exit code 0 and returns its standard output.
func (c *Cluster) Run(t testing.TB, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, c.NewCommand(t, arguments...))
}

// RunJSON is Run with --json. It decodes the output into report.
func (c *Cluster) RunJSON(t testing.TB, report any, arguments ...string) {
	t.Helper()
	output := c.Run(t, append(arguments, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(output), report), "output of %q: %s", arguments, output)
}
