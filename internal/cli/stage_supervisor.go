// A process that outlived a staged tree could create its directory again, for every site to see, and fill a part of it.
// So COMMAND runs under two subreapers, `stage` and its supervisor, which both keep the tree open. If one
// of them, COMMAND or the mount fails, a subreaper kills every descendant before the tree ends.

package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

const supervisorCommandName = "stage-supervisor"

func init() { registerCommand(newSupervisorCommand) }

func newSupervisorCommand() *cobra.Command {
	return &cobra.Command{
		Use: supervisorCommandName + " TREE_DESCRIPTOR PIPE_DESCRIPTOR COMMAND...", Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			signal.Notify(make(chan os.Signal, 1), syscall.SIGINT, syscall.SIGTERM) // A terminal and `stage` may each send one.
			var pipe int
			for _, argument := range arguments[:2] {
				pipe, _ = strconv.Atoi(argument)
				syscall.CloseOnExec(pipe)
			}
			parentExited := make(chan struct{})
			go func() {
				defer close(parentExited)
				_, _ = io.Copy(io.Discard, os.NewFile(uintptr(pipe), "pipe"))
			}()
			return superviseProcess(newChildProcess(command, arguments[2:]), parentExited)
		},
	}
}

// runUnderSupervisor returns a console.ExitCodeError if the command fails, and the mount's error if that has stopped.
func runUnderSupervisor(command *cobra.Command, stage *mountcontrol.Stage, arguments []string) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	supervisorArguments := []string{"/proc/self/exe", supervisorCommandName}
	for _, descriptor := range []uintptr{stage.GetDescriptor(), reader.Fd()} { // ExtraFiles would replace descriptors that COMMAND inherits.
		if _, err := unix.FcntlInt(descriptor, unix.F_SETFD, 0); err != nil {
			return os.NewSyscallError("fcntl", err)
		}
		supervisorArguments = append(supervisorArguments, strconv.Itoa(int(descriptor)))
	}
	supervisor := newChildProcess(command, append(supervisorArguments, arguments...))
	supervisor.Args[0], supervisor.SysProcAttr = os.Args[0], nil

	ctx, stopWatching := context.WithCancel(context.Background())
	var mountErr error
	watchEnded := make(chan struct{})
	go func() {
		defer close(watchEnded)
		mountErr = stage.WaitForMountFailure(ctx)
	}()
	err = superviseProcess(supervisor, watchEnded)
	stopWatching()
	<-watchEnded
	return cmp.Or(mountErr, err)
}

// superviseProcess kills child once stop is closed. Unless child succeeds, no descendant is left at the return.
func superviseProcess(child *exec.Cmd, stop <-chan struct{}) error {
	if err := becomeSubreaper(); err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	go func() {
		<-stop
		_ = child.Process.Kill() // It may have exited.
	}()
	exitCode, _, err := waitForChildProcess(child)
	if err == nil && exitCode == console.ExitSuccess {
		select {
		case <-stop:
		default:
			return nil
		}
	}
	killDescendants()
	return cmp.Or[error](err, console.ExitCodeError(max(exitCode, console.ExitFailure)))
}

// killDescendants needs a subreaper, to which the children of each killed process pass. It leaves those that it may not signal.
func killDescendants() {
	for hasKilled := true; hasKilled; {
		var killedIDs []int
		lists, _ := filepath.Glob("/proc/self/task/*/children")
		for _, list := range lists {
			content, _ := os.ReadFile(list) // The thread may have exited.
			for field := range strings.FieldsSeq(string(content)) {
				if id, err := strconv.Atoi(field); err == nil && unix.Kill(id, unix.SIGKILL) == nil {
					killedIDs = append(killedIDs, id)
				}
			}
		}
		for _, id := range killedIDs {
			_, _ = unix.Wait4(id, nil, 0, nil) // After EINTR the next round finds it again.
		}
		hasKilled = len(killedIDs) > 0
	}
}
