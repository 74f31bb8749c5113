package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// newServerCommand returns the command that runs a node of the given role until SIGTERM.
func newServerCommand(role config.Role, description string, run func(context.Context, *transport.Endpoint) error) *cobra.Command {
	command := &cobra.Command{Use: string(role), Short: description, Args: cobra.NoArgs}
	addConfigFlag(command)
	name := addRequiredFlag(command, "name", "the node's `NAME` in the configuration")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		endpoint, err := openEndpoint(command, *name)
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
		if err := endpoint.PersistRevocations(node.DataDirectory); err != nil {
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
