package filesystem_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

const standardOutput = 1

// agent is a process of testdata/descriptor_agent.py. All its descriptors but standardOutput are close-on-exec.
type agent struct {
	t          *testing.T
	listener   *net.UnixListener
	connection net.Conn
	processID  int
	parent     *agent
}

func startAgent(t *testing.T) *agent {
	harness.RequirePrograms(t, "python3")
	socketDirectory, err := os.MkdirTemp("", "agent") // The path of t.TempDir can be too long for a socket.
	require.NoError(t, err)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(socketDirectory, "socket")})
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "python3", "-S", "testdata/descriptor_agent.py", listener.Addr().String())
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _, _ = command.Wait(), listener.Close(), os.Remove(socketDirectory) })
	return (&agent{t: t, listener: listener}).acceptConnection()
}

func (a *agent) acceptConnection() *agent {
	require.NoError(a.t, a.listener.SetDeadline(time.Now().Add(harness.WaitTimeout)))
	connection, err := a.listener.Accept()
	require.NoError(a.t, err)
	a.t.Cleanup(func() { _ = connection.Close() })
	a.connection = connection
	a.processID = a.readResult()
	return a
}

func (a *agent) sendRequest(request ...any) {
	_, err := fmt.Fprintln(a.connection, request...)
	require.NoError(a.t, err)
}

func (a *agent) readResult() (result int) {
	require.NoError(a.t, a.connection.SetDeadline(time.Now().Add(harness.WaitTimeout)))
	_, err := fmt.Fscanln(a.connection, &result)
	require.NoError(a.t, errors.Join(err, a.connection.SetDeadline(time.Time{})))
	return result
}

// tryCall returns the result of a system call, or its negated errno.
func (a *agent) tryCall(request ...any) int {
	a.sendRequest(request...)
	return a.readResult()
}

func (a *agent) makeCall(request ...any) int {
	a.t.Helper()
	result := a.tryCall(request...)
	require.GreaterOrEqual(a.t, result, 0, "%v: %v", request, syscall.Errno(-result))
	return result
}

func (a *agent) forkChild() *agent {
	a.makeCall("fork")
	return (&agent{t: a.t, listener: a.listener, parent: a}).acceptConnection()
}

func (a *agent) execProgram() {
	a.sendRequest("exec")
	a.acceptConnection()
}

// spawnChild starts a program with descriptor as its standard output.
func (a *agent) spawnChild(descriptor int) *agent {
	child := a.forkChild()
	child.makeCall("redirect", descriptor)
	child.execProgram()
	return child
}

// spawnRedirected does what a shell does for `program > path`.
func (a *agent) spawnRedirected(path string) *agent {
	child := a.forkChild()
	descriptor := child.makeCall("open", path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	child.makeCall("redirect", descriptor)
	child.makeCall("close", descriptor)
	child.execProgram()
	return child
}

func (a *agent) exitProcess() {
	a.sendRequest("exit")
	a.waitForExit()
}

// killAgents sends all signals before it waits.
func killAgents(agents ...*agent) {
	for _, a := range agents {
		require.NoError(a.t, syscall.Kill(a.processID, syscall.SIGKILL))
	}
	for _, a := range agents {
		a.waitForExit()
	}
}

func (a *agent) waitForExit() {
	harness.WaitUntil(a.t, func() error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.processID))
		if err == nil && !bytes.Contains(status, []byte("(zombie)")) {
			return fmt.Errorf("process %d has not exited", a.processID)
		}
		return nil
	})
}
