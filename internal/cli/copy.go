package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

const copyProgressInterval = 200 * time.Millisecond

func init() {
	registerCommand(newImportCommand)
	registerCommand(newExportCommand)
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import SOURCE PATH",
		Short: "Make PATH a copy of a local tree, in parallel; run it again to resume",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkMountWritable(command); err != nil {
				return err
			}
			return runCopy(command, arguments[1], func(target commandTarget, statistics *treecopy.Statistics) error {
				hooks := treecopy.ImportHooks{CheckFile: selectSourceCheck(command.Context(), arguments[0]), OnOverwrite: target.onOverwrite}
				return treecopy.Import(command.Context(), target.client, arguments[0], target.namespacePath, hooks, statistics)
			})
		},
	}
	console.AddJSONFlag(command)
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PATH DESTINATION",
		Short: "Make a local tree a copy of PATH, in parallel; run it again to resume",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runCopy(command, arguments[0], func(target commandTarget, statistics *treecopy.Statistics) error {
				return treecopy.Export(command.Context(), target.client, target.namespacePath, arguments[1], statistics)
			})
		},
	}
	console.AddJSONFlag(command)
	return command
}

type copyReport struct {
	CopiedFiles  int64 `json:"copied_files"`
	CopiedBytes  int64 `json:"copied_bytes"`
	SkippedFiles int64 `json:"skipped_files"`
	Directories  int64 `json:"directories"`
}

func newCopyReport(statistics *treecopy.Statistics) copyReport {
	return copyReport{statistics.ChangedFiles.Load(), statistics.CopiedBytes.Load(), statistics.SkippedFiles.Load(), statistics.Directories.Load()}
}

func (r copyReport) String() string {
	return fmt.Sprintf("%d files copied (%s), %d up to date, %d directories", r.CopiedFiles, config.Size(r.CopiedBytes), r.SkippedFiles, r.Directories)
}

// commandTarget is the path of a command, with the client that reaches it.
type commandTarget struct {
	client        *fsclient.Client
	namespacePath string
	onOverwrite   func(core.InodeID) // See mount.Command.
}

// runWithFileClient calls run with a client of its own, so that no byte passes through the kernel mount.
func runWithFileClient(command *cobra.Command, mountPath string, followsLast bool, run func(commandTarget) error) error {
	if mounted := getMountedCommand(command.Context()); mounted != nil {
		return run(commandTarget{mounted.Client, mounted.Path, mounted.OnOverwrite})
	}
	located, endpoint, err := openMountPath(command.Context(), mountPath, followsLast)
	if err != nil {
		return forwardToMount(command, located, err)
	}
	defer endpoint.Close()
	client, err := fsclient.Connect(command.Context(), fsclient.Options{Endpoint: endpoint, Site: located.Site})
	if err != nil {
		return err
	}
	defer client.Close()
	connection, err := located.Connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	command.SetContext(locks.WithLockCheck(command.Context(), connection.CheckLocks))
	return run(commandTarget{client, located.NamespacePath, func(inode core.InodeID) { connection.ReportOverwrite(command.Context(), inode) }})
}

// runCopy copies through the kernel, which checks permissions, if the user can read no key.
func runCopy(command *cobra.Command, mountPath string, copyTree func(commandTarget, *treecopy.Statistics) error) error {
	source, destination := command.Flags().Arg(0), command.Flags().Arg(1)
	if mountcontrol.IsWithin(command.Context(), destination, source) {
		return core.Errorf(core.KindInvalid, "cannot copy %q to %q, which is itself or inside it", source, destination)
	}
	err := runWithFileClient(command, mountPath, true, func(target commandTarget) error {
		return reportCopy(command, func(statistics *treecopy.Statistics) error { return copyTree(target, statistics) })
	})
	if !errors.Is(err, errNoKey) {
		return err
	}
	return reportCopy(command, func(statistics *treecopy.Statistics) error {
		return treecopy.CopyLocalTree(command.Context(), source, destination, selectSourceCheck(command.Context(), source), statistics)
	})
}

// selectSourceCheck returns the check of each file that is read from the local path source, or nil if it needs none.
func selectSourceCheck(ctx context.Context, source string) func(context.Context, string) error {
	if _, err := mountcontrol.Locate(ctx, source); core.GetKind(err) == core.KindInvalid || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return mountcontrol.CheckSaved // A mount shows its own writers' unsaved bytes.
}

func reportCopy(command *cobra.Command, copyTree func(*treecopy.Statistics) error) error {
	var statistics treecopy.Statistics
	progress := console.StartProgress(command, "Copying")
	progressContext, stopUpdates := context.WithCancel(command.Context())
	go core.RunPeriodically(progressContext, copyProgressInterval, func() { progress.SetCompleted(0, 0, newCopyReport(&statistics).String()) })
	err := copyTree(&statistics)
	stopUpdates()
	progress.Stop()
	report := newCopyReport(&statistics)
	return errors.Join(err, console.PrintReport(command, report, func(output io.Writer) { fmt.Fprintln(output, report) }))
}
