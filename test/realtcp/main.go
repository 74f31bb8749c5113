// Command realtcp runs benchmarks on a dev cluster whose links delay packets instead of byte
// streams, so that TCP's windows, pacing and loss recovery act as they do between real sites:
//
//	sudo go run ./test/realtcp [FLAG...] TOPOLOGY_FILE SHOTFS_BINARY 'WORKLOAD FLAG...'...
//
// Each location is a private network namespace, and the machine's own network is left alone.
// The workloads of `shotfs bench` run in turn on one cluster under $TMPDIR. It needs
// /dev/net/tun, ip and nsenter. The dev cluster's partitions and link counters do not apply.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

// isolatedName is the program name of the copy of this process that has its own network namespace.
const isolatedName = "realtcp-isolated"

var (
	mountCount = flag.Int("mounts", 1, "mounts per site")
	queueDelay = flag.Duration("queue", 50*time.Millisecond, "longest wait in a link's queue; later packets are dropped")
	startDelay = flag.Duration("delay", 15*time.Second, "wait before the first workload, in which volumes prime their connections")
	lossRate   = flag.Float64("loss", 0, "fraction of packets that links drop at random")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := errors.New("usage: realtcp [FLAG...] TOPOLOGY_FILE SHOTFS_BINARY WORKLOAD [WORKLOAD...]")
	if os.Args[0] == isolatedName {
		err = runWorkloads(ctx, flag.Arg(0), flag.Arg(1), flag.Args()[2:])
	} else if flag.NArg() >= 3 {
		command := newCommand(ctx, "/proc/self/exe", os.Args[1:]...)
		command.Args[0], command.SysProcAttr = isolatedName, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		err = command.Run()
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "realtcp:", err)
		os.Exit(1)
	}
}

func newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

func runWorkloads(ctx context.Context, topologyPath, binary string, workloads []string) (err error) {
	options := devcluster.Options{MountCount: *mountCount}
	options.Topology, err = devcluster.LoadTopology(topologyPath)
	if err != nil {
		return err
	}
	binary, err = filepath.Abs(binary)
	if err != nil {
		return err
	}
	hosts, err := startNetwork(ctx, options.Topology)
	if err != nil {
		return err
	}
	options.Directory, err = os.MkdirTemp("", "shotfs-realtcp-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	options.Binary, options.Configure = filepath.Join(options.Directory, "launcher"), hosts.assignAddresses
	if err := hosts.writeLauncher(options.Binary, binary); err != nil {
		return err
	}
	cluster, err := devcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	err = core.Sleep(ctx, *startDelay)
	for _, workload := range workloads {
		err = errors.Join(err, newCommand(ctx, binary, append(strings.Fields("bench "+workload), "--dir", options.Directory)...).Run())
	}
	return errors.Join(err, cluster.Down(context.WithoutCancel(ctx)))
}

// assignAddresses moves each server to the host of its location, and removes the stream emulator.
func (hosts hostsByLocation) assignAddresses(cluster *config.Cluster) {
	moveAddress := func(address, location string) string {
		return net.JoinHostPort(hosts[location].address.String(), address[strings.LastIndex(address, ":")+1:])
	}
	cluster.Proxy, cluster.Bucket.Endpoint = nil, "https://"+moveAddress(cluster.Bucket.Endpoint, config.BucketName)
	for _, site := range cluster.Sites {
		for index := range site.Nodes {
			node := &site.Nodes[index]
			node.Address, node.MetricsAddress = moveAddress(node.Address, site.Name), moveAddress(node.MetricsAddress, site.Name)
		}
	}
}

// writeLauncher writes a script that runs binary in the namespace of the location that its arguments name.
func (hosts hostsByLocation) writeLauncher(path, binary string) error {
	lines := []string{"#!/bin/sh", `case "$*" in`}
	for location, h := range hosts {
		lines = append(lines, fmt.Sprintf(`*" %[1]s-meta-"* | *" %[1]s-replica-"* | *" %[1]s-volume-"* | *" %[1]s-mount-"* | *" %[1]s") `+
			`exec nsenter --net=%[2]s "$0.target" "$@";;`, location, h.namespacePath))
	}
	lines = append(lines, "esac", `exec "$0.target" "$@"`)
	return errors.Join(os.Symlink(binary, path+".target"), os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o700))
}
