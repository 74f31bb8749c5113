package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/proxy"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const (
	// sharedDirectory is the directory of each site that shows the replicated tree.
	sharedDirectory = "shared"
	portsPerSite    = 8
	startTimeout    = time.Minute
)

// testbed gives each site a directory and ports, and connects sites through the link emulator.
type testbed struct {
	sites                         []string
	directory, host, proxyAddress string
	processes                     []*exec.Cmd
}

func newTestbed(ctx context.Context, topology devcluster.Topology) (*testbed, error) {
	bed := &testbed{sites: topology.Sites, host: transport.ChooseLoopbackHost()}
	cluster := &config.Cluster{Bandwidth: cmp.Or(topology.Bandwidth, config.DefaultBandwidth), Links: topology.ListLinks()}
	for index, name := range bed.sites {
		site := config.Site{ID: core.SiteID(index + 1), Name: name}
		for service := range portsPerSite {
			site.Nodes = append(site.Nodes, config.Node{Name: name, Address: bed.getAddress(name, service)})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	listener, err := net.Listen("tcp", bed.host+":0")
	if err != nil {
		return nil, err
	}
	bed.proxyAddress = listener.Addr().String()
	go func() { _ = emulator.New(config.NewStaticSource(cluster)).Serve(ctx, listener) }()

	bed.directory, err = os.MkdirTemp("", "shotfs-peers-")
	if err != nil {
		return nil, err
	}
	for _, site := range bed.sites {
		err = errors.Join(err, os.MkdirAll(bed.getPath(site, sharedDirectory), 0o755))
	}
	return bed, err
}

func (b *testbed) getPath(site, name string) string { return filepath.Join(b.directory, site, name) }

// getPort returns a site's port for service, a number below portsPerSite.
func (b *testbed) getPort(site string, service int) string {
	return strconv.Itoa(transport.FirstLoopbackPort + slices.Index(b.sites, site)*portsPerSite + service)
}

func (b *testbed) getAddress(site string, service int) string {
	return net.JoinHostPort(b.host, b.getPort(site, service))
}

// forwardPort returns a new port through which site from reaches a service of site to.
func (b *testbed) forwardPort(from, to string, service int) (port string, err error) {
	dialer, err := proxy.SOCKS5("tcp", b.proxyAddress, &proxy.Auth{User: from, Password: from}, nil)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", b.host+":0")
	if err != nil {
		return "", err
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client, dialer, b.getAddress(to, service))
		}
	}()
	_, port, err = net.SplitHostPort(listener.Addr().String())
	return port, err
}

func relayConnection(client net.Conn, dialer proxy.Dialer, address string) {
	defer client.Close()
	server, err := dialer.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}

// startProcess runs a program of site until ctx ends.
func (b *testbed) startProcess(ctx context.Context, site, program string, arguments ...string) error {
	logFile, err := os.Create(b.getPath(site, fmt.Sprintf("process-%d.log", len(b.processes))))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stdout, command.Stderr = b.getPath(site, ""), logFile, logFile
	b.processes = append(b.processes, command)
	return command.Start()
}

// removeAfterExit waits for the processes, whose context must have ended, and removes their files.
func (b *testbed) removeAfterExit() error {
	for _, process := range b.processes {
		_ = process.Wait() // It reports the kill.
	}
	for _, site := range b.sites {
		_ = exec.Command("fusermount3", "-u", "-z", b.getPath(site, sharedDirectory)).Run() // It fails for a plain directory.
	}
	return os.RemoveAll(b.directory)
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !condition() {
		if err := core.Sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("wait for %s: %w", description, err)
		}
	}
	return nil
}
