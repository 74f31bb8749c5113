package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/restore"
)

func init() { registerCommand(newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	var versionNumber uint64
	var maxAge config.Duration
	command := newPathCommand("restore PATH", "Bring back a file's previous version, or a deleted file or tree", func(command *cobra.Command, client siteClient, path string) error {
		return client.runWithLease(command.Context(), func(lease *metaclient.Lease) error {
			progress := startProgress(command, "Restoring")
			describeCount := func(count int64) string { return english.Plural(int(count), "entry", "") }
			restoredCount, err := restore.Run(command.Context(), client.meta, lease, restore.Request{
				Path: path, VersionNumber: versionNumber, MaxAge: time.Duration(maxAge),
				OnProgress: func(count int64) { progress.setCompleted(0, 0, describeCount(count)) },
			})
			progress.stop()
			if err != nil {
				return err
			}
			return printReport(command, map[string]int64{"restored": restoredCount}, func(output io.Writer) {
				fmt.Fprintln(output, "restored", describeCount(restoredCount))
			})
		})
	})
	command.Flags().Uint64Var(&versionNumber, "version", 0, "the version `NUMBER` of a file (default: the previous content)")
	command.Flags().Var(&maxAge, "since", "in a tree, only what was deleted within this `DURATION` (default: all that is retained)")
	return command
}
