package cli

import (
	"context"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

// newServerCommand returns the command that runs a node of the given role until SIGTERM.
func newServerCommand(role config.Role, description string, run func(context.Context, *transport.Endpoint) error) *cobra.Command {
	command := &cobra.Command{Use: string(role), Short: description, Args: cobra.NoArgs}
	console.AddConfigFlag(command)
	name := console.AddRequiredFlag(command, "name", "the node's `NAME` in the configuration")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		endpoint, err := console.OpenEndpoint(command, *name)
		if err != nil {
			return err
		}
		defer endpoint.Close()
		node, err := endpoint.GetNode()
		if err != nil {
			return err
		}
		if node.Role != role {
			return core.Errorf(core.KindInvalid, "node %s has role %s, not %s", node.Name, node.Role, role)
		}
		if err := persistNodeRevocations(endpoint, node); err != nil {
			return err
		}
		if err := startDaemon(ctx, node.MetricsAddress); err != nil {
			return err
		}
		if err := tracing.StartExporter(ctx, string(role), node.Name); err != nil {
			return err
		}
		slog.Info("starting", "node", node.Name, "address", node.Address, "version", command.Root().Version)
		if err := run(ctx, endpoint); err != nil && (ctx.Err() == nil || core.GetKind(err) != core.KindCanceled) {
			return err
		}
		slog.Info("stopped", "node", node.Name)
		return nil
	}
	return command
}

// persistNodeRevocations also creates the state directory. The service unit of an earlier release may not permit that.
func persistNodeRevocations(endpoint *transport.Endpoint, node config.Node) error {
	stateDirectory := endpoint.Config().GetStateDirectory(node.Name)
	if err := os.MkdirAll(stateDirectory, 0o700); err != nil {
		slog.Warn("the node has no state directory, and cannot notice an unmounted data disk: set "+config.StateDirectoryVariable, "error", err)
	} else if err := endpoint.PersistRevocations(stateDirectory); err != nil {
		return err
	}
	return endpoint.PersistRevocations(node.DataDirectory)
}
