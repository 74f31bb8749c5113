package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/mountcontrol"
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
		Long: `List the failed saves under PATH, whose bytes this mount kept. A retry never replaces
a version that was saved after the failure. The exit code is 1 if a failed save remains.`,
		Args: cobra.ExactArgs(1),
	}
	shouldRetry := command.Flags().Bool("retry", false, "save them again")
	discardedIDs := command.Flags().StringSlice("discard", nil, "delete the kept bytes of the failed save with this `ID`")
	addJSONFlag(command)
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
		return printCheckReport(command, report, len(report.FailedSaves) > 0, report.printText)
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
		if !located.Contains(save.Path) {
			continue
		}
		if shouldRetry {
			request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_RETRY_SAVE, SaveId: save.ID}
			_, err := mountcontrol.Call(ctx, located.Directory, request)
			if err == nil {
				report.SavedPaths = append(report.SavedPaths, save.Path)
				continue
			}
			save.Error = err.Error()
		}
		report.FailedSaves = append(report.FailedSaves, save)
	}
	return report, ctx.Err()
}

func (r *errorsReport) printText(writer io.Writer) {
	for _, path := range r.SavedPaths {
		fmt.Fprintln(writer, "Saved", escapeText(path))
	}
	if len(r.FailedSaves) == 0 {
		fmt.Fprintln(writer, "No failed saves.")
	}
	for _, save := range r.FailedSaves {
		fmt.Fprintf(writer, "%s\n  id:\t%s\n  time:\t%s\n  error:\t%s\n", escapeText(save.Path), save.ID, save.Time.Format(time.DateTime), escapeText(save.Error))
		if save.DataPath != "" {
			fmt.Fprintf(writer, "  kept:\t%d bytes in %s\n", save.Size, escapeText(save.DataPath))
		}
	}
}
