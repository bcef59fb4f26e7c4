package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	restartDelay = 500 * time.Millisecond
	logTailSize  = 2000
)

// Node is a coordinator, a storage node or a worker. Between Start and Kill it is restarted whenever it
// exits, as systemd would do. Its methods are for one goroutine.
type Node struct {
	Name string
	// Address is that of the node's proxy.
	Address string
	LogPath string
	Disk    *Disk
	// HasScratchOnDisk makes a worker's next processes build their images on Disk. It is set while the node is dead.
	HasScratchOnDisk bool

	listenAddress  string
	portDescriptor int
	arguments      []string
	// observeExit is called when the process ends without Kill.
	observeExit func(node *Node, cause string)

	supervision sync.WaitGroup
	mutex       sync.Mutex
	// process is nil between Kill and Start.
	process   *os.Process
	exitCause string
}

// Start does nothing if the node is running.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return nil
	}
	return n.startProcess()
}

// startProcess requires n.mutex.
func (n *Node) startProcess() error {
	log, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := n.Disk.newCommand(n.arguments)
	if n.HasScratchOnDisk {
		command.Args = append(command.Args, "--scratch-directory", n.Disk.mountPoint)
	}
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	n.process = command.Process
	n.supervision.Go(func() {
		exitError := command.Wait()
		if n.getProcessID() == 0 {
			return
		}
		content, _ := os.ReadFile(n.LogPath) // The exit status is the cause if there is no log.
		cause := fmt.Sprintf("%v; end of its log: %s", exitError, bytes.TrimSpace(content[max(0, len(content)-logTailSize):]))
		n.observeExit(n, cause)
		time.Sleep(restartDelay)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.exitCause = cause; n.process != nil {
			if err := n.startProcess(); err != nil {
				n.observeExit(n, err.Error())
			}
		}
	})
	return nil
}

// GetExitCause returns why the process last ended without Kill, or "".
func (n *Node) GetExitCause() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.exitCause
}

// getProcessID returns 0 between Kill and Start.
func (n *Node) getProcessID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// sendSignal ignores a process that has exited, since observeExit reports that.
func (n *Node) sendSignal(signal syscall.Signal) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		_ = n.process.Signal(signal)
	}
	if signal == syscall.SIGKILL {
		n.process = nil
	}
}

// Kill sends SIGKILL to all nodes at once, and waits until they have ended.
func Kill(nodes ...*Node) {
	for _, n := range nodes {
		n.sendSignal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.supervision.Wait()
	}
}

// Pause sends SIGSTOP, and waits until no thread runs.
func (n *Node) Pause() error {
	n.sendSignal(syscall.SIGSTOP)
	for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
		threads, err := procfs.AllThreads(n.getProcessID())
		if err != nil {
			return fmt.Errorf("pause %s: %w", n.Name, err)
		}
		isRunning = false
		for _, thread := range threads {
			status, err := thread.Stat()
			isRunning = isRunning || err == nil && status.State != "T" && status.State != "Z"
		}
	}
	return nil
}

// Resume undoes Pause.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

func (n *Node) close() error {
	Kill(n)
	return errors.Join(syscall.Close(n.portDescriptor), n.Disk.close())
}
