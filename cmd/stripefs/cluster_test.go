package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// processCluster is a cluster of `stripefs serve` processes.
type processCluster struct {
	t               *testing.T
	directory, host string
	commands        [stripefs.ServerCount]*exec.Cmd
	addresses       [stripefs.ServerCount]string
}

var clusterCount atomic.Int32

func startCluster(t *testing.T, directory string) *processCluster {
	c := &processCluster{t: t, directory: directory, host: fmt.Sprint("127.0.1.", 1+clusterCount.Add(1)%250)}
	for server := range stripefs.ServerCount {
		requireNoError(t, c.startServer(server))
	}
	t.Cleanup(c.killServers)
	return c
}

// startServer returns the server's standard error if it refuses to start.
func (c *processCluster) startServer(server int) error {
	name := stripefs.GetServerName(server)
	// Outgoing connections use ports of 127.0.0.1, so none of them takes the port of a stopped server.
	listenFlag := "--listen=" + cmp.Or(c.addresses[server], c.host+":0")
	command := exec.CommandContext(c.t.Context(), stripefsPath, "serve", listenFlag, name, filepath.Join(c.directory, name))
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.StdoutPipe()
	requireNoError(c.t, errors.Join(err, command.Start()))
	address, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		return errors.Join(command.Wait(), errors.New(stderr.String()))
	}
	c.commands[server], c.addresses[server] = command, strings.TrimSpace(address)
	return nil
}

// killServer does nothing if the server has already exited.
func (c *processCluster) killServer(server int) {
	_ = c.commands[server].Process.Kill()
	_ = c.commands[server].Wait()
}

// stopServer returns an error unless SIGTERM stops the server cleanly.
func (c *processCluster) stopServer(server int) error {
	return errors.Join(c.commands[server].Process.Signal(syscall.SIGTERM), c.commands[server].Wait())
}

func (c *processCluster) stopServers() {
	for server := range stripefs.ServerCount {
		requireNoError(c.t, c.stopServer(server))
	}
}

// restartServer kills a server, and starts it after dropChanges has applied the effect of a power loss.
func (c *processCluster) restartServer(server int, dropChanges func()) {
	c.killServer(server)
	dropChanges()
	requireNoError(c.t, c.startServer(server))
}

func (c *processCluster) killServers() {
	for server := range stripefs.ServerCount {
		c.killServer(server)
	}
}

func (c *processCluster) getServersFlag() string {
	return "--servers=" + strings.Join(c.addresses[:], ",")
}

// interceptedNetwork calls intercept before each exchange. An error drops the requests.
type interceptedNetwork struct {
	wire.Network
	intercept func(requests []wire.Request) error
}

func (n *interceptedNetwork) Exchange(requests []wire.Request) ([][]byte, error) {
	if n.intercept != nil {
		if err := n.intercept(requests); err != nil {
			return nil, err
		}
	}
	return n.Network.Exchange(requests)
}

// interceptExchange calls action before the exchange with the given index, counted from the next one.
func (n *interceptedNetwork) interceptExchange(index int, action func() error) {
	n.intercept = func([]wire.Request) error {
		if index--; index == -1 {
			return action()
		}
		return nil
	}
}

// connectClient returns a client that has finished its handshake.
func (c *processCluster) connectClient() (*stripefs.Client, *interceptedNetwork) {
	connections := testutil.RequireValue(clusterKey.Dial(c.t.Context(), c.addresses[:]))(c.t)
	c.t.Cleanup(func() { requireNoError(c.t, connections.Close()) })
	network := &interceptedNetwork{Network: connections}
	client := stripefs.NewClient(network)
	testutil.RequireValue(client.ListPath("/"))(c.t)
	return client, network
}

func createFile(t *testing.T, client *stripefs.Client, name string, data []byte) stripefs.Entry {
	t.Helper()
	file := testutil.RequireValue(client.Create(name, stripefs.GetDefaultLayout()))(t).Entry
	requireNoError(t, client.Write(file, data, 0))
	return file
}
