package api

import (
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// The methods that describe and administer the cluster.
var (
	GetLeader = Method[Empty, Leader]{Name: "get-leader"}
	ListNodes = Method[Empty, NodeList]{Name: "list-nodes"}
	ListPeers = Method[Empty, PeerList]{Name: "list-peers"}
	Drain     = Method[DrainRequest, Empty]{Name: "drain"}
	Revoke    = Method[RevokeRequest, Empty]{Name: "revoke"}
	// VerifyNodes is ListNodes that also has each node read all its blob copies.
	VerifyNodes = Method[VerifyRequest, NodeList]{Name: "verify-nodes"}
)

// Leader is one coordinator's opinion of who leads. It is a routing hint, and may be stale.
type Leader struct {
	// Address is empty if the coordinator knows no leader.
	Address string `json:"address"`
	Term    uint64 `json:"term"`
	// Coordinators has the addresses of all members.
	Coordinators []string `json:"coordinators"`
	// Revoked has the keys of the RevokeRequests that the coordinator has applied.
	Revoked []string `json:"revoked,omitempty"`
}

// VerifyRequest is repeated until every node has BlobStatus.IsVerified.
type VerifyRequest struct {
	// MaximumAge is the time within which a node must have begun to read its copies.
	MaximumAge time.Duration `json:"maximum_age"`
}

// NodeList is the leader's view of the cluster.
type NodeList struct {
	ClusterID string `json:"cluster_id"`
	// EngineVersion is the latest one that all coordinators support.
	EngineVersion string        `json:"engine_version"`
	Coordinators  []Coordinator `json:"coordinators"`
	StorageNodes  []StorageNode `json:"storage_nodes,omitempty"`
	// Workers has the live workers, and LostWorkers those that have recently died or restarted.
	Workers     []Worker `json:"workers"`
	LostWorkers []Worker `json:"lost_workers,omitempty"`
	// JobNames maps the ID of each retained job in a Worker.Running to its name.
	JobNames map[string]string `json:"job_names,omitempty"`
}

// NodeState is the condition of a node, as shown to operators.
type NodeState string

// The states of coordinators and storage nodes.
const (
	NodeLeader      NodeState = "leader"
	NodeFollower    NodeState = "follower"
	NodeReady       NodeState = "ready"       // A storage node holds its share of the blobs.
	NodeCatchingUp  NodeState = "catching-up" // The node lacks log entries or blobs, or has not checked yet.
	NodeUnreachable NodeState = "unreachable"
)

// The states of workers.
const (
	WorkerActive    NodeState = "active"
	WorkerDraining  NodeState = "draining"
	WorkerDrained   NodeState = "drained"
	WorkerSuspended NodeState = "suspended" // The worker gets no units because of Worker.Fault.
	WorkerLost      NodeState = "lost"
	WorkerReturned  NodeState = "returned" // A lost worker is live again.
	WorkerStopped   NodeState = "stopped"  // The worker has returned its units and left. It is not listed.
)

// StorageNode is a node that keeps a share of the blobs.
type StorageNode struct {
	Address string     `json:"address"`
	State   NodeState  `json:"state"`
	Blobs   BlobStatus `json:"blobs"`
}

// BlobStatus is the result of a storage node's latest comparison of its copies with the ledger.
type BlobStatus struct {
	// IsComplete means that the node holds its share of the blobs that the ledger named ScanAge ago.
	IsComplete bool          `json:"is_complete"`
	ScanAge    time.Duration `json:"scan_age"`
	// IsVerified means that the node has read all of its share within VerifyRequest.MaximumAge.
	IsVerified bool `json:"is_verified,omitempty"`
	// MissingCount is the number of copies that the node lacks. LostCount of them exist on no node, and do
	// not prevent IsComplete.
	MissingCount int `json:"missing_count"`
	LostCount    int `json:"lost_count"`
	// Error is why a copy could not be fetched.
	Error string `json:"error,omitempty"`
}

func (s BlobStatus) String() string {
	switch {
	case s.Error != "":
		return fmt.Sprintf("%d missing: %s", s.MissingCount, s.Error)
	case s.LostCount > 0:
		return fmt.Sprintf("%d exist on no node; submit their jobs again", s.LostCount)
	case s.MissingCount > 0:
		return fmt.Sprintf("%d missing", s.MissingCount)
	case s.IsComplete:
		return "complete"
	}
	return "unknown"
}

// Coordinator is one member of the replication group.
type Coordinator struct {
	StorageNode
	// MemberID changes with each replacement, and is never used again in the cluster.
	MemberID uint64 `json:"member_id"`
	// IsLeader is set even while the leader's state is NodeCatchingUp.
	IsLeader bool `json:"is_leader"`
	// LogIndex is the last log entry that the member is known to store.
	LogIndex uint64 `json:"log_index"`
}

// ListBlobNodes returns the coordinators and the storage nodes.
func (n NodeList) ListBlobNodes() (nodes []StorageNode) {
	for _, member := range n.Coordinators {
		nodes = append(nodes, member.StorageNode)
	}
	return append(nodes, n.StorageNodes...)
}

// Worker is the leader's view of one worker.
type Worker struct {
	Name    string    `json:"name"`
	Address string    `json:"address"`
	State   NodeState `json:"state"`
	// Fault is the cause of the worker's present or latest suspension.
	Fault     string `json:"fault,omitempty"`
	SlotCount int    `json:"slot_count"`
	// Running has, for a lost worker, the units that it held when it was lost.
	Running      []UnitID      `json:"running"`
	IsDraining   bool          `json:"is_draining"`
	BlobCount    int           `json:"blob_count"`
	HeartbeatAge time.Duration `json:"heartbeat_age"`
	// IsTrusted means that the worker's results count without a confirmation. IsSlow means that its units also run elsewhere.
	IsTrusted bool `json:"is_trusted,omitempty"`
	IsSlow    bool `json:"is_slow,omitempty"`
	// Incarnation and EngineVersion are those of the WorkerState.
	Incarnation   uint64    `json:"incarnation,omitempty"`
	EngineVersion string    `json:"engine_version,omitempty"`
	LostAt        time.Time `json:"lost_at,omitzero"`
}

// PeerList is what a node needs to reach and authorize its peers.
type PeerList struct {
	Version uint64 `json:"version"`
	// Workers has the sorted addresses of the live workers.
	Workers      []string `json:"workers"`
	Coordinators []string `json:"coordinators"`
	// Incarnations has WorkerState.Incarnation of each live worker. Version does not cover it.
	Incarnations []uint64 `json:"incarnations,omitempty"`
	// Revoked has the keys of all RevokeRequests.
	Revoked []string `json:"revoked,omitempty"`
	// Rollback, unless empty, describes what CompareLedger has proved.
	Rollback string `json:"rollback,omitempty"`
}

// DrainRequest stops or restarts the granting of units to a worker. Its running units finish.
// A restart also ends the suspension of a defective worker.
type DrainRequest struct {
	WorkerName string `json:"worker_name"`
	IsDraining bool   `json:"is_draining"`
}

// RevokeRequest permanently rejects credentials.
type RevokeRequest struct {
	// Keys has serial numbers of certificates, and results of GetNameKey and GetNodeNameKey.
	Keys []string `json:"keys"`
}

// GetNameKey returns the key that revokes all credentials of the developer or operator with that name.
func GetNameKey(name string) string { return "name:" + name }

// GetNodeNameKey is GetNameKey for the credentials of workers and coordinators.
func GetNodeNameKey(name string) string { return "node:" + name }

// IsRevoked reports whether one of the revoked keys applies to identity.
func IsRevoked(revoked map[string]bool, identity credentials.Identity) bool {
	getKey := GetNameKey
	if identity.Role.IsNode() {
		getKey = GetNodeNameKey
	}
	return revoked[identity.Serial] || revoked[getKey(identity.Name)]
}
