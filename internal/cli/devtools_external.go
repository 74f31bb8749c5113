//go:build nodevtools

package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

// devtoolsName is the package, and the program beside this one, that has the commands which this build omits.
// They embed an S3 server, whose dependencies do not belong in a daemon that runs as root.
const devtoolsName = "shotfs-devtools"

func init() {
	for _, name := range []string{"bench", "demo", "dev"} {
		registerCommand(func() *cobra.Command {
			return &cobra.Command{Use: name, Short: "Run " + devtoolsName + " " + name, DisableFlagParsing: true, RunE: runDevtools}
		})
	}
}

func runDevtools(command *cobra.Command, arguments []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(executable), devtoolsName)
	err = syscall.Exec(path, append([]string{path, command.Name()}, arguments...), os.Environ())
	return fmt.Errorf("%s needs the package %s: run %s: %w", command.Name(), devtoolsName, path, err)
}
