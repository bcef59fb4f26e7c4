package cli

import (
	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/submit"
)

// connection is a client of the cluster that --config names.
type connection struct {
	*submit.Connection
	// configFlag is the value of --config.
	configFlag string
}

// openCluster reads the configuration of a command that has called addConfigFlag.
func openCluster(command *cobra.Command) (*connection, error) {
	path, err := getConfigPath(command)
	if err != nil {
		return nil, err
	}
	credential, err := credentials.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &connection{submit.NewConnection(credential), command.Flag("config").Value.String()}
	c.RetryTimeout, err = command.Flags().GetDuration("retry-timeout")
	return c, err
}
