// Package cluster runs coordinators, storage nodes and workers as processes on loopback, each with a disk
// and a network link that a test can break.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/release"
)

const (
	pollInterval = 100 * time.Millisecond
	callTimeout  = 3 * time.Second
)

// Config describes a cluster.
type Config struct {
	// Program is the path of crashcut.
	Program string
	// Directory is absolute, and receives the logs and the credentials.
	Directory                                       string
	CoordinatorCount, StorageNodeCount, WorkerCount int
	CoordinatorFlags, WorkerFlags                   []string
}

// Cluster is a set of nodes. Its methods are for one goroutine.
type Cluster struct {
	// Coordinators has the current members.
	Coordinators, StorageNodes, Workers []*Node
	Authority                           *credentials.Authority
	Operator                            *credentials.Credential

	config  Config
	network *network
	client  *client.Client

	mutex sync.Mutex
	nodes []*Node
	exits []Exit
}

// Exit is the end of a process that nobody killed.
type Exit struct {
	Node  *Node
	Cause string
}

// Start starts the nodes. The caller must call Close, also after an error.
func Start(config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	c.network = newNetwork(c.listNodes)
	var addresses, storageAddresses []string
	for range config.CoordinatorCount {
		node, err := c.addNode("coordinator", credentials.Coordinator, config.CoordinatorFlags)
		if err != nil {
			return c, err
		}
		c.Coordinators, addresses = append(c.Coordinators, node), append(addresses, node.Address)
	}
	for range config.StorageNodeCount {
		node, err := c.addNode("storage", credentials.Coordinator, nil)
		if err != nil {
			return c, err
		}
		c.StorageNodes, storageAddresses = append(c.StorageNodes, node), append(storageAddresses, node.Address)
	}
	for range config.WorkerCount {
		node, err := c.addNode("worker", credentials.Worker, config.WorkerFlags)
		if err != nil {
			return c, err
		}
		node.arguments = append(node.arguments, "--verbose", "--slots=1", "--name", node.Name)
		c.Workers = append(c.Workers, node)
	}
	var err error
	if c.Authority, err = credentials.NewAuthority(addresses); err != nil {
		return c, err
	}
	c.Authority.StorageNodes = storageAddresses
	if err := c.Authority.InitializeDirectory(config.Directory); err != nil {
		return c, err
	}
	if c.Operator, err = credentials.ReadFile(filepath.Join(config.Directory, credentials.ClientFileName)); err != nil {
		return c, err
	}
	c.client = client.New(addresses, c.Operator.NewClientTLS(credentials.Coordinator))
	c.client.WrapTransport(release.WrapTransport)
	return c, c.Heal()
}

func (c *Cluster) addNode(command string, role credentials.Role, flags []string) (node *Node, err error) {
	name := fmt.Sprintf("%s-%d", command, len(c.nodes))
	node = &Node{Name: name, LogPath: filepath.Join(c.config.Directory, name+".log"), observeExit: c.recordExit}
	if node.listenAddress, node.portDescriptor, err = reservePort(); err != nil {
		return nil, err
	}
	if node.Disk, err = createDisk(filepath.Join(c.config.Directory, name)); err != nil {
		return nil, err
	}
	node.Address, err = c.network.addProxy(node)
	node.arguments = append([]string{c.config.Program, command, "--credentials", filepath.Join(c.config.Directory, string(role)+".json"),
		"--data-directory", node.Disk.mountPoint, "--address", node.Address, "--listen", node.listenAddress}, flags...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node, err
}

func (c *Cluster) listNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

func (c *Cluster) recordExit(node *Node, cause string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.exits = append(c.exits, Exit{node, cause})
}

// TakeExits returns the exits since its previous call.
func (c *Cluster) TakeExits() []Exit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	exits := c.exits
	c.exits = nil
	return exits
}

// Close kills the nodes and discards their disks.
func (c *Cluster) Close() (err error) {
	Kill(c.listNodes()...)
	for _, node := range c.listNodes() {
		err = errors.Join(err, node.close())
	}
	if c.client != nil {
		c.client.Close()
	}
	c.network.close()
	return err
}

