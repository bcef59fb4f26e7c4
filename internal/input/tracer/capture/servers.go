//go:build amd64 || arm64

package capture

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// The baseline notes the servers that a rerun cannot reach: the endpoints to which it connects, and on which none of its
// tasks listens. An endpoint is a port, whatever the host, or the address of a Unix socket.

func formatPort(port int) string { return fmt.Sprint("port ", port) }

// readEndpoint returns the endpoint in the arguments of connect or bind, or "" for another address family or port 0.
func (c *call) readEndpoint() (endpoint string, isPort bool) {
	const familySize, portEnd = 2, 4
	data := c.readMemory(c.getArgument(1), int(min(uint32(c.getArgument(2)), unix.SizeofSockaddrUnix)))
	if len(data) < portEnd {
		return "", false
	}
	switch family, port := binary.NativeEndian.Uint16(data), binary.BigEndian.Uint16(data[familySize:]); {
	case family == unix.AF_UNIX && data[familySize] == 0:
		return "@" + unix.ByteSliceToString(data[familySize+1:]), false
	case family == unix.AF_UNIX:
		return c.resolvePath(unix.AT_FDCWD, unix.ByteSliceToString(data[familySize:]), true).absolutePath, false
	case (family == unix.AF_INET || family == unix.AF_INET6) && port != 0:
		return formatPort(int(port)), true
	}
	return "", false
}

// decodeBaselineConnect counts each attempt on a port, because a nonblocking socket gets its result later.
func decodeBaselineConnect(c *call) {
	if endpoint, isPort := c.readEndpoint(); isPort {
		c.isConnected[endpoint] = true
	} else if endpoint != "" {
		c.handleResult = func(int64) { c.isConnected[endpoint] = true }
	}
}

// decodeListen notes a port that the kernel has selected.
func decodeListen(c *call) {
	c.handleResult = func(int64) {
		processDescriptor, err := unix.PidfdOpen(c.task.readProcessID(), 0)
		if err != nil {
			return // The port then counts as that of another server.
		}
		defer unix.Close(processDescriptor)
		socket, err := unix.PidfdGetfd(processDescriptor, int(int32(c.getArgument(0))), 0)
		if err != nil {
			return
		}
		defer unix.Close(socket)
		switch address, _ := unix.Getsockname(socket); address := address.(type) {
		case *unix.SockaddrInet4:
			c.isBound[formatPort(address.Port)] = true
		case *unix.SockaddrInet6:
			c.isBound[formatPort(address.Port)] = true
		}
	}
}

// listOuterServers returns Summary.OuterServers.
func (t *tracer) listOuterServers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.isConnected)), func(endpoint string) bool { return t.isBound[endpoint] })
}
