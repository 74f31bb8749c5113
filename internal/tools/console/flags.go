package console

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// ConfigEnvironmentVariable has the default of --config.
const ConfigEnvironmentVariable = "SHOTFS_CONFIG"

// AddConfigFlag adds --config, which GetConfigPath, LoadConfig and OpenEndpoint read.
func AddConfigFlag(command *cobra.Command) {
	command.PersistentFlags().String("config", "", "cluster configuration `FILE` (default $"+ConfigEnvironmentVariable+")")
}

// AddRequiredFlag adds a string flag without which the command is a usage error.
func AddRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

// GetConfigPath returns --config, if the command has it and it is set, or else $SHOTFS_CONFIG.
func GetConfigPath(command *cobra.Command) (string, error) {
	flagValue, _ := command.Flags().GetString("config")
	path := cmp.Or(flagValue, os.Getenv(ConfigEnvironmentVariable))
	if path == "" {
		return "", core.Errorf(core.KindInvalid, "no configuration: pass --config FILE or set %s", ConfigEnvironmentVariable)
	}
	return path, nil
}

// LoadConfig reads the file that GetConfigPath selects.
func LoadConfig(command *cobra.Command) (*config.Cluster, error) {
	path, err := GetConfigPath(command)
	if err != nil {
		return nil, err
	}
	return config.Load(path)
}

// OpenEndpoint returns an endpoint with the named certificate, or with the
// administrator's if certificateName is empty. The caller closes it.
func OpenEndpoint(command *cobra.Command, certificateName string) (*transport.Endpoint, error) {
	path, err := GetConfigPath(command)
	if err != nil {
		return nil, err
	}
	return transport.OpenEndpoint(path, certificateName)
}
