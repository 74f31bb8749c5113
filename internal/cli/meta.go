package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/meta"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

func init() { registerCommand(newMetaCommand) }

func newMetaCommand() *cobra.Command {
	var options meta.Options
	run := func(ctx context.Context, endpoint *transport.Endpoint) error {
		return meta.Run(ctx, endpoint, options)
	}
	command := newServerCommand(config.RoleMeta, "Run a meta node, which holds the namespace", run)
	command.Flags().BoolVar(&options.Restored, "restored", false, "the whole site was restored from a backup: recover from every other site before serving")
	command.Flags().BoolVar(&options.ForceRecovery, "force-recovery-may-lose-data", false, "restart the site's Raft group without enough voters; committed changes may be lost")
	return command
}
