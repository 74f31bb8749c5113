package devcluster

import (
	"context"
	"net"
	"strings"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/bucket"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

// RunService runs "emulator", "bucket" or a throttler in the calling process until ctx ends.
// It implements `shotfs dev serve`, which Start and Slow execute.
func (c *Cluster) RunService(ctx context.Context, name string) error {
	switch {
	case name == emulatorName:
		return c.runEmulator(ctx)
	case strings.HasPrefix(name, throttlerPrefix):
		return c.applyToTarget(strings.TrimPrefix(name, throttlerPrefix), func(process Process) error { return process.runThrottler(ctx) })
	case name == config.BucketName && c.Config().Bucket != nil:
		return bucket.Run(ctx, c.Config(), c.getPath("data", name))
	}
	return core.Errorf(core.KindInvalid, "unknown service %q", name)
}

func (c *Cluster) runEmulator(ctx context.Context) error {
	source, err := config.Watch(ctx, c.ConfigPath())
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.formatAddress(proxyPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	server := emulator.New(source)
	mux := monitor.NewMetricsHandler()
	mux.Handle("/{$}", server)
	if err := monitor.StartHTTPServer(ctx, c.formatAddress(controlPort), mux); err != nil {
		return err
	}
	return server.Serve(ctx, listener)
}
