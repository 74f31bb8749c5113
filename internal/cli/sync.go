package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { registerCommand(newSyncCommand) }

func newSyncCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sync PATH",
		Short: "Wait until this site shows everything saved under PATH at any site",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := syncPath(command.Context(), command, arguments[0]); err != nil {
				return err
			}
			_, err := os.Lstat(arguments[0])
			return err
		},
	}
}

func syncPath(ctx context.Context, command *cobra.Command, path string) error {
	progress := console.StartProgress(command, "Syncing "+path)
	unreachableSite, err := mountcontrol.SyncTree(ctx, path)
	progress.Stop()
	reportUnreachableSite(command, unreachableSite)
	return err
}

// reportUnreachableSite takes the result of mountcontrol.SyncTree.
func reportUnreachableSite(command *cobra.Command, site string) {
	if site != "" {
		fmt.Fprintf(command.ErrOrStderr(), "shotfs: site %s is unreachable. It owns only ancestors of the path, and its durable renames are included.\n", site)
	}
}
