package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { registerCommand(newMountWatchdogCommand) }

func newMountWatchdogCommand() *cobra.Command {
	command := &cobra.Command{Use: mount.WatchdogCommand, Hidden: true, Args: cobra.NoArgs}
	process := command.Flags().Uint32("pid", 0, "`ID` of the mount's process")
	device := command.Flags().Uint64("device", 0, "device `NUMBER` of the mount")
	mountPoint := console.AddRequiredFlag(command, "mount-point", "`PATH` of the mount")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return mount.RunWatchdog(command.InOrStdin(), *process, *device, *mountPoint)
	}
	return command
}
