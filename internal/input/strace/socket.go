package strace

import (
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strings"
)

// socketPeers holds the connections of a whole log, because strace often cannot name a peer at the
// time of a call: a Unix socket has none before it is accepted or after its peer is closed, and strace
// keeps the name that it first saw for a bound TCP socket.
type socketPeers struct {
	// unixPeers maps the inode of a Unix socket to its peer's.
	unixPeers map[string]string
	// boundConnections maps the bound address of a connecting TCP socket to its local and remote addresses.
	// The value is empty if the address has had several connections.
	boundConnections map[string][2]string
	// kinds is indexed by the inode of a Unix socket. strace prints the same protocol for several types.
	kinds map[string]socketKind
}

type socketKind int

const (
	streamSocket socketKind = iota
	// packetSocket keeps the boundaries of messages, and has one peer.
	packetSocket
	datagramSocket
)

func (s *socketPeers) getKind(target string) socketKind {
	if match := unixSocketPattern.FindStringSubmatch(target); match != nil {
		return s.kinds[match[1]]
	}
	return streamSocket
}

// addKinds records the kinds of the Unix sockets that c creates.
func (s *socketPeers) addKinds(c *call) {
	kind, created := packetSocket, c.result
	switch {
	case strings.HasPrefix(c.name, "accept"):
		kind = s.getKind(c.getArgument(0))
	case !strings.HasPrefix(c.name, "socket") || c.hasFlag(1, "SOCK_STREAM"):
		return
	case c.name == "socketpair":
		created = c.getArgument(3)
	case !c.hasFlag(1, "SOCK_SEQPACKET"):
		kind = datagramSocket
	}
	for _, match := range unixSocketPattern.FindAllStringSubmatch(created, -1) {
		s.kinds[match[1]] = kind
	}
}

var (
	protocolPattern   = regexp.MustCompile(`^(socket|[A-Z]+)[\w-]*:\[`)
	unixSocketPattern = regexp.MustCompile(`UNIX[A-Z-]*:\[(\d+)(?:->(\d+))?`)
	tcpSocketPattern  = regexp.MustCompile(`^TCP(?:v6)?:\[(.+?)(?:->(.+))?\]$`)
	portPattern       = regexp.MustCompile(`_port=htons\((\d+)\)`)

	listenerPortPattern = regexp.MustCompile(portPattern.String() + `|:(\d+)\]>$`)
)

// getProtocol returns a name such as "TCP" or "UNIX" for the target of a socket, and otherwise "".
func getProtocol(target string) string {
	if match := protocolPattern.FindStringSubmatch(target); match != nil {
		return match[1]
	}
	return ""
}

func (c *call) isConnecting() bool { return c.name == "connect" }

// getListenerName returns the port, or the last name of the path, in a socket address or in the descriptor of a listener.
func (c *call) getListenerName(text string) string {
	if match := listenerPortPattern.FindStringSubmatch(text); match != nil {
		return match[1] + match[2]
	}
	return path.Base(string(c.parseStrings(text)))
}

func (m *model) listenOnSocket(t *thread, c *call) {
	if description := c.getDescriptor(0).description; description != nil {
		description.isListening = true
	}
	m.releaseChannel(t, rendezvousChannel{c.getListenerName(c.getArgument(0)), false})
}

func (m *model) beginConnection(t *thread, c *call) {
	if description := c.getDescriptor(0).description; description != nil {
		description.isWritable = true
	}
	m.releaseChannel(t, rendezvousChannel{c.getListenerName(c.getArgument(1)), true})
}

func (m *model) finishConnection(t *thread, c *call) {
	m.acquireChannel(t, rendezvousChannel{c.getListenerName(c.getArgument(1)), false})
}

func (m *model) acceptConnection(t *thread, c *call) {
	m.createDescriptor(t, c)
	t.getReadClock().mergeClock(m.channels[rendezvousChannel{c.getListenerName(c.getArgument(0)), true}])
}

func newSocketPeers(calls []*call) *socketPeers {
	s := &socketPeers{unixPeers: map[string]string{}, boundConnections: map[string][2]string{}, kinds: map[string]socketKind{}}
	var connects, accepts []*call
	for _, c := range calls {
		s.addKinds(c)
		texts := []string{c.result}
		if c.name == "socketpair" {
			texts = c.arguments
		} else if len(c.arguments) > 0 {
			texts = append(texts, c.arguments[0])
		}
		for _, text := range texts {
			for _, match := range unixSocketPattern.FindAllStringSubmatch(text, -1) {
				if match[2] != "" {
					s.unixPeers[match[1]], s.unixPeers[match[2]] = match[2], match[1]
				}
			}
		}
		if c.isConnecting() {
			connects = append(connects, c)
		} else if strings.HasPrefix(c.name, "accept") {
			accepts = append(accepts, c)
		}
	}
	s.pairUnixSockets(connects, accepts)
	s.pairBoundSockets(connects, accepts)
	return s
}

