package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

// signalExitCodeBase plus a signal's number is the shell's exit code for death by that signal.
const signalExitCodeBase = 128

func init() { registerCommand(newExecCommand) }

type execReport struct {
	ExitCode            int                  `json:"exit_code"` // Of COMMAND.
	Failures            []mountFailureReport `json:"failures"`
	OmittedFailureCount uint64               `json:"omitted_failure_count,omitempty"`
}

func newExecCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exec --mount PATH -- COMMAND [ARGUMENT...]",
		Short: "Run a farm task, and fail if any of its reads or saves failed",
		Long: `Run COMMAND, then list on standard error each operation on the mount that failed for
it or its descendants. The exit code is that of COMMAND, or 1 if COMMAND ignored a failure.`,
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().SetInterspersed(false)
	mountPath := console.AddRequiredFlag(command, "mount", "any `PATH` inside the mount")
	console.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		report, err := runFarmTask(command, *mountPath, arguments)
		if err != nil {
			return err
		}
		command.SetOut(command.ErrOrStderr()) // Standard output belongs to the task.
		if err := console.PrintReport(command, report, report.printText); err != nil {
			return err
		}
		if report.ExitCode != 0 || len(report.Failures) > 0 {
			return console.ExitCodeError(max(report.ExitCode, console.ExitFailure))
		}
		return nil
	}
	return command
}

func runFarmTask(command *cobra.Command, mountPath string, arguments []string) (*execReport, error) {
	ctx := command.Context()
	located, err := mountcontrol.Locate(ctx, mountPath)
	if err != nil {
		return nil, err
	}
	directory, err := mountcontrol.OpenDirectory(located.Directory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	// The mount attributes a request by ancestry, so orphans must stay descendants.
	if err := becomeSubreaper(); err != nil {
		return nil, err
	}
	if _, err := directory.Call(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_START_TASK}); err != nil {
		return nil, err
	}
	outputs, err := listInheritedOutputs(located.Directory)
	if err != nil {
		return nil, err
	}
	child := newChildProcess(command, arguments)
	if err := child.Start(); err != nil {
		return nil, err
	}
	exitCode, isKilled, err := waitForChildProcess(child)
	if err != nil {
		return nil, err
	}
	var syncErr error
	if exitCode == console.ExitSuccess {
		for descriptor := range outputs {
			syncErr = errors.Join(syncErr, os.NewSyscallError("fsync", unix.Fsync(descriptor)))
		}
	}
	request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_FINISH_TASK}
	if isKilled {
		request.InterruptedOutputs = slices.Collect(maps.Values(outputs))
	}
	response, err := directory.Call(context.WithoutCancel(ctx), request)
	if err == nil && len(response.GetFailures()) == 0 { // The mount normally lists a failed fsync.
		err = syncErr
	}
	if err != nil {
		return nil, fmt.Errorf("cannot confirm the task's reads and saves: %w", err)
	}
	return &execReport{ExitCode: exitCode, Failures: convertMountFailures(response), OmittedFailureCount: response.GetOmittedFailureCount()}, nil
}

// listInheritedOutputs returns the writable descriptors that this process has in the mount of mountDirectory, such as
// a redirected standard output. The task's close of one is not the last, and so saves nothing.
func listInheritedOutputs(mountDirectory string) (inodesByDescriptor map[int]uint64, err error) {
	var mountStatus, status unix.Stat_t
	if err := unix.Stat(mountDirectory, &mountStatus); err != nil {
		return nil, os.NewSyscallError("stat", err)
	}
	inodesByDescriptor = map[int]uint64{}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0) // If it is closed, Fstat fails too.
		if flags&unix.O_ACCMODE != unix.O_RDONLY && unix.Fstat(descriptor, &status) == nil && status.Dev == mountStatus.Dev && status.Mode&unix.S_IFMT == unix.S_IFREG {
			inodesByDescriptor[descriptor] = status.Ino
		}
	}
	return inodesByDescriptor, err
}

func becomeSubreaper() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

func newChildProcess(command *cobra.Command, arguments []string) *exec.Cmd {
	child := exec.CommandContext(command.Context(), arguments[0], arguments[1:]...)
	child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return child
}

func waitForChildProcess(child *exec.Cmd) (exitCode int, isKilled bool, err error) {
	status, err := reapChildrenUntil(child.Process.Pid)
	_ = child.Wait() // It only releases resources, because the child is already reaped.
	if status.Signaled() {
		return signalExitCodeBase + int(status.Signal()), true, err
	}
	return status.ExitStatus(), false, err
}

// reapChildrenUntil returns the status of processID. Without it, each adopted orphan would stay a zombie until the task ends.
func reapChildrenUntil(processID int) (status unix.WaitStatus, err error) {
	for {
		reapedID, err := unix.Wait4(-1, &status, 0, nil)
		if reapedID == processID || err != nil && !errors.Is(err, unix.EINTR) {
			return status, os.NewSyscallError("wait4", err)
		}
	}
}

func (r *execReport) printText(writer io.Writer) {
	for _, failure := range r.Failures {
		fmt.Fprintf(writer, "shotfs: %s of %s failed: %s\n", failure.Operation, console.EscapeText(failure.Path), console.EscapeText(failure.Error))
	}
	if r.OmittedFailureCount > 0 {
		fmt.Fprintf(writer, "shotfs: and %d more failures\n", r.OmittedFailureCount)
	}
}
