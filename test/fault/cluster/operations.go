package cluster

import (
	"errors"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"

	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// UpdateCredentials writes the addresses of the current coordinators to each credential file in Config.Directory.
// Running processes keep the addresses that they have read.
func (c *Cluster) UpdateCredentials() error {
	var addresses []string
	for _, node := range c.Coordinators {
		addresses = append(addresses, node.Address)
	}
	c.Authority.Coordinators = addresses
	paths, err := filepath.Glob(filepath.Join(c.config.Directory, "*.json"))
	for _, path := range paths {
		if filepath.Base(path) == credentials.AuthorityFileName {
			continue
		}
		credential, readError := credentials.ReadFile(path)
		if readError != nil {
			return readError
		}
		credential.Coordinators = addresses
		err = errors.Join(err, credential.WriteFile(path))
	}
	return err
}

// KillDescendants sends SIGKILL to the processes that are at least minimumDepth generations below the node's,
// and returns their number. The children of a worker are its sandboxes, and theirs are targets.
func (n *Node) KillDescendants(minimumDepth int) (killedCount int, err error) {
	processes, err := procfs.AllProcs()
	children := map[int][]int{}
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && status.PPID != 0 { // Otherwise it has exited, or has no parent.
			children[status.PPID] = append(children[status.PPID], process.PID)
		}
	}
	var killSubtree func(processID, depth int)
	killSubtree = func(processID, depth int) {
		for _, child := range children[processID] {
			killSubtree(child, depth+1)
		}
		if depth >= minimumDepth && syscall.Kill(processID, syscall.SIGKILL) == nil {
			killedCount++
		}
	}
	for _, child := range children[n.getProcessID()] {
		killSubtree(child, 1)
	}
	return killedCount, err
}