// unixEndpoint is a Unix socket with the call that connected or accepted it.
type unixEndpoint struct {
	inode string
	call  *call
}

// groupUnpairedSockets returns the Unix sockets of connect or accept calls that have no known peer, by the last name of the address.
func (s *socketPeers) groupUnpairedSockets(calls []*call) map[string][]unixEndpoint {
	groups := map[string][]unixEndpoint{}
	for _, c := range calls {
		socketText, addressText := c.result, c.result
		if c.isConnecting() {
			socketText, addressText = c.getArgument(0), c.getArgument(1)
		}
		if match := unixSocketPattern.FindStringSubmatch(socketText); match != nil && s.unixPeers[match[1]] == "" {
			name := c.getListenerName(addressText)
			groups[name] = append(groups[name], unixEndpoint{match[1], c})
		}
	}
	return groups
}

// pairUnixSockets pairs the remaining Unix sockets wherever the order of a listener's queue is certain.
func (s *socketPeers) pairUnixSockets(connects, accepts []*call) {
	isSequential := func(endpoints []unixEndpoint) bool {
		for index := 1; index < len(endpoints); index++ {
			if endpoints[index].call.entryLine < endpoints[index-1].call.exitLine {
				return false
			}
		}
		return true
	}
	clientGroups := s.groupUnpairedSockets(connects)
	for name, servers := range s.groupUnpairedSockets(accepts) {
		if clients := clientGroups[name]; len(clients) == len(servers) && isSequential(clients) && isSequential(servers) {
			for index, server := range servers {
				s.unixPeers[server.inode], s.unixPeers[clients[index].inode] = clients[index].inode, server.inode
			}
		}
	}
}

// pairBoundSockets finds the accepted connection of each TCP socket that was bound before it connected.
func (s *socketPeers) pairBoundSockets(connects, accepts []*call) {
	getPort := func(address string) string { return address[strings.LastIndexByte(address, ':')+1:] }
	acceptedByPorts := map[[2]string][][2]string{}
	for _, c := range accepts {
		if match := tcpSocketPattern.FindStringSubmatch(c.parseDescriptor(c.result).target); match != nil {
			ports := [2]string{getPort(match[2]), getPort(match[1])}
			acceptedByPorts[ports] = append(acceptedByPorts[ports], [2]string{unmapAddress(match[2]), unmapAddress(match[1])})
		}
	}
	for _, c := range connects {
		match, port := tcpSocketPattern.FindStringSubmatch(c.getDescriptor(0).target), portPattern.FindStringSubmatch(c.getArgument(1))
		if match == nil || port == nil {
			continue
		}
		bound, err := netip.ParseAddrPort(match[1])
		if err != nil {
			continue // An unbound socket is named by its inode.
		}
		candidates := slices.DeleteFunc(slices.Clone(acceptedByPorts[[2]string{getPort(match[1]), port[1]}]), func(ends [2]string) bool {
			return !bound.Addr().IsUnspecified() && ends[0] != unmapAddress(match[1])
		})
		if _, isRepeated := s.boundConnections[match[1]]; isRepeated || len(candidates) != 1 {
			s.boundConnections[match[1]] = [2]string{}
		} else {
			s.boundConnections[match[1]] = candidates[0]
		}
	}
}

// getConnectionName returns the name of the direction that target sends to or receives from, or "" if its peer is not known.
func (s *socketPeers) getConnectionName(target string, isSending bool) string {
	var local, remote string
	if match := unixSocketPattern.FindStringSubmatch(target); match != nil {
		local, remote = match[1], s.unixPeers[match[1]]
	} else if match := tcpSocketPattern.FindStringSubmatch(target); match != nil && match[2] != "" {
		local, remote = unmapAddress(match[1]), unmapAddress(match[2])
	} else if match != nil {
		local, remote = s.boundConnections[match[1]][0], s.boundConnections[match[1]][1]
	}
	switch {
	case remote == "":
		return ""
	case isSending:
		return local + "->" + remote
	}
	return remote + "->" + local
}

// unmapAddress gives the two ends of a connection between an IPv4 and an IPv6 socket equal names.
func unmapAddress(text string) string {
	address, err := netip.ParseAddrPort(text)
	if err != nil {
		return text
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()).String()
}
