package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/verify"
)

func init() { registerCommand(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify PATH",
		Short: "Check every file's checksums, and each sequence for missing and empty frames",
		Long: `Sync PATH, read every file under it from the site's volumes and verify its checksums, and
check each frame sequence for missing and empty frames. The exit code is 1 if there is a problem.`,
		Args: cobra.ExactArgs(1),
	}
	var frames verify.FrameRange
	command.Flags().Var(&frames, "frames", "the frames that each sequence must have, such as 1001-1240 or 1001-1240x2 (default: its first to its last)")
	console.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		progress := console.StartProgress(command, "Verifying "+arguments[0])
		report, err := verify.CheckTree(command.Context(), arguments[0], frames, func(fileCount int, byteCount uint64) {
			progress.SetCompleted(int64(fileCount), 0, fmt.Sprintf("%d files, %s", fileCount, config.Size(byteCount)))
		})
		progress.Stop()
		if err != nil {
			return err
		}
		reportUnreachableSite(command, report.UnreachableSite)
		return console.PrintCheckReport(command, report, report.ProblemCount > 0, func(writer io.Writer) {
			for _, problem := range report.Problems {
				fmt.Fprintf(writer, "%s\t%s\t%s\n", problem.Kind, console.EscapeText(problem.Path), console.EscapeText(problem.Detail))
			}
			fmt.Fprintf(writer, "Files: %d (%s), sequences: %d, problems: %d\n",
				report.FileCount, config.Size(report.ByteCount), report.SequenceCount, report.ProblemCount)
		})
	}
	return command
}
