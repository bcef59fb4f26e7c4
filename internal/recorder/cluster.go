package recorder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/recorder/remote"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// StartInProcess starts each server in this process on an empty in-memory disk. It records the same
// trace as StartProcesses in a fraction of the time.
func StartInProcess[F ClusterStarter](servers []Server, start F) ([]Endpoint, error) {
	disks, err := NewEmptyDisks(servers)
	if err != nil {
		return nil, err
	}
	return startOnDisks(servers, disks, func(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
		return withClockCheck(convertClusterStarter(start, server))(local, host)
	})
}

// NewEmptyDisks returns an empty in-memory disk for each server.
func NewEmptyDisks(servers []Server) ([]disk.Disk, error) {
	empty := &Trace{Servers: servers}
	for _, server := range servers {
		empty.Processes = append(empty.Processes, server.Name)
	}
	return buildFinalDisks(empty)
}

func startOnDisks[F ClusterStarter](servers []Server, disks []disk.Disk, start F) ([]Endpoint, error) {
	endpoints := make([]Endpoint, len(servers))
	for index, server := range servers {
		traced, err := startTracedServer(disks[index], convertClusterStarter(start, index))
		if err != nil {
			return nil, err
		}
		endpoints[index] = Endpoint{Server: server, Handler: traced.handleBorrowedStep, Disk: disks[index], inProcess: traced}
	}
	return endpoints, nil
}

// Cluster is a set of server processes, each with a socket connected to this process.
type Cluster struct {
	Endpoints []Endpoint
	processes []*serverProcess
}

// StartProcesses starts each server as a child process with the new directory parentDirectory/NAME
// as its disk. The command that newCommand returns must call ServeProcess.
func StartProcesses(ctx context.Context, servers []Server, parentDirectory string, newCommand func(server int, directory string) *exec.Cmd) (*Cluster, error) {
	cluster := &Cluster{Endpoints: make([]Endpoint, len(servers)), processes: make([]*serverProcess, len(servers))}
	var group errgroup.Group
	for index, server := range servers {
		directory := filepath.Join(parentDirectory, server.Name)
		process := &serverProcess{command: newCommand(index, directory), directory: directory}
		cluster.processes[index] = process
		group.Go(func() error {
			if err := process.startServer(ctx, directory); err != nil {
				return fmt.Errorf("start server %s: %w", server.Name, err)
			}
			cluster.Endpoints[index] = Endpoint{Server: server, Handler: process.callServer, Disk: process.disk}
			return nil
		})
	}
	err := group.Wait()
	if err == nil {
		err = cluster.rejectRealClocks()
	}
	if err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

// These messages are no steps. They make ServeProcess start its server again, return the name of its handler, and run rejectRealClock.
const resetMessage, handlerMessage, clockMessage = "\xffreset", "\xffhandler", "\xffclock"

// rejectRealClocks checks each distinct handler in one process, because that takes as long as the process's start.
func (c *Cluster) rejectRealClocks() error {
	isChecked := map[[2]string]bool{}
	for index, process := range c.processes {
		name, err := process.callServer([]byte(handlerMessage))
		if key := [2]string{process.command.Path, string(name)}; err == nil && !isChecked[key] {
			isChecked[key] = true
			_, err = process.callServer([]byte(clockMessage))
		}
		if err != nil {
			return fmt.Errorf("start server %s: %w", c.Endpoints[index].Name, err)
		}
	}
	return nil
}

// ResetServers empties the disks after a successful recording, and starts a new server in each process.
func (c *Cluster) ResetServers() error {
	for _, process := range c.processes {
		names, err := process.disk.List("/")
		for index := 0; err == nil && index < len(names); index++ {
			err = os.RemoveAll(filepath.Join(process.directory, names[index]))
		}
		if err == nil {
			_, err = process.callServer([]byte(resetMessage))
		}
		if err != nil {
			return fmt.Errorf("reset the server in %s: %w", process.directory, err)
		}
	}
	return nil
}

// Stop ends all servers and waits for them. Their directories remain.
func (c *Cluster) Stop() {
	var group errgroup.Group
	for _, process := range c.processes {
		group.Go(process.stopServer)
	}
	_ = group.Wait() // A server that failed has made its last request fail.
}

type serverProcess struct {
	command   *exec.Cmd
	directory string
	stderr    bytes.Buffer
	socket    *stepSocket
	disk      *disk.OS
}

func (p *serverProcess) startServer(ctx context.Context, directory string) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	if p.disk, err = disk.OpenDirectory(directory); err != nil {
		return err
	}
	socket, childSocket, err := newSocketPair()
	if err != nil {
		return err
	}
	p.socket = socket
	p.command.Env = append(p.command.Environ(), "GOMAXPROCS=1")
	p.command.ExtraFiles, p.command.Stderr = []*os.File{childSocket}, &p.stderr
	// The child is not in the terminal's process group, and dies with this process even inside a handler.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return errors.Join(p.command.Start(), childSocket.Close())
}

