package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
)

const (
	pollInterval = 10 * time.Millisecond
	// terminateTimeout is how long a process may take to exit after SIGTERM, before it gets SIGKILL.
	terminateTimeout = 10 * time.Second
	// signalTimeout bounds the effect of a signal that a process cannot catch.
	signalTimeout  = 30 * time.Second
	maxLogTailSize = 64 << 10
)

// readState compares the start time in the PID file with the kernel's, so that a
// reused process ID is never taken for this process.
func (p Process) readState() (pid int, state State) {
	var startTime uint64
	content, _ := os.ReadFile(p.pidPath)
	if _, err := fmt.Sscan(string(content), &pid, &startTime); err != nil {
		return 0, StateStopped
	}
	stat, err := readProcessStat(pid)
	switch {
	// A zombie's files stay open until its last thread has exited. It has the state X while its parent reaps it.
	case err != nil, stat.Starttime != startTime, stat.State == "X", stat.State == "Z" && stat.NumThreads <= 1:
		return 0, StateStopped
	case stat.State == "T":
		return pid, StatePaused
	}
	return pid, StateRunning
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// spawnProcess starts process unless it is running or paused.
func (c *Cluster) spawnProcess(process Process) error {
	for _, directory := range []string{process.DataDirectory, filepath.Dir(process.LogPath), filepath.Dir(process.pidPath)} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	logFile, err := os.OpenFile(process.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	unlock, err := core.LockPath(process.LogPath) // Concurrent callers start one process.
	if err != nil {
		return err
	}
	defer unlock()
	if _, state := process.readState(); state != StateStopped {
		return nil
	}
	if process.isMount() {
		if err := errors.Join(mountpoint.Detach(process.MountPoint), os.MkdirAll(process.MountPoint, 0o755)); err != nil {
			return err
		}
	}
	binary := c.binary
	if process.isNode() || process.isMount() {
		binary = c.productBinary
	}
	command := exec.Command(binary, process.arguments...)
	command.Dir, command.Stdout, command.Stderr = "/", logFile, logFile
	// Either way the terminal's Ctrl-C reaches only the caller, which stops the processes in order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if c.detached {
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	started := make(chan error)
	go runCommand(command, process.pidPath, started)
	return <-started
}

// runCommand starts command, writes its PID file, reports on started, and reaps the process.
func runCommand(command *exec.Cmd, pidPath string, started chan<- error) {
	// The kernel sends Pdeathsig when the parent thread exits, so that thread must outlive the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		started <- err
		return
	}
	stat, err := readProcessStat(command.Process.Pid)
	if err == nil {
		err = os.WriteFile(pidPath, fmt.Appendln(nil, stat.PID, stat.Starttime), 0o600)
	}
	if err != nil {
		err = errors.Join(err, command.Process.Kill())
	}
	started <- err
	_ = command.Wait()
}

func (p Process) sendSignal(signal syscall.Signal) error {
	if pid, state := p.readState(); state != StateStopped {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signal %s (process %d): %w", p.Name, pid, err)
		}
	}
	return nil
}

// changeState sends signal and waits until the process is in the expected state or has exited.
func (p Process) changeState(ctx context.Context, signal syscall.Signal, expected State, timeout time.Duration) error {
	if err := p.sendSignal(signal); err != nil {
		return err
	}
	return waitUntil(ctx, timeout, func() error {
		if _, state := p.readState(); state != expected && state != StateStopped {
			return fmt.Errorf("%s is %s, expected %s", p.Name, state, expected)
		}
		return nil
	})
}

// waitForPendingKill waits for the exit of a process that has been sent SIGKILL but still appears to run.
func (p Process) waitForPendingKill(ctx context.Context) error {
	var pendingSignals uint64
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
	_, mask, _ := strings.Cut(string(status), "ShdPnd:")
	if _, err := fmt.Sscanf(mask, "%x", &pendingSignals); err != nil || pendingSignals&(1<<(syscall.SIGKILL-1)) == 0 {
		return nil
	}
	return p.changeState(ctx, syscall.SIGKILL, StateStopped, signalTimeout)
}

// terminate stops the process, gracefully if it can, and leaves no mount behind.
func (p Process) terminate(ctx context.Context) error {
	err := errors.Join(p.stopThrottler(), p.sendSignal(syscall.SIGCONT), p.changeState(ctx, syscall.SIGTERM, StateStopped, terminateTimeout))
	if err != nil {
		err = p.changeState(ctx, syscall.SIGKILL, StateStopped, signalTimeout)
	}
	if p.isMount() {
		err = errors.Join(err, mountpoint.Detach(p.MountPoint))
	}
	return err
}

// ReadLogTail returns the last lines of the process's output, or "" if there is none.
func (p Process) ReadLogTail(lineCount int) string {
	file, err := os.Open(p.LogPath)
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-maxLogTailSize, io.SeekEnd) // On a shorter file it fails, and the offset stays zero.
	content, _ := io.ReadAll(file)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

var errExited = errors.New("exited")

// checkAlive returns an error that wraps errExited and quotes the log if the process is not running.
func (p Process) checkAlive() error {
	const quotedLineCount = 10
	if _, state := p.readState(); state == StateStopped {
		return fmt.Errorf("%s %w; %s ends with:\n%s", p.Name, errExited, p.LogPath, p.ReadLogTail(quotedLineCount))
	}
	return nil
}

// waitUntil polls check until it returns nil or errExited. After timeout it returns check's last error.
func waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for interval := pollInterval; ; interval = min(2*interval, 10*pollInterval) {
		err := check()
		if err == nil || errors.Is(err, errExited) {
			return err
		}
		if time.Now().After(deadline) {
			return core.Errorf(core.KindTimeout, "timeout after %v: %w", timeout, err)
		}
		if sleepErr := core.Sleep(ctx, interval); sleepErr != nil {
			return core.Errorf(core.GetKind(sleepErr), "%w: %w", sleepErr, err)
		}
	}
}
