package cli

import (
	"context"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newErrorsCommand) }

type mountFailureReport struct {
	ID        string    `json:"id,omitempty"`
	Operation string    `json:"operation"`
	Path      string    `json:"path"`
	Error     string    `json:"error"`
	Time      time.Time `json:"time"`
	Size      uint64    `json:"size,omitempty"`
	DataPath  string    `json:"data_path,omitempty"`
	Outcome   string    `json:"outcome,omitempty"`
	Retry     string    `json:"retry,omitempty"`
}

func convertMountFailures(response *pb.MountResponse) []mountFailureReport {
	reports := []mountFailureReport{}
	for _, failure := range response.GetFailures() {
		reports = append(reports, mountFailureReport{
			ID:        failure.GetSaveId(),
			Operation: failure.GetOperation(),
			Path:      string(failure.GetPath()),
			Error:     string(failure.GetMessage()),
			Time:      time.Unix(0, failure.GetTime()),
			Size:      failure.GetSize(),
			DataPath:  string(failure.GetDataPath()),
			Outcome:   failure.GetOutcome(),
			Retry:     failure.GetRetry(),
		})
	}
	return reports
}

type errorsReport struct {
	FailedSaves []mountFailureReport `json:"failed_saves"`
	SavedPaths  []string             `json:"saved,omitempty"` // By --retry.
}

func newErrorsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "errors PATH",
		Short: "List or retry the failed saves under PATH, whose bytes the mount kept",
		Long: `List your failed saves under PATH, whose bytes this mount kept, in the order of their closes.
Root sees those of all users. The exit code is 1 if a failed save remains.

The mount retries those marked "automatic" by itself, and stops at the first that is not.
--retry also runs those marked "manual". No retry replaces a later version or recreates a
name that was deleted or renamed. The bytes of a killed writer are listed but never retried.`,
		Args: cobra.ExactArgs(1),
	}
	shouldRetry := command.Flags().Bool("retry", false, "save them again")
	discardedIDs := command.Flags().StringSlice("discard", nil, "delete the kept bytes of the failed save with this `ID`")
	console.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		located, err := mountcontrol.Locate(ctx, arguments[0])
		if err != nil {
			return err
		}
		for _, id := range *discardedIDs {
			request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_DISCARD_SAVE, SaveId: id}
			if _, err := mountcontrol.Call(ctx, located.Directory, request); err != nil {
				return err
			}
		}
		report, err := collectFailedSaves(ctx, located, *shouldRetry)
		if err != nil {
			return err
		}
		return console.PrintCheckReport(command, report, len(report.FailedSaves) > 0, report.printText)
	}
	return command
}

// collectFailedSaves retries the oldest first, which keeps appends in order.
func collectFailedSaves(ctx context.Context, located *mountcontrol.Path, shouldRetry bool) (*errorsReport, error) {
	response, err := mountcontrol.Call(ctx, located.Directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_LIST_FAILED_SAVES})
	if err != nil {
		return nil, err
	}
	report := &errorsReport{FailedSaves: []mountFailureReport{}}
	for _, save := range convertMountFailures(response) {
		if path.IsAbs(save.Path) && !located.Contains(save.Path) { // A mount without meta nodes knows only the name.
			continue
		}
		if shouldRetry && save.Retry != failedsave.RetryNever {
			request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_RETRY_SAVE, SaveId: save.ID}
			_, err := mountcontrol.Call(ctx, located.Directory, request)
			if err == nil {
				report.SavedPaths = append(report.SavedPaths, save.Path)
				continue
			}
			if core.IsNotFound(err) { // The mount has retried it meanwhile, or it was discarded.
				continue
			}
			save.Error = err.Error()
			if !pendingsave.IsTransient(err) {
				save.Retry = failedsave.RetryManual
			}
		}
		report.FailedSaves = append(report.FailedSaves, save)
	}
	return report, ctx.Err()
}

func (r *errorsReport) printText(writer io.Writer) {
	for _, savedPath := range r.SavedPaths {
		fmt.Fprintln(writer, "Saved", console.EscapeText(savedPath))
	}
	if len(r.FailedSaves) == 0 {
		fmt.Fprintln(writer, "No failed saves.")
	}
	for _, save := range r.FailedSaves {
		fmt.Fprintf(writer, "%s\n  id:\t%s\n  time:\t%s\n  error:\t%s\n", console.EscapeText(save.Path), save.ID, save.Time.Format(time.DateTime), console.EscapeText(save.Error))
		if save.Retry != "" {
			fmt.Fprintf(writer, "  outcome:\t%s\n  retry:\t%s\n", save.Outcome, save.Retry)
		}
		if save.DataPath != "" {
			fmt.Fprintf(writer, "  kept:\t%d bytes in %s\n", save.Size, console.EscapeText(save.DataPath))
		}
	}
}
