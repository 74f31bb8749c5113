package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/harness"
)

const frameSize = 200 << 10

func generateFrame() []byte { return coretest.GenerateData(frameSize) }

func runShotfs(t *testing.T, arguments ...string) string {
	t.Helper()
	return harness.RunProgram(t, harness.BuildBinary(t), arguments...)
}

// startDaemon runs a shotfs command until the test ends, and expects a clean exit on SIGTERM.
func startDaemon(t *testing.T, environment []string, arguments ...string) {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(harness.BuildBinary(t), arguments...)
	command.Env, command.Stderr = append(os.Environ(), environment...), &output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())
		if !assert.NoError(t, err) || t.Failed() {
			t.Logf("log of %q:\n%s", arguments, &output)
		}
	})
}

func connectClient(t *testing.T, options client.Options) *client.Client {
	t.Helper()
	connected, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func waitForGlob(t *testing.T, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if matches, _ := filepath.Glob(pattern); len(matches) == 0 {
			return fmt.Errorf("no file matches %s", pattern)
		}
		return nil
	})
}

func waitUntilHealthy(t *testing.T, configPath string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if result := harness.RunCommand(t, exec.Command(harness.BuildBinary(t), "status", "--check", "--config", configPath)); result.ExitCode != 0 {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
}

// waitForText polls readText until one result contains every expected string.
func waitForText(t *testing.T, readText func() string, expected ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		text := readText()
		for _, substring := range expected {
			if !strings.Contains(text, substring) {
				return fmt.Errorf("%q is not in:\n%s", substring, text)
			}
		}
		return nil
	})
}

func waitForFileText(t *testing.T, path string, expected ...string) {
	t.Helper()
	waitForText(t, func() string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}, expected...)
}
