// Package supervisor runs a whole cluster on one machine as child processes.
//
// Its data directory holds client.json, credentials/, logs/NAME.log, pids/NAME.pid and a directory NAME
// for each process, where NAME is coordinator-N or worker-N and N counts from 1.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
)

const (
	logDirectoryName = "logs"
	pidDirectoryName = "pids"

	// The coordinators' ports are below Linux's ephemeral range, so that no outgoing connection
	// takes one while its coordinator is down.
	firstPort, portCount = 20000, 12000
	maximumPortAttempts  = 1000

	readinessInterval = 20 * time.Millisecond
	// maximumStartAttempts is the number of exits of one child after which a start is abandoned.
	maximumStartAttempts = 4
)

// Config describes a cluster on this machine.
type Config struct {
	// Executable is the program that has the coordinator and worker commands.
	Executable    string
	DataDirectory string
	// Host is the address on which the coordinators listen. It applies only to a new data directory.
	Host                          string
	CoordinatorCount, WorkerCount int
	// CoordinatorArguments and WorkerArguments are appended to the children's command lines.
	CoordinatorArguments, WorkerArguments []string
	Logger                                *slog.Logger
	// ObserveReady is called once, after the client configuration has been written.
	ObserveReady func(clientConfigPath string)
}

// Run keeps the cluster running until ctx ends, then stops the workers and after them the coordinators.
func Run(ctx context.Context, config Config) error {
	lock, err := node.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	operator, err := prepareDirectory(config)
	if err != nil {
		return err
	}
	// The operator's credential may have been revoked, which must not keep the cluster from serving the others.
	nodeCredential, err := credentials.ReadFile(
		filepath.Join(config.DataDirectory, credentials.DirectoryName, credentials.CoordinatorFileName))
	if err != nil {
		return err
	}
	starting, abandonStart := context.WithCancelCause(ctx)
	defer abandonStart(nil)
	coordinators, workers := listProcesses(config, operator.Coordinators)
	defer startProcesses(coordinators, config.Logger, abandonStart)()
	defer startProcesses(workers, config.Logger, abandonStart)()

	if err := waitUntilReady(starting, nodeCredential, config.WorkerCount); ctx.Err() == nil && err != nil {
		return err
	}
	if ctx.Err() == nil {
		path := filepath.Join(config.DataDirectory, credentials.ClientFileName)
		if err := operator.WriteFile(path); err != nil {
			return err
		}
		config.ObserveReady(path)
	}
	<-ctx.Done()
	return nil
}

// prepareDirectory creates or checks the credentials, and returns the operator's.
func prepareDirectory(config Config) (*credentials.Credential, error) {
	directory := filepath.Join(config.DataDirectory, credentials.DirectoryName)
	if err := prepareCredentials(config, directory); err != nil {
		return nil, err
	}
	operator, err := credentials.ReadFile(filepath.Join(directory, credentials.ClientFileName))
	if err != nil {
		return nil, err
	}
	if count := len(operator.Coordinators); count != config.CoordinatorCount {
		return nil, fmt.Errorf("%s holds a cluster of %d coordinators, not %d", config.DataDirectory, count, config.CoordinatorCount)
	}
	ledgers, err := fs.Glob(os.DirFS(config.DataDirectory), "coordinator-*/"+backup.LedgerDirectoryName)
	if err == nil && len(ledgers) == 0 && credentials.GetFoundingToken(directory).Verify(operator.GetClusterID()) != nil {
		return nil, fmt.Errorf("all ledgers of the cluster in %s are gone; run 'crashcut cluster restore', "+
			"or remove that directory to found a new cluster", config.DataDirectory)
	}
	// Scripts wait for client.json, so that of an earlier run must not remain.
	if err := errors.Join(os.RemoveAll(filepath.Join(config.DataDirectory, credentials.ClientFileName)),
		os.RemoveAll(filepath.Join(config.DataDirectory, pidDirectoryName)),
		os.Mkdir(filepath.Join(config.DataDirectory, pidDirectoryName), 0o700),
		os.MkdirAll(filepath.Join(config.DataDirectory, logDirectoryName), 0o700)); err != nil {
		return nil, err
	}
	return operator, nil
}

