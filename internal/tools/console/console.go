// Package console has what all commands share: flags, reports, progress lines and exit codes.
package console

import (
	"fmt"

	"github.com/spf13/cobra"
)

// The exit codes of a command.
const (
	ExitSuccess = 0
	ExitFailure = 1
	ExitUsage   = 2
)

// ExitCodeError ends the program with its value as the exit code and prints nothing.
type ExitCodeError int

func (e ExitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// NewGroupCommand returns a command that only has subcommands. A missing or
// unknown subcommand is a usage error.
func NewGroupCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			command.PrintErr(command.UsageString())
			return ExitCodeError(ExitUsage)
		},
	}
	group.AddCommand(subcommands...)
	return group
}
