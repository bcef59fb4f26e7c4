package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/client"
)

const configVariable = "CRASHCUT_CONFIG"

// addConfigFlag adds --config and --retry-timeout to a command that uses a cluster.
func addConfigFlag(command *cobra.Command) {
	command.Flags().String("config", "", "`FILE` with the cluster's addresses and credentials (default $"+configVariable+")")
	command.Flags().Duration("retry-timeout", client.DefaultRetryTimeout, "give up after the cluster has been unreachable for `DURATION`")
}

// getConfigPath returns the value of --config, or else that of the environment variable.
func getConfigPath(command *cobra.Command) (string, error) {
	path, err := command.Flags().GetString("config")
	if err != nil || path != "" {
		return path, err
	}
	if path = os.Getenv(configVariable); path == "" {
		return "", errors.New("no cluster is configured: pass --config FILE or set " + configVariable)
	}
	return path, nil
}
