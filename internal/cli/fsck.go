package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newFsckCommand) }

func newFsckCommand() *cobra.Command {
	return makePathOptional(newPathCommand("fsck [PATH]", "Verify the checksums of every instance, and schedule repairs", runFsck))
}

func runFsck(command *cobra.Command, client siteClient, path string) error {
	inode, err := client.resolveInode(command.Context(), path)
	if err != nil {
		return err
	}
	return reportTreeOperation(command, func(onProgress func(*pb.TreeProgress)) (*pb.TreeProgress, error) {
		return client.placement.CheckTree(command.Context(), inode, onProgress)
	})
}
