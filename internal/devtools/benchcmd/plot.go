package benchcmd

import (
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchPlotCommand) }

func newBenchPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot REPORT...",
		Short: "Print an SVG plot of publish latency against load, from outputs of `bench deliver --json`",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*bench.DeliverReport, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[index] = &bench.DeliverReport{}
				if err := json.Unmarshal(content, reports[index]); err != nil {
					return core.Errorf(core.KindInvalid, "%s is not an output of `bench deliver --json`: %w", path, err)
				}
			}
			return bench.WritePlot(command.OutOrStdout(), reports)
		},
	}
}
