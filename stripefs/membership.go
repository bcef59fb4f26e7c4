package stripefs

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// A missing chunk reads as zeros, so a request to the wrong disk would succeed. A server from
// StartMember therefore accepts only requests that end with its cluster's ID and its own index, and
// answers any other with an empty message. The client then learns the ID in a handshake:
//
//  1. It asks all servers for their status. metadata0 stores the ID when it first starts.
//  2. If the cluster is incomplete, each server durably joins it.
//  3. metadata0 durably marks the cluster as complete. No server may join it afterwards.

// membershipAttribute of formatPath holds a membership in JSON.
const membershipAttribute = "user.membership"

// handshakePrefix starts a handshake request. No CBOR message starts with it.
const handshakePrefix = "\xff"

// membership is the identity of a disk.
type membership struct {
	Server int `json:"server"`
	// ClusterID is empty until the server has joined a cluster.
	ClusterID string `json:"cluster_id"`
	// IsNew is whether StartMember formatted the disk, and the server has not joined yet.
	IsNew bool `json:"is_new"`
	// IsComplete is set on metadata0 once all servers have joined.
	IsComplete bool `json:"is_complete"`
}

func (m *membership) hasJoined() bool { return m.IsComplete || m.Server != 0 && m.ClusterID != "" }

// handshakeRequest asks for a memberStatus. Unless ClusterID is empty, the server first joins that cluster.
type handshakeRequest struct {
	ClusterID  string
	IsComplete bool
}

type memberStatus struct {
	Membership membership
	// HoldsEarlierObjects is whether the server has not joined yet, but has files or directories.
	HoldsEarlierObjects bool
}

// readMembership returns nil for a disk that StartMember has never used, and an error for that of another server.
func readMembership(local disk.Disk, server int) (*membership, error) {
	stored := new(membership)
	if exists, err := readJSONAttribute(local, membershipAttribute, stored); !exists || err != nil {
		return nil, err
	}
	if stored.Server != server {
		return nil, fmt.Errorf("the directory belongs to %s, not to %s", GetServerName(stored.Server), GetServerName(server))
	}
	return stored, nil
}

func appendAddressee(message []byte, clusterID string, server int) []byte {
	return append(append(message, clusterID...), byte(server))
}

// StartMember is StartRestartableServer for a server that clients reach by its address. It refuses the disk of
// another server, and clients refuse it under a wrong index, in another cluster or on a replaced disk.
// newClusterID must be unique. It becomes the cluster's ID at the first start of metadata0.
func StartMember(server int, local disk.Disk, host wire.Host, model, newClusterID string) (wire.Handler, error) {
	m, err := startMember(server, local, host, model, newClusterID)
	if err != nil {
		return nil, err
	}
	return m.handleMessage, nil
}

// StartProcess is StartMember in real time, on a disk of which there can be copies. The caller calls stop after the last request.
func StartProcess(
	server int, local disk.Disk, host wire.Host, model, newClusterID string,
) (handler wire.Handler, stop func() error, err error) {
	var m *member
	guarantees, err := GetGuarantees(model)
	if err = cmp.Or(err, checkCopyConsistency(server, local)); err != nil {
		return nil, nil, err
	}
	if server < MetadataServerCount {
		discardInvalidTables(local)
	}
	err = RunWithReserves(func() (err error) {
		m, err = startMember(server, local, host, model, newClusterID)
		return err
	}, local)
	if err == nil {
		err = cmp.Or(m.server.record.restoreCounters(local), markRunning(local))
	}
	if err != nil {
		return nil, nil, err
	}
	m.server.startToken = rand.Uint64() | 1
	m.server.flushDelay, m.server.countsSyncs, m.server.guarantees = flushDelay, true, guarantees
	return m.handleMessage, func() error {
		err := RunWithReserves(m.server.stopCleanly, local)
		if err == nil {
			err = markStopped(local)
		}
		if m.server.isActive {
			m.server.allocateReserve() // Other programs could take the space before the next start.
		}
		return err
	}, nil
}

func startMember(server int, local disk.Disk, host wire.Host, model, newClusterID string) (*member, error) {
	stored, err := readMembership(local, server)
	if err != nil {
		return nil, err
	}
	initial := membership{Server: server, IsNew: CheckFormat(local) != nil}
	m := &member{disk: local}
	if m.server, err = startRestartableServer(server, local, host, model); err != nil {
		return nil, err
	}
	if stored != nil {
		m.membership = *stored
		return m, nil
	}
	if server == 0 {
		initial.ClusterID = newClusterID
	}
	return m, m.storeMembership(initial)
}

// member guards the handler of one server.
type member struct {
	membership
	disk   disk.Disk
	server *restartableServer
}

func (m *member) storeMembership(changed membership) error {
	text, err := json.Marshal(changed)
	if err != nil {
		return err
	}
	if err := m.disk.SetAttribute(formatPath, membershipAttribute, string(text)); err != nil {
		return err
	}
	if err := m.disk.Fsync(formatPath); err != nil {
		return err
	}
	m.membership = changed
	return nil
}

func (m *member) handleMessage(message []byte) ([]byte, error) {
	if body, isHandshake := bytes.CutPrefix(message, []byte(handshakePrefix)); isHandshake {
		if in := new(handshakeRequest); wire.Decode(body, in) == nil {
			return m.handleHandshake(in)
		}
	}
	if body, isAddressee := bytes.CutSuffix(message, appendAddressee(nil, m.ClusterID, m.Server)); isAddressee && m.ClusterID != "" {
		return m.server.handleMessage(body)
	}
	return []byte{}, nil
}

