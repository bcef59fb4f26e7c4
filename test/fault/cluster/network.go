package cluster

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const loopbackHost = "127.0.0.1"

// Filter reports whether the network holds back data. client is the node that opened the connection, or
// nil for a developer, and isReply tells the direction from server to client.
type Filter func(client, server *Node, isReply bool) bool

// network has a TCP proxy in front of each node. A filter delays data until it is removed, as TCP's
// retransmissions do, so requests and replies arrive late as well as never.
type network struct {
	listNodes func() []*Node
	relays    sync.WaitGroup

	// sockets is the machine's TCP table, from a listing that began at listedAt.
	listingMutex sync.Mutex
	sockets      procfs.NetTCP
	listedAt     time.Time

	mutex       sync.Mutex
	changed     *sync.Cond
	filter      Filter
	listeners   []net.Listener
	connections map[net.Conn]bool
	isClosed    bool
}

func newNetwork(listNodes func() []*Node) *network {
	n := &network{listNodes: listNodes, connections: map[net.Conn]bool{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

func (n *network) setFilter(filter Filter) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = filter
	n.changed.Broadcast()
}

func (n *network) close() {
	n.mutex.Lock()
	n.isClosed, n.filter = true, nil
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	for connection := range n.connections {
		_ = connection.Close()
	}
	n.changed.Broadcast()
	n.mutex.Unlock()
	n.relays.Wait()
}

// addProxy returns the address at which other processes reach server.
func (n *network) addProxy(server *Node) (string, error) {
	listener, err := net.Listen("tcp", loopbackHost+":0")
	if err != nil {
		return "", err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners = append(n.listeners, listener)
	n.relays.Go(func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			n.relays.Go(func() { n.relayConnection(incoming, server) })
		}
	})
	return listener.Addr().String(), nil
}

func (n *network) relayConnection(incoming net.Conn, server *Node) {
	defer incoming.Close()
	outgoing, err := net.Dial("tcp", server.listenAddress)
	if err != nil {
		return
	}
	defer outgoing.Close()
	n.mutex.Lock()
	n.connections[incoming], n.connections[outgoing] = true, true
	isClosed := n.isClosed
	n.mutex.Unlock()
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, incoming)
		delete(n.connections, outgoing)
	}()
	if isClosed {
		return
	}
	// The search takes milliseconds, and only a filter needs it.
	getClient := sync.OnceValues(func() (*Node, error) { return n.findClient(incoming) })
	var directions sync.WaitGroup
	directions.Go(func() { n.relayData(incoming, outgoing, getClient, server, false) })
	n.relayData(outgoing, incoming, getClient, server, true)
	directions.Wait()
}

// relayData also holds back the end of the connection.
func (n *network) relayData(source, destination net.Conn, getClient func() (*Node, error), server *Node, isReply bool) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readError := source.Read(buffer)
		n.mutex.Lock()
		hasFilter := n.filter != nil
		n.mutex.Unlock()
		if hasFilter {
			client, err := getClient()
			if err != nil {
				return
			}
			n.waitForFilter(client, server, isReply)
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
	}
}

func (n *network) waitForFilter(client, server *Node, isReply bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.filter != nil && n.filter(client, server, isReply) {
		n.changed.Wait()
	}
}

// findClient returns the node whose process has the other end of incoming, or nil. All nodes know a peer
// by the same address, so only the kernel can tell.
func (n *network) findClient(incoming net.Conn) (*Node, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	clientPort, serverPort := uint64(incoming.RemoteAddr().(*net.TCPAddr).Port), uint64(incoming.LocalAddr().(*net.TCPAddr).Port)
	// A listing can miss a socket while others open or close.
	for range 3 {
		sockets, err := n.listSockets(proc, time.Now())
		if err != nil {
			return nil, err
		}
		for _, socket := range sockets {
			if socket.LocalPort == clientPort && socket.RemPort == serverPort && socket.Inode != 0 {
				return n.findOwner(proc, socket.Inode), nil
			}
		}
		time.Sleep(time.Millisecond)
	}
	return nil, fmt.Errorf("the client at %s has closed its socket", incoming.RemoteAddr())
}

// listSockets returns a listing that began after listedAfter. With one for each connection, a filter would stall all
// connections on a machine with many sockets.
func (n *network) listSockets(proc procfs.FS, listedAfter time.Time) (procfs.NetTCP, error) {
	n.listingMutex.Lock()
	defer n.listingMutex.Unlock()
	if startedAt := time.Now(); n.listedAt.Before(listedAfter) {
		sockets, err := proc.NetTCP() //nolint:staticcheck // Netlink is faster, which a test does not need.
		if err != nil {
			return nil, err
		}
		n.sockets, n.listedAt = sockets, startedAt
	}
	return n.sockets, nil
}

func (n *network) findOwner(proc procfs.FS, inode uint64) *Node {
	for _, node := range n.listNodes() {
		if process, err := proc.Proc(node.getProcessID()); err == nil {
			if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return node
			}
		}
	}
	return nil
}

// reservePort binds a socket that never listens. A Go listener can share its port, and while none does,
// connections are refused and the kernel assigns the port to no other program.
func reservePort() (address string, descriptor int, err error) {
	if descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return "", 0, err
	}
	err = errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte(net.ParseIP(loopbackHost).To4())}))
	bound, nameError := unix.Getsockname(descriptor)
	if err != nil || nameError != nil {
		return "", 0, errors.Join(err, nameError, unix.Close(descriptor))
	}
	return fmt.Sprintf("%s:%d", loopbackHost, bound.(*unix.SockaddrInet4).Port), descriptor, nil
}
