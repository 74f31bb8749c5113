// Package cli implements the shotfs command. Each command has its own file,
// which calls registerCommand from an init function.
package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

// releaseVersion is set by the linker in a release build.
var releaseVersion string

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command.
func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

// Main runs the process's command line and returns the exit code. The first
// SIGINT or SIGTERM cancels the command's context; the second ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	configureCommandLogging()
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code: 2 for wrong usage or an
// error of core.KindInvalid, and 1 for any other error.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	trackCommandStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return console.ExitSuccess
	}
	if code, ok := errors.AsType[console.ExitCodeError](err); ok {
		return int(code)
	}
	if ctx.Err() != nil && core.GetKind(err) == core.KindCanceled {
		err = errors.New("interrupted")
	}
	if !started {
		err = core.Errorf(core.KindInvalid, "%w\nRun '%s --help' for usage.", err, command.CommandPath())
	}
	console.PrintError(stderr, arguments, err)
	if core.GetKind(err) == core.KindInvalid {
		return console.ExitUsage
	}
	return console.ExitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "shotfs",
		Short:         "One file system for every site of a render studio",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		root.Version = cmp.Or(releaseVersion, info.Main.Version)
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	console.AddErrorFormatFlag(root)
	hideZeroDefaults(root)
	return root
}

// hideZeroDefaults omits a default of zero with a unit from the help, as pflag does for its own types.
func hideZeroDefaults(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.DefValue == config.Duration(0).String() || flag.DefValue == config.Rate(0).String() {
			flag.DefValue = "0"
		}
	})
	for _, subcommand := range command.Commands() {
		hideZeroDefaults(subcommand)
	}
}

// trackCommandStart sets *started when any command's RunE begins. Cobra's own errors,
// which are all about usage, occur before that.
func trackCommandStart(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*started = true
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		trackCommandStart(subcommand, started)
	}
}
