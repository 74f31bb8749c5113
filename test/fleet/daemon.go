package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
)

const (
	pollInterval = 250 * time.Millisecond
	waitTimeout  = 2 * time.Minute
)

// daemon is a server or a mount of this machine.
type daemon struct {
	machine       *machine
	name          string
	arguments     []string
	dataDirectory string
	mountPoint    string // Empty for a server.

	mutex   sync.Mutex // Held during a fault.
	command *exec.Cmd  // Nil while stopped.
}

// startShotfs starts the program with its output appended to the log called logName. It is killed when ctx ends.
func (m *machine) startShotfs(ctx context.Context, logName string, arguments ...string) (*exec.Cmd, error) {
	log, err := os.OpenFile(filepath.Join(m.outputDirectory, logName+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, m.getPath("shotfs"), arguments...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), "SHOTFS_CONFIG="+m.getConfigPath())
	if err := command.Start(); err != nil {
		return nil, err
	}
	return command, nil
}

func (m *machine) runShotfs(ctx context.Context, logName string, arguments ...string) error {
	command, err := m.startShotfs(ctx, logName, arguments...)
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("%w: see %s.log", err, logName)
	}
	return nil
}

// start returns once a mount is mounted.
func (d *daemon) start(ctx context.Context) (err error) {
	if d.mountPoint != "" {
		if err := os.MkdirAll(d.mountPoint, 0o755); err != nil {
			return err
		}
	}
	d.command, err = d.machine.startShotfs(context.WithoutCancel(ctx), d.name, d.arguments...)
	if err != nil || d.mountPoint == "" {
		return err
	}
	return waitUntil(ctx, func() error {
		if isMounted, err := mountpoint.IsMounted(d.mountPoint); !isMounted {
			return errors.Join(fmt.Errorf("%s is not mounted", d.mountPoint), err)
		}
		return nil
	})
}

// kill fails if the process had exited by itself.
func (d *daemon) kill() (err error) {
	if d.command == nil {
		return nil
	}
	_ = d.command.Process.Kill() // The exit status tells whether it took effect.
	_ = d.command.Wait()
	if d.command.ProcessState.Exited() {
		err = fmt.Errorf("%s had ended with %v", d.name, d.command.ProcessState)
	}
	d.command = nil
	if d.mountPoint != "" {
		err = errors.Join(err, mountpoint.Detach(d.mountPoint))
	}
	return err
}

// waitUntil polls check until it returns nil, for at most waitTimeout.
func waitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		if err := check(); err == nil || core.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return core.Sleep(ctx, time.Until(deadline))
}
