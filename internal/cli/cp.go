package cli

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newCpCommand) }

func newCpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cp SOURCE DESTINATION",
		Short: "Copy a file or tree inside a mount, without moving its bytes",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runTreeJob(command, "Copied", func(onProgress func(*pb.JobProgress)) error {
				return mountcontrol.CopyTree(command.Context(), arguments[0], arguments[1], readUmask(), onProgress)
			})
		},
	}
	console.AddJSONFlag(command)
	return command
}

func readUmask() uint32 {
	umask := syscall.Umask(0o077) // Reading it requires setting it.
	syscall.Umask(umask)
	return uint32(umask)
}

type treeJobReport struct {
	Files       int64 `json:"files"`
	Directories int64 `json:"directories"`
	Bytes       int64 `json:"bytes,omitempty"`
}

func (r treeJobReport) String() string {
	text := fmt.Sprintf("%d files, %d directories", r.Files, r.Directories)
	if r.Bytes > 0 {
		text += fmt.Sprintf(" (%s)", config.Size(r.Bytes))
	}
	return text
}

// runTreeJob shows the counts of runJob after label. It also reports those of a job that failed partly.
func runTreeJob(command *cobra.Command, label string, runJob func(onProgress func(*pb.JobProgress)) error) error {
	var report treeJobReport
	progress := console.StartProgress(command, label)
	err := runJob(func(counts *pb.JobProgress) {
		report = treeJobReport{counts.GetFileCount(), counts.GetDirectoryCount(), counts.GetByteCount()}
		progress.SetCompleted(0, 0, report.String())
	})
	progress.Stop()
	if err != nil && report.Files == 0 {
		return err
	}
	return errors.Join(err, console.PrintReport(command, report, func(output io.Writer) { fmt.Fprintln(output, label, report) }))
}
