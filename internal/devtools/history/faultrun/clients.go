package faultrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
)

const clientPollInterval = 50 * time.Millisecond

// client is a `shotfs bench faults record` process. In this process it would pass its
// descriptors to every child, whose exec would then wait for a paused mount.
type client struct {
	mountName string
	options   workload.Options
	stop      func() error
}

// clientList has the clients in the order of their indexes.
type clientList struct {
	mutex   sync.Mutex
	clients []client
}

func (l *clientList) listClients() []client {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.clients)
}

func (l *clientList) addClient(added client) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clients = append(l.clients, added)
}

// getIndex returns the index of a mount's client, or -1.
func (l *clientList) getIndex(mountName string) int {
	return slices.IndexFunc(l.listClients(), func(c client) bool { return c.mountName == mountName })
}

// stopClients stops the clients of sites and waits until their histories are complete.
func (l *clientList) stopClients(sites ...string) error {
	var group errgroup.Group
	for _, c := range l.listClients() {
		if slices.Contains(sites, c.options.Site) {
			group.Go(c.stop)
		}
	}
	return group.Wait()
}

// startClients starts a client on each mount that has none, and waits until they are ready.
func (r *run) startClients(ctx context.Context) error {
	for index, mount := range r.listProcesses(func(process devcluster.Process) bool { return process.Role == config.RoleMount }) {
		if r.clients.getIndex(mount.Name) < 0 {
			if err := r.startClient(ctx, index, mount); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, c := range r.clients.listClients() {
		for _, err := os.Stat(c.options.GetHistoryPath()); err != nil; _, err = os.Stat(c.options.GetHistoryPath()) {
			if err := core.Sleep(ctx, clientPollInterval); err != nil {
				return fmt.Errorf("start the client of %s: %w", c.mountName, err)
			}
		}
	}
	return nil
}

func (r *run) newClientOptions(index int, mount devcluster.Process) workload.Options {
	return workload.Options{
		Site: mount.Site, Directory: mount.MountPoint, Index: index, StartTime: r.startTime, OutputDirectory: r.getHistoryDirectory(),
		OldFrameCount: r.options.OldFrameCount,
	}
}

func (r *run) startClient(ctx context.Context, index int, mount devcluster.Process) error {
	options := r.newClientOptions(index, mount)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	command := exec.CommandContext(ctx, r.options.Cluster.Binary, "bench", "faults", "record", options.Directory, "--site", options.Site,
		"--worker", strconv.Itoa(index), "--workers", strconv.Itoa(len(r.options.Cluster.Topology.Sites)*r.cluster.MountCount()),
		"--start", strconv.FormatInt(r.startTime.Unix(), 10), "--load", fmt.Sprint(r.options.Load), "--output", options.OutputDirectory,
		"--quota="+strconv.FormatBool(r.options.HasQuota), "--snapshots="+strconv.FormatBool(r.options.HasSnapshots), "--old-frames", strconv.Itoa(options.OldFrameCount),
		"--turnover-rate", strconv.Itoa(r.turnover.Rate), "--turnover-slots", strconv.Itoa(r.turnover.SlotCount), "--striped-share", fmt.Sprint(r.turnover.StripedShare))
	command.Stderr, command.WaitDelay = os.Stderr, 10*history.OperationTimeout // A soak leaves tens of thousands of failed saves to settle.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		cancel()
		return err
	}
	r.clients.addClient(client{mount.Name, options, sync.OnceValue(func() error {
		cancel()
		if err := command.Wait(); !errors.Is(err, context.Canceled) {
			return fmt.Errorf("the client of %s ended with %v", mount.Name, command.ProcessState)
		}
		return nil
	})})
	return nil
}
