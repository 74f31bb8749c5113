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

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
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

// startProgram starts a program with its output appended to the log called logName. It is killed when ctx ends.
func (m *machine) startProgram(ctx context.Context, path, logName string, arguments ...string) (*exec.Cmd, error) {
	log, err := os.OpenFile(filepath.Join(m.outputDirectory, logName+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdout, command.Stderr = log, log
	// So deleting the data directory erases the whole cluster, and no program writes beside the plan.
	command.Env = append(os.Environ(), "SHOTFS_CONFIG="+m.getConfigPath(), config.StateDirectoryVariable+"="+filepath.Join(m.DataDirectory, "state"))
	if err := command.Start(); err != nil {
		return nil, err
	}
	return command, nil
}

func (m *machine) runShotfs(ctx context.Context, logName string, arguments ...string) error {
	command, err := m.startProgram(ctx, m.getPath("shotfs"), logName, arguments...)
	if err == nil {
		m.sampler.followProcess(command.Process.Pid, counterLoadCPU)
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
	d.command, err = d.machine.startProgram(context.WithoutCancel(ctx), d.machine.getProductPath(), d.name, d.arguments...)
	if err != nil {
		return err
	}
	d.machine.sampler.followProcess(d.command.Process.Pid, counterProductCPU)
	if d.mountPoint == "" {
		return nil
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

// waitForSite returns once a voter of the machine's site serves. A mount that starts earlier may exit.
func (m *machine) waitForSite(ctx context.Context) error {
	cluster, err := config.Load(m.getConfigPath())
	if err != nil {
		return err
	}
	source := &config.Source{}
	source.Set(cluster)
	endpoint, err := transport.NewEndpoint(source, cluster.Administrator)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return waitUntil(ctx, func() error {
		err := fmt.Errorf("site %s has no ready voter", m.site)
		for _, voter := range cluster.ListVoters(cluster.Sites[m.siteIndex].ID) {
			probe := monitor.ProbeNode(ctx, endpoint, voter)
			if probe.Meta.GetReady() {
				return nil
			}
			err = errors.Join(err, probe.Err)
		}
		return err
	})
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
