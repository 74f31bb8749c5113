package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newStageCommand) }

func newStageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stage DIRECTORY -- COMMAND [ARGUMENT...]",
		Short: "Let a command fill a new directory at local speed, then publish it in one step",
		Long: `Create DIRECTORY, private to this mount, and run COMMAND in the current directory. If COMMAND
exits with 0, the whole tree becomes durable and visible. Otherwise nothing appears, and its
exit code is passed on. DIRECTORY must not exist, and its parent must.`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected DIRECTORY, then -- and a command")
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return runStage(command, arguments[0], arguments[1:])
		},
	}
	console.AddJSONFlag(command)
	return command
}

func runStage(command *cobra.Command, directory string, arguments []string) error {
	ctx := command.Context()
	stage, err := mountcontrol.StartStage(ctx, directory, readUmask())
	if err != nil {
		return err
	}
	defer stage.Close()
	// A command may exit with 0 on the signal that has interrupted it.
	if err := cmp.Or(runUnderSupervisor(command, stage, arguments), ctx.Err()); err != nil {
		killDescendants()
		_ = stage.Abort(context.WithoutCancel(ctx)) // It fails only if the mount has stopped, which discards the tree too.
		return err
	}
	command.SetOut(command.ErrOrStderr()) // Standard output belongs to COMMAND.
	return runTreeJob(command, "Committed", func(onProgress func(*pb.JobProgress)) error {
		err := stage.Commit(ctx, onProgress)
		if err == nil {
			return nil
		}
		killDescendants()
		onProgress(&pb.JobProgress{}) // No part of the tree was committed by itself.
		if core.GetKind(err) == core.KindExists {
			return core.Errorf(core.KindExists, "%s was created by another client while the command ran, so the staged tree was discarded", directory)
		}
		return fmt.Errorf("commit %s: %w", directory, err)
	})
}
