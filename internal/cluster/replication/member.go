package replication

import (
	"cmp"
	"errors"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrReplaced ends a node whose slot has been taken over at another address.
var ErrReplaced = errors.New("this coordinator has been replaced")

// Member identifies the process that occupies one slot of the group. A group has a fixed, odd number
// of slots, and the Raft ID of slot i is i+1. A greater Member supersedes a lesser one.
type Member struct {
	// Generation counts the replacements of the slot's machine.
	Generation uint64 `json:"generation"`
	Address    string `json:"address"`
	// Incarnation grows with each process start.
	Incarnation uint64 `json:"incarnation"`
	// Nonce tells apart two starts that chose the same Incarnation from the same old disk.
	Nonce uint64 `json:"nonce"`
}

// Compare orders the occupants of one slot.
func (m Member) Compare(other Member) int {
	return cmp.Or(
		cmp.Compare(m.Generation, other.Generation),
		strings.Compare(m.Address, other.Address),
		cmp.Compare(m.Incarnation, other.Incarnation),
		cmp.Compare(m.Nonce, other.Nonce),
	)
}

// GetMemberID returns the ID of the machine in slot. The founders have 1 to len(members), and each committed
// replacement has an ID that the cluster has never used.
func GetMemberID(members []Member, slot int) uint64 {
	return members[slot].Generation*uint64(len(members)) + toRaftID(slot)
}

// NewFounders returns the first members of a group.
func NewFounders(addresses []string) (members []Member) {
	for _, address := range addresses {
		members = append(members, Member{Address: address})
	}
	return members
}

// ListAddresses returns the address of each slot.
func ListAddresses(members []Member) []string {
	addresses := make([]string, len(members))
	for slot, member := range members {
		addresses[slot] = member.Address
	}
	return addresses
}

// getMachine returns m without the fields that identify a process.
func (m Member) getMachine() Member { return Member{Generation: m.Generation, Address: m.Address} }

func (m Member) isSameMachine(other Member) bool { return m.getMachine() == other.getMachine() }

// Position is the end of a log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders logs by Raft's "more up to date".
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p Position) isBefore(other Position) bool { return p.Compare(other) < 0 }

// Envelope carries Raft messages from one slot to another, with the sender's durable state. It may be
// lost, delayed, reordered or duplicated.
type Envelope struct {
	From int `json:"from"`
	To   int `json:"to"`
	// Members has the greatest occupant of each slot that the sender knows.
	Members  []Member `json:"members"`
	Term     uint64   `json:"term"`
	Position Position `json:"position"`
	// IsJoining means that Members[From] may be only a request for that slot.
	IsJoining bool `json:"is_joining,omitempty"`
	// IsCurrent means that the sender has caught up since it started.
	IsCurrent bool   `json:"is_current"`
	Origin    Origin `json:"origin,omitempty"`
	// NeedsReply asks for an envelope in return, even an empty one.
	NeedsReply bool `json:"needs_reply"`
	// Messages has marshalled raftpb.Message values.
	Messages [][]byte `json:"messages"`
	// HasSnapshot obliges the transport to call Node.ReportDelivery.
	HasSnapshot bool `json:"has_snapshot"`
	// hasLogData means that Messages has an append or a snapshot. Raft rejects those that arrive out of order.
	hasLogData bool
}

func toRaftID(slot int) uint64 { return uint64(slot) + 1 }

func toSlot(raftID uint64) int { return int(raftID) - 1 }

func newConfState(slotCount int) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for slot := range slotCount {
		state.Voters = append(state.Voters, toRaftID(slot))
	}
	return state
}
