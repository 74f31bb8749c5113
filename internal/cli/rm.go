package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newRmCommand) }

func newRmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm PATH",
		Short: "Remove a file or tree inside a mount, in parallel; restore brings it back",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runTreeJob(command, "Removed", func(onProgress func(*pb.JobProgress)) error {
				return mountcontrol.RemoveTree(command.Context(), arguments[0], onProgress)
			})
		},
	}
	console.AddJSONFlag(command)
	return command
}