func (m *member) handleHandshake(in *handshakeRequest) ([]byte, error) {
	if in.ClusterID != "" && (m.ClusterID == "" || m.ClusterID == in.ClusterID) {
		joined := membership{Server: m.Server, ClusterID: in.ClusterID, IsComplete: m.IsComplete || in.IsComplete}
		if err := m.storeMembership(joined); err != nil {
			return nil, err
		}
	}
	status, err := readMemberStatus(m.disk, m.Server)
	if err != nil {
		return nil, err
	}
	return wire.Encode(status)
}

func readMemberStatus(local disk.Disk, server int) (memberStatus, error) {
	stored, err := readMembership(local, server)
	status := memberStatus{Membership: *cmp.Or(stored, &membership{Server: server})}
	if status.Membership.hasJoined() || err != nil {
		return status, err
	}
	isEmpty, err := holdsNoObject(local)
	status.HoldsEarlierObjects = !isEmpty
	return status, err
}

// memberNetwork is the client's side of the handshake. With servers from StartServer, which never
// ask for one, it only forwards requests.
type memberNetwork struct {
	wire.Network
	// clusterID is empty before the handshake.
	clusterID string
}

// NewMemberNetwork returns a view of network whose requests the servers from StartMember accept.
func NewMemberNetwork(network wire.Network) wire.Network { return &memberNetwork{Network: network} }

func isRefusal(response []byte) bool { return len(response) == 0 }

// Exchange may append to the messages of requests.
func (n *memberNetwork) Exchange(requests []wire.Request) ([][]byte, error) {
	if n.clusterID == "" {
		if responses, err := n.Network.Exchange(requests); err != nil || !slices.ContainsFunc(responses, isRefusal) {
			return responses, err
		}
		if err := n.runHandshake(); err != nil {
			return nil, err
		}
	}
	for index, request := range requests {
		if len(request.Pieces) == 0 {
			requests[index].Message = appendAddressee(request.Message, n.clusterID, request.Server)
		} else {
			requests[index].Pieces = append(slices.Clip(request.Pieces), appendAddressee(nil, n.clusterID, request.Server))
		}
	}
	responses, err := n.Network.Exchange(requests)
	if index := slices.IndexFunc(responses, isRefusal); err == nil && index >= 0 {
		return nil, fmt.Errorf("%s no longer belongs to the cluster %s", GetServerName(requests[index].Server), n.clusterID)
	}
	return responses, err
}

func (n *memberNetwork) runHandshake() error {
	// metadata0 answers first: if it is complete, every other server had joined before it is asked.
	first, err := n.requestStatuses(1, handshakeRequest{})
	if err != nil {
		return err
	}
	cluster := first[0].Membership
	statuses, err := n.requestStatuses(ServerCount, handshakeRequest{})
	if err != nil {
		return err
	}
	if err := checkMembers(cluster, statuses); err != nil {
		return err
	}
	if !cluster.IsComplete {
		if _, err := n.requestStatuses(ServerCount, handshakeRequest{ClusterID: cluster.ClusterID}); err != nil {
			return err
		}
		if _, err := n.requestStatuses(1, handshakeRequest{ClusterID: cluster.ClusterID, IsComplete: true}); err != nil {
			return err
		}
	}
	n.clusterID = cluster.ClusterID
	return nil
}

// checkMembers returns an error unless every server belongs to the cluster of metadata0, or may join it.
func checkMembers(cluster membership, statuses []memberStatus) error {
	holdsEarlierObjects := slices.ContainsFunc(statuses, func(status memberStatus) bool { return status.HoldsEarlierObjects })
	for server, status := range statuses {
		switch current := status.Membership; {
		case current.IsNew && holdsEarlierObjects, current.ClusterID == "" && cluster.IsComplete:
			return newEmptyMemberError(server)
		case current.ClusterID == "" || current.ClusterID == cluster.ClusterID:
		case cluster.IsNew:
			return newEmptyMemberError(0)
		default:
			return fmt.Errorf("the directories of %s and %s belong to different clusters", GetServerName(0), GetServerName(server))
		}
	}
	return nil
}

func newEmptyMemberError(server int) error {
	return errors.New(GetServerName(server) + " runs on a new directory, but the cluster has been used; start it on its own directory")
}

// requestStatuses sends in to the first serverCount servers, and checks their indexes.
func (n *memberNetwork) requestStatuses(serverCount int, in handshakeRequest) ([]memberStatus, error) {
	body, err := wire.Encode(in)
	if err != nil {
		return nil, err
	}
	requests := make([]wire.Request, serverCount)
	for server := range requests {
		requests[server] = wire.Request{Server: server, Message: append([]byte(handshakePrefix), body...)}
	}
	responses, err := n.Network.Exchange(requests)
	if err != nil {
		return nil, err
	}
	statuses := make([]memberStatus, serverCount)
	for server, response := range responses {
		if err := wire.Decode(response, &statuses[server]); err != nil {
			return nil, fmt.Errorf("handshake with %s: %w", GetServerName(server), err)
		}
		if actual := statuses[server].Membership.Server; actual != server {
			return nil, fmt.Errorf("address %d is that of %s, expected %s", server+1, GetServerName(actual), GetServerName(server))
		}
	}
	return statuses, nil
}
