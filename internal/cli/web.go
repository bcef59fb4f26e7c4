package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/web"
)

// defaultWebPort is the same for all developers, so that one's links work for the others.
const defaultWebPort = 7410

func newWebCommand() *cobra.Command {
	var port uint16
	var hostName string
	command := &cobra.Command{
		Use:   "web [JOB | LINK]",
		Short: "Let a browser on this machine read the cluster's web page",
		Long: `Serve the cluster's page on a loopback port, with your credential, until interrupted. Open the printed
URL in each browser: it holds the host name and the token of this run. The page's own links work for every
developer who runs this command on the same port. With a job ID, or a LINK with another port, the
printed URL leads there.`,
		Args: requireArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := openCluster(command)
			if err != nil {
				return err
			}
			defer cluster.Close()
			// This call fails early for a wrong credential, and learns the current coordinators.
			if _, err := cluster.ListPeers(command.Context()); err != nil {
				return err
			}
			listeners, err := listenOnLoopback(command, port)
			if err != nil {
				return err
			}
			return cluster.servePage(command, listeners, cmp.Or(hostName, strings.ToLower(rand.Text())+".localhost"), formatFragment(arguments))
		},
	}
	addConfigFlag(command)
	command.Flags().Uint16Var(&port, "port", defaultWebPort, "listen on this loopback `PORT` (0: any free one)")
	command.Flags().StringVar(&hostName, "host", "",
		"`NAME` of this machine for a browser that does not resolve subdomains of localhost, such as 127.0.0.1 (default: a random one)")
	return command
}

// listenOnLoopback takes any free port if the default one is in use, as it is for the second developer on a machine.
// It also takes the IPv6 port, which a browser tries first.
func listenOnLoopback(command *cobra.Command, port uint16) ([]net.Listener, error) {
	listener, err := net.Listen("tcp4", fmt.Sprint("127.0.0.1:", port))
	if err == nil {
		var ipv6Listener net.Listener
		if ipv6Listener, err = net.Listen("tcp6", fmt.Sprint("[::1]:", listener.Addr().(*net.TCPAddr).Port)); err == nil {
			return []net.Listener{listener, ipv6Listener}, nil
		} else if !errors.Is(err, syscall.EADDRINUSE) { // The machine has no IPv6 loopback address.
			return []net.Listener{listener}, nil
		}
		err = errors.Join(err, listener.Close())
	}
	if errors.Is(err, syscall.EADDRINUSE) && port != 0 && !command.Flags().Changed("port") {
		fmt.Fprintf(command.ErrOrStderr(), "crashcut: port %d is in use; paste a colleague's link into the page's \"Go to\" field\n", port)
		return listenOnLoopback(command, 0)
	}
	return nil, err
}

// formatFragment returns the URL fragment of the page that the optional JOB or LINK argument names.
func formatFragment(arguments []string) string {
	if len(arguments) == 0 {
		return ""
	}
	if _, fragment, isLink := strings.Cut(arguments[0], "#"); isLink {
		return "#" + render.EscapeText(fragment)
	}
	return "#job=" + url.QueryEscape(arguments[0])
}

func (c *connection) servePage(command *cobra.Command, listeners []net.Listener, hostName, fragment string) (err error) {
	configPath := c.configFlag
	if configPath != "" { // The page's commands may run in any directory.
		if configPath, err = filepath.Abs(configPath); err != nil {
			return err
		}
	}
	token := rand.Text() // A constant token could be read by another user who serves the port between two runs.
	views := web.NewHandler(pageSource{c.Connection}, formatOptionalFlag("config", configPath)...)
	server := &http.Server{Handler: web.RequireToken(hostName, token, views), ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
	fmt.Fprintf(command.OutOrStdout(), "http://%s:%d/%s/%s\n", hostName, listeners[0].Addr().(*net.TCPAddr).Port, token, fragment)
	errs := make(chan error, len(listeners))
	for _, listener := range listeners {
		go func() { errs <- server.Serve(web.UserListener{Listener: listener, UserID: os.Geteuid()}) }()
	}
	if err := <-errs; !errors.Is(err, http.ErrServerClosed) {
		return withExitStatus(exitError, err)
	}
	return nil
}

// pageSource keeps a downloaded trace only for the duration of one request.
type pageSource struct{ *submit.Connection }

// GetBlobPath implements web.Blobs.
func (s pageSource) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	path, err := s.DownloadFile(ctx, hash)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = os.Remove(path) }) // Close removes whatever is left.
	}
	return path, err
}
