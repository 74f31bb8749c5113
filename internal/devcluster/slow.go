package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// A slow process has the file run/NAME.slow, with its process ID and its fraction. Its throttler holds
// an exclusive lock on that file, and ends when the file is removed. So whoever removes the file and
// then acquires the lock knows that the process runs, and that no further SIGSTOP will follow.

const (
	// slowRunDuration is how long a slow process runs between two pauses.
	slowRunDuration = 20 * time.Millisecond
	minSlowFraction = 0.001
	// throttlerPrefix precedes the name of a process in the name of the service that throttles it.
	throttlerPrefix = "slow:"
)

// Slow lets each process of target run for only fraction of the time, in intervals of 20 ms, until
// Resume, Pause, Kill or Stop. In a Detached cluster that outlives the caller. Stopped processes are skipped.
func (c *Cluster) Slow(ctx context.Context, target string, fraction float64) error {
	if isInRange := fraction >= minSlowFraction && fraction < 1; !isInRange {
		return core.Errorf(core.KindInvalid, "the fraction is %v, expected at least %v and less than 1", fraction, minSlowFraction)
	}
	return c.applyToTarget(target, func(process Process) error {
		if err := process.stopThrottler(); err != nil || process.State == StateStopped {
			return err
		}
		return c.startThrottler(context.WithoutCancel(ctx), process, fraction)
	})
}

func (p Process) getSlowPath() string { return strings.TrimSuffix(p.pidPath, ".pid") + ".slow" }

// readSlowFraction returns zero unless the process with the ID p.PID is slow.
func (p Process) readSlowFraction() (fraction float64) {
	var pid int
	content, _ := os.ReadFile(p.getSlowPath())
	if _, err := fmt.Sscan(string(content), &pid, &fraction); err != nil || pid != p.PID {
		return 0
	}
	return fraction
}

func (c *Cluster) startThrottler(ctx context.Context, process Process, fraction float64) error {
	file, err := os.OpenFile(process.getSlowPath(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, process.PID, fraction)
	err = errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	if err == nil && !c.detached {
		go func() {
			defer file.Close()
			_ = process.runThrottler(ctx) // It fails only if the process has exited.
		}()
		return nil
	}
	defer file.Close()
	command := exec.Command(c.binary, "dev", "serve", "--dir", c.directory, throttlerPrefix+process.Name)
	command.Dir, command.ExtraFiles, command.SysProcAttr = "/", []*os.File{file}, &syscall.SysProcAttr{Setsid: true} // It inherits the lock.
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return errors.Join(err, os.Remove(process.getSlowPath()))
	}
	go func() { _ = command.Wait() }()
	return nil
}

// runThrottler returns when the slow file is removed, the process exits or ctx ends. The caller holds the file's lock.
func (p Process) runThrottler(ctx context.Context) error {
	defer os.Remove(p.getSlowPath())
	fraction := p.readSlowFraction()
	if fraction == 0 {
		return nil
	}
	process, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for core.Sleep(ctx, slowRunDuration) == nil && p.readSlowFraction() != 0 {
			continue
		}
	}()
	return ThrottleProcess(ctx, process, fraction)
}

// ThrottleProcess alternates SIGSTOP and SIGCONT, so that process runs for fraction of the time.
// It returns nil once ctx has ended, and leaves the process running.
func ThrottleProcess(ctx context.Context, process *os.Process, fraction float64) error {
	pauseDuration := time.Duration(float64(slowRunDuration) * (1/fraction - 1))
	for ctx.Err() == nil {
		if err := process.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		_ = core.Sleep(ctx, pauseDuration) // The loop's condition tests ctx.
		if err := process.Signal(syscall.SIGCONT); err != nil {
			return err
		}
		_ = core.Sleep(ctx, slowRunDuration)
	}
	return nil
}

// stopThrottler returns once the process has no throttler.
func (p Process) stopThrottler() error {
	file, err := os.Open(p.getSlowPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(p.getSlowPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
}