// SetFilter replaces the network's filter. nil holds nothing back.
func (c *Cluster) SetFilter(filter Filter) { c.network.setFilter(filter) }

// ListBlobNodes returns the nodes that store blobs.
func (c *Cluster) ListBlobNodes() []*Node { return slices.Concat(c.Coordinators, c.StorageNodes) }

// ListMembers returns all nodes except the coordinators that have been replaced.
func (c *Cluster) ListMembers() []*Node { return slices.Concat(c.ListBlobNodes(), c.Workers) }

// SetProgram replaces crashcut on the given nodes, which must be dead, and on later replacements.
func (c *Cluster) SetProgram(path string, nodes ...*Node) {
	c.config.Program = path
	for _, node := range nodes {
		node.arguments[0] = path
	}
}

// AddCoordinatorFlag overrides a flag of the coordinators, which must be dead.
func (c *Cluster) AddCoordinatorFlag(flag string) {
	c.config.CoordinatorFlags = append(c.config.CoordinatorFlags, flag)
	for _, node := range c.Coordinators {
		node.arguments = append(node.arguments, flag)
	}
}

// Heal ends all partitions, pauses and lack of space, and starts the dead members.
func (c *Cluster) Heal() (err error) {
	c.SetFilter(nil)
	for _, node := range c.ListMembers() {
		node.Resume()
		err = errors.Join(err, node.Disk.Expand(), node.Start())
	}
	return err
}

// ReplaceCoordinator starts a coordinator at a new address, with the documented command.
func (c *Cluster) ReplaceCoordinator(dead *Node) error {
	node, err := c.addNode("coordinator", credentials.Coordinator, append([]string{"--replace", dead.Address}, c.config.CoordinatorFlags...))
	if err != nil {
		return err
	}
	c.Coordinators[slices.Index(c.Coordinators, dead)] = node
	return node.Start()
}

// WaitUntil calls getObstacle until it returns nil. If ctx ends first, it returns the last obstacle.
func WaitUntil(ctx context.Context, getObstacle func() error) error {
	var previous error
	for {
		obstacle := getObstacle()
		if obstacle == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), cmp.Or(previous, obstacle))
		case <-time.After(pollInterval):
			previous = obstacle
		}
	}
}

// WaitForNodes polls the leader's view until getObstacle accepts it.
func (c *Cluster) WaitForNodes(ctx context.Context, getObstacle func(api.NodeList) error) error {
	return WaitUntil(ctx, func() error {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		nodes, err := c.client.ListNodes(callContext)
		if err != nil {
			return err
		}
		return getObstacle(nodes)
	})
}

// WaitUntilRedundant runs the command after which an operator may stop the next node.
func (c *Cluster) WaitUntilRedundant(ctx context.Context) error {
	configPath := filepath.Join(c.config.Directory, credentials.ClientFileName)
	if output, err := exec.CommandContext(ctx, c.config.Program, "nodes", "wait", "--config", configPath).CombinedOutput(); err != nil {
		return fmt.Errorf("crashcut nodes wait: %w: %s", err, output)
	}
	return nil
}

// WaitUntilHealthy returns the leader once it knows every worker, and every follower has caught up.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) (leader *Node, err error) {
	err = c.WaitForNodes(ctx, func(nodes api.NodeList) error {
		leader = nil
		for _, member := range nodes.Coordinators {
			index := slices.IndexFunc(c.Coordinators, func(node *Node) bool { return node.Address == member.Address })
			if index < 0 || member.State != "leader" && member.State != "follower" {
				return fmt.Errorf("the members are %v", nodes.Coordinators)
			} else if member.State == "leader" {
				leader = c.Coordinators[index]
			}
		}
		if leader == nil || len(nodes.Workers) != len(c.Workers) {
			return fmt.Errorf("the members are %v, and they know %d of %d workers", nodes.Coordinators, len(nodes.Workers), len(c.Workers))
		}
		return nil
	})
	return leader, err
}