// prepareCredentials completes directory. An existing cluster needs no authority, which the operator may have moved.
func prepareCredentials(config Config, directory string) error {
	authority, err := credentials.ReadAuthority(filepath.Join(directory, credentials.AuthorityFileName))
	if err == nil {
		return authority.WriteDirectory(directory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, pattern := range []string{credentials.DirectoryName + "/*.json", "coordinator-*/" + backup.LedgerDirectoryName} {
		if paths, err := fs.Glob(os.DirFS(config.DataDirectory), pattern); err != nil || len(paths) > 0 {
			return err
		}
	}
	addresses, err := findFreeAddresses(config.Host, config.CoordinatorCount)
	if err != nil {
		return err
	}
	if authority, err = credentials.NewAuthority(addresses); err != nil {
		return err
	}
	return authority.InitializeDirectory(directory)
}

func findFreeAddresses(host string, count int) (addresses []string, err error) {
	for range maximumPortAttempts {
		address := net.JoinHostPort(host, strconv.Itoa(firstPort+rand.IntN(portCount)))
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil && listener.Close() == nil && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("find %d free ports on %s: %w", count, host, err)
}

func listProcesses(config Config, addresses []string) (coordinators, workers []process) {
	newProcess := func(command string, index int, credentialFileName string) process {
		name := fmt.Sprintf("%s-%d", command, index+1)
		return process{
			name: name, executable: config.Executable,
			arguments: []string{command, "--data-directory", filepath.Join(config.DataDirectory, name),
				"--credentials", filepath.Join(config.DataDirectory, credentials.DirectoryName, credentialFileName)},
			logPath: filepath.Join(config.DataDirectory, logDirectoryName, name+".log"),
			pidPath: filepath.Join(config.DataDirectory, pidDirectoryName, name+".pid"),
		}
	}
	for index, address := range addresses {
		child := newProcess("coordinator", index, credentials.CoordinatorFileName)
		child.arguments = slices.Concat(child.arguments, []string{"--address", address, "--peers", strings.Join(addresses, ",")},
			config.CoordinatorArguments)
		coordinators = append(coordinators, child)
	}
	for index := range config.WorkerCount {
		child := newProcess("worker", index, credentials.WorkerFileName)
		child.arguments = slices.Concat(child.arguments, []string{"--name", child.name, "--drain-timeout", "1ms"}, config.WorkerArguments)
		workers = append(workers, child)
	}
	return coordinators, workers
}

// startProcesses supervises processes until stop is called, which waits for them to exit.
func startProcesses(processes []process, logger *slog.Logger, abandonStart func(error)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, child := range processes {
		exitCount := 0
		group.Go(func() {
			child.superviseChild(ctx, logger, func(cause error) {
				if exitCount++; exitCount == maximumStartAttempts {
					abandonStart(child.describeFailure(cause))
				}
			})
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// waitUntilReady returns when there is a leader that knows workerCount workers, and every coordinator has
// caught up or has failed to.
func waitUntilReady(ctx context.Context, credential *credentials.Credential, workerCount int) error {
	coordinators := client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator))
	defer coordinators.Close()
	for {
		nodes, err := coordinators.ListNodes(ctx)
		if api.HasCode(err, api.Forbidden) {
			return err
		}
		isStarting := func(member api.Coordinator) bool {
			return member.State == api.NodeCatchingUp && member.Blobs.Error == ""
		}
		if err == nil && len(nodes.Workers) >= workerCount && !slices.ContainsFunc(nodes.Coordinators, isStarting) {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(readinessInterval):
		}
	}
}
