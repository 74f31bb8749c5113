package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

const (
	cacheLockTimeout       = 10 * time.Second
	cacheLockRetryInterval = 100 * time.Millisecond
)

func init() { registerCommand(newMountCommand) }

func newMountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mount MOUNT_POINT",
		Short: "Mount the file system, until SIGTERM or umount",
		Long:  "Mount the file system, until SIGTERM or umount. The certificate selects the site, the subtree and whether the mount is read-only.",
		Args:  cobra.ExactArgs(1),
	}
	console.AddConfigFlag(command)
	certificateName := console.AddRequiredFlag(command, "name", "`NAME` of the mount's certificate")
	cacheDirectory := command.Flags().String("cache-dir", "", "`DIRECTORY` for cached chunks and failed saves (default shotfs/NAME in /var/cache, or in the user's cache directory)")
	cacheSize := config.Size(fsclient.DefaultDiskCacheSize)
	command.Flags().Var(&cacheSize, "cache-size", "limit of the cached chunks")
	metricsAddress := command.Flags().String("metrics-address", "", "serve Prometheus metrics at `HOST:PORT`")
	fanoutPort := command.Flags().Uint16("fanout-port", 0, "`PORT` at which the site's other mounts read hot chunks from this one (default: any free port)")
	isFanoutDisabled := command.Flags().Bool("no-fanout", false, "read only from volumes and open no port: for a mount behind NAT or a slow link")
	allowsUninspectedWriters := command.Flags().Bool("allow-uninspected-writers", false,
		"let processes write whose /proc entries the mount cannot read; each of their closes saves, even of a partial file")
	command.MarkFlagsMutuallyExclusive("fanout-port", "no-fanout")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		endpoint, err := console.OpenEndpoint(command, *certificateName)
		if err != nil {
			return err
		}
		defer endpoint.Close()
		if *cacheDirectory == "" {
			*cacheDirectory, err = getDefaultCacheDirectory(endpoint.Identity().Name)
			if err != nil {
				return err
			}
		}
		if err := endpoint.PersistRevocations(*cacheDirectory); err != nil {
			return err
		}
		addReaderProcessors()
		if err := startDaemon(command.Context(), *metricsAddress); err != nil {
			return err
		}
		if err := tracing.StartExporter(command.Context(), string(config.RoleMount), endpoint.Identity().Name); err != nil {
			return err
		}
		// A repeated SIGTERM would end the process before it unmounts, and leave a stale mount point.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
		var fanout *fsclient.FanoutOptions
		if !*isFanoutDisabled && endpoint.Identity().Role == config.RoleMount {
			fanout = &fsclient.FanoutOptions{Port: int(*fanoutPort)}
		}
		return runMount(command.Context(), mount.Options{
			Endpoint: endpoint, MountPoint: arguments[0], CacheDirectory: *cacheDirectory, CacheSize: int64(cacheSize), Fanout: fanout,
			AllowUninspectedWriters: *allowsUninspectedWriters, RunCommand: runMountedCommand,
		})
	}
	return command
}

// runMount is mount.Run that waits up to cacheLockTimeout for the lock on the cache directory:
// umount returns before the previous mount's process has ended its lease and exited.
func runMount(ctx context.Context, options mount.Options) error {
	lockContext, cancel := context.WithTimeout(ctx, cacheLockTimeout)
	defer cancel()
	for attempt := 0; ; attempt++ {
		err := mount.Run(ctx, options)
		if !errors.Is(err, fsclient.ErrCacheInUse) || core.Sleep(lockContext, cacheLockRetryInterval) != nil {
			return err
		}
		if attempt == 0 {
			slog.Info("waiting for another client to release the cache directory", "directory", options.CacheDirectory)
		}
	}
}

func getDefaultCacheDirectory(certificateName string) (directory string, err error) {
	directory = "/var/cache"
	if os.Geteuid() != 0 {
		directory, err = os.UserCacheDir()
	}
	return filepath.Join(directory, "shotfs", certificateName), err
}
