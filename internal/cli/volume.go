package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/volume"
)

func init() { registerCommand(newVolumeCommand) }

func newVolumeCommand() *cobra.Command {
	return newServerCommand(config.RoleVolume, "Run a volume node, which stores chunks", volume.Run)
}