// callServer adds the server's own error message to a broken connection's.
func (p *serverProcess) callServer(request []byte) ([]byte, error) {
	var response []byte
	err := p.socket.sendFrame(request, pinner.selectProcessor())
	if err == nil {
		response, _, err = p.socket.receiveFrame()
	}
	if err != nil {
		exitErr := cmp.Or(p.stopServer(), err)
		return nil, fmt.Errorf("%s (%w)", strings.TrimSpace(p.stderr.String()), exitErr)
	}
	return response, nil
}

// stopServer closes the connection, which ends the server, and returns its exit status.
func (p *serverProcess) stopServer() (err error) {
	if p.disk != nil {
		err, p.disk = p.disk.Close(), nil
	}
	if p.socket != nil {
		_ = p.socket.file.Close() // It fails only when it is repeated.
	}
	if p.command.Process != nil && p.command.ProcessState == nil {
		err = errors.Join(err, p.command.Wait())
	}
	return err
}

// ServeProcess is the main function of a child of StartProcesses. It returns when the parent closes
// the connection.
func ServeProcess[F ServerStarter](directory string, start F) error {
	local, err := disk.OpenDirectory(directory)
	if err != nil {
		return err
	}
	defer local.Close()
	var served disk.Disk = local
	if os.Getenv(TemporaryDiskVariable) != "" {
		served = temporaryDisk{local}
	}
	runtime.MemProfileRate = 0
	server, err := startTracedServer(served, convertServerStarter(start))
	for socket := newStepSocket(remote.InheritedDescriptor); err == nil; {
		message, processor, receiveErr := socket.receiveFrame()
		if errors.Is(receiveErr, io.EOF) {
			return nil
		} else if receiveErr != nil {
			return receiveErr
		}
		pinner.pinThread(processor)
		switch string(message) {
		case resetMessage:
			server, err = startTracedServer(served, convertServerStarter(start))
		case handlerMessage:
			message = []byte(runtime.FuncForPC(reflect.ValueOf(server.handler).Pointer()).Name())
		case clockMessage:
			err = rejectRealClock(server.handler)
		default:
			message, err = server.handleStep(message)
		}
		// The server may have turned a failure of the machine into a response, which the script could catch.
		if err = cmp.Or(local.GetResourceError(), err); err == nil {
			err = socket.sendFrame(message, anyProcessor)
		}
	}
	return err
}

// TemporaryDiskVariable says, if set in the environment of ServeProcess, that nothing reads the directory after the
// recording. Syncs are then recorded and not executed.
const TemporaryDiskVariable = "CRASHCUT_TEMPORARY_DISK"

// temporaryDisk only checks the path of a sync.
type temporaryDisk struct{ *disk.OS }

func (d temporaryDisk) Fsync(path string) error { return d.skipSync(path, d.OS.Fsync) }

func (d temporaryDisk) Fdatasync(path string) error { return d.skipSync(path, d.OS.Fdatasync) }

func (d temporaryDisk) Syncfs() error { return nil }

// skipSync calls sync only for its error.
func (d temporaryDisk) skipSync(path string, sync func(string) error) error {
	if kind, _ := d.GetKind(path); kind == disk.File || kind == disk.Directory {
		return nil
	}
	return sync(path)
}
