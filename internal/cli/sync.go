package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/mountcontrol"
)

func init() { registerCommand(newSyncCommand) }

func newSyncCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sync PATH",
		Short: "Wait until this site shows everything saved under PATH at any site",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			defer startProgress(command, "Syncing "+arguments[0]).stop()
			if err := mountcontrol.Sync(command.Context(), arguments[0]); err != nil {
				return err
			}
			_, err := os.Lstat(arguments[0])
			return err
		},
	}
}
