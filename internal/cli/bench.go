//go:build !nodevtools

package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/benchcmd"
)

func init() {
	registerCommand(func() *cobra.Command { return benchcmd.NewCommand(followLocalPath) })
}
