package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
)

const (
	// startTimeout bounds each phase of starting: listening, readiness and mounting.
	startTimeout = 90 * time.Second
	// maxConcurrentOperations is how many processes start or stop at once.
	maxConcurrentOperations = 64
)

// Start starts the stopped processes of target. It returns once servers listen
// and mounts are mounted; WaitUntilReady also waits until nodes have caught up.
func (c *Cluster) Start(ctx context.Context, target string) error {
	return c.StartWithMetaFlags(ctx, target)
}

// StartWithMetaFlags is Start with additional flags, such as "--restored", for the meta nodes.
func (c *Cluster) StartWithMetaFlags(ctx context.Context, target string, flags ...string) error {
	processes, err := c.FindProcesses(target)
	if err != nil {
		return err
	}
	for index, process := range processes {
		if process.Role == config.RoleMeta {
			processes[index].arguments = append(processes[index].arguments, flags...)
		}
	}
	return c.startProcesses(ctx, processes)
}

// Stop ends the processes of target with SIGTERM and unmounts its mounts.
func (c *Cluster) Stop(ctx context.Context, target string) error {
	processes, err := c.FindProcesses(target)
	if err != nil {
		return err
	}
	return c.stopProcesses(ctx, processes)
}

// Kill sends SIGKILL to the processes of target and waits for their exit. A
// killed mount stays mounted, and fails with ENOTCONN, until Start or Stop.
func (c *Cluster) Kill(ctx context.Context, target string) error {
	return c.signalTarget(ctx, target, syscall.SIGKILL, StateStopped)
}

// Pause suspends the processes of target with SIGSTOP. Their connections stay open.
func (c *Cluster) Pause(ctx context.Context, target string) error {
	return c.signalTarget(ctx, target, syscall.SIGSTOP, StatePaused)
}

// Resume lets the paused and the slow processes of target run.
func (c *Cluster) Resume(ctx context.Context, target string) error {
	return c.signalTarget(ctx, target, syscall.SIGCONT, StateRunning)
}

func (c *Cluster) signalTarget(ctx context.Context, target string, signal syscall.Signal, expected State) error {
	return c.applyToTarget(target, func(process Process) error {
		return errors.Join(process.stopThrottler(), process.changeState(ctx, signal, expected, signalTimeout))
	})
}

func (c *Cluster) applyToTarget(target string, operation func(Process) error) error {
	processes, err := c.FindProcesses(target)
	if err != nil {
		return err
	}
	return applyConcurrently(processes, operation)
}

// applyConcurrently applies operation to every process and returns the first error.
func applyConcurrently(processes []Process, operation func(Process) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentOperations)
	for _, process := range processes {
		group.Go(func() error { return operation(process) })
	}
	return group.Wait()
}

// startProcesses starts services, then nodes, then their clients, so that none finds its dependency absent.
func (c *Cluster) startProcesses(ctx context.Context, processes []Process) error {
	startProcess := func(process Process) error {
		if err := c.spawnProcess(process); err != nil {
			return fmt.Errorf("start %s: %w", process.Name, err)
		}
		return waitUntil(ctx, startTimeout, process.checkStarted)
	}
	for _, isInPhase := range []func(Process) bool{Process.isService, Process.isNode} {
		if err := applyConcurrently(filterProcesses(processes, isInPhase), startProcess); err != nil {
			return err
		}
	}
	mounts, err := c.waitForMountableSites(ctx, filterProcesses(processes, Process.isMount))
	if err != nil {
		return err
	}
	return applyConcurrently(append(mounts, filterProcesses(processes, Process.isMonitor)...), startProcess)
}

func (p Process) checkStarted() error {
	if err := p.checkAlive(); err != nil {
		return err
	}
	if p.isMount() {
		if mounted, err := mountpoint.IsMounted(p.MountPoint); !mounted {
			return errors.Join(err, fmt.Errorf("%s is not mounted", p.MountPoint))
		}
		return nil
	}
	connection, err := net.DialTimeout("tcp", p.Address, time.Second)
	if err != nil {
		return fmt.Errorf("%s does not listen: %w", p.Name, err)
	}
	return connection.Close()
}

// stopProcesses uses the reverse order of startProcesses, so that mounts can finish their saves.
func (c *Cluster) stopProcesses(ctx context.Context, processes []Process) error {
	var err error
	for _, isInPhase := range []func(Process) bool{Process.isMonitor, Process.isMount, Process.isNode, Process.isService} {
		err = errors.Join(err, applyConcurrently(filterProcesses(processes, isInPhase), func(process Process) error { return process.terminate(ctx) }))
	}
	return err
}
