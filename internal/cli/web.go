package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/web"
)

func newWebCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "web",
		Short: "Let a browser on this machine read the cluster's web page",
		Long: "Forward a loopback port to the page that the coordinators serve, with your credential, until\n" +
			"interrupted. The URL that is printed holds a random token; without it, nothing is served.",
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			// This call fails early for a wrong credential, and learns the current coordinators.
			if _, err := cluster.ListPeers(command.Context()); err != nil {
				return err
			}
			listener, err := (&net.ListenConfig{}).Listen(command.Context(), "tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
			if err != nil {
				return err
			}
			proxy := &web.Proxy{Token: rand.Text(), Client: cluster.Credential.NewHTTPClient(credentials.Coordinator), Coordinators: cluster.GetCoordinators()}
			server := &http.Server{Handler: proxy, ReadHeaderTimeout: 10 * time.Second}
			defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
			fmt.Fprintf(command.OutOrStdout(), "http://%s/%s/\n", listener.Addr(), proxy.Token)
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return withExitStatus(exitError, err)
			}
			return nil
		},
	}
	addConfigFlag(command)
	command.Flags().Uint16Var(&port, "port", 0, "listen on this loopback `PORT` (0: any free one)")
	return command
}
