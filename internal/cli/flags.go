package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const configEnvironmentVariable = "SHOTFS_CONFIG"

// addConfigFlag adds --config, which getConfigPath, loadConfig and openEndpoint read.
func addConfigFlag(command *cobra.Command) {
	command.PersistentFlags().String("config", "", "cluster configuration `FILE` (default $"+configEnvironmentVariable+")")
}

// addRequiredFlag adds a string flag without which the command is a usage error.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

// getConfigPath returns --config, if the command has it and it is set, or else $SHOTFS_CONFIG.
func getConfigPath(command *cobra.Command) (string, error) {
	flagValue, _ := command.Flags().GetString("config")
	path := cmp.Or(flagValue, os.Getenv(configEnvironmentVariable))
	if path == "" {
		return "", core.Errorf(core.KindInvalid, "no configuration: pass --config FILE or set %s", configEnvironmentVariable)
	}
	return path, nil
}

func loadConfig(command *cobra.Command) (*config.Cluster, error) {
	path, err := getConfigPath(command)
	if err != nil {
		return nil, err
	}
	return config.Load(path)
}

// openEndpoint returns an endpoint with the named certificate, or with the
// administrator's if certificateName is empty. The caller closes it.
func openEndpoint(command *cobra.Command, certificateName string) (*transport.Endpoint, error) {
	path, err := getConfigPath(command)
	if err != nil {
		return nil, err
	}
	return transport.OpenEndpoint(path, certificateName)
}
