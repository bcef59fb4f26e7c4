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

// getMachine returns m without the fields that identify a process.
func (m Member) getMachine() Member { return Member{Generation: m.Generation, Address: m.Address} }

func (m Member) isSameMachine(other Member) bool { return m.getMachine() == other.getMachine() }

// Position is the end of a log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// isBefore is the negation of Raft's "at least as up to date".
func (p Position) isBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// Envelope carries Raft messages from one slot to another, with the sender's durable state. It may be
// lost, delayed, reordered or duplicated.
type Envelope struct {
	From int `json:"from"`
	To   int `json:"to"`
	// Members has the greatest occupant of each slot that the sender knows.
	Members  []Member `json:"members"`
	Term     uint64   `json:"term"`
	Position Position `json:"position"`
	// CommitIndex and Terms describe the sender's log from TermsIndex on, which the sender has committed. It is 0 if HasSnapshot.
	CommitIndex uint64       `json:"commit_index,omitempty"`
	TermsIndex  uint64       `json:"terms_index,omitempty"`
	Terms       []TermRecord `json:"terms,omitempty"`
	// IsQuerying means that the sender has not completed its peer state query.
	IsQuerying bool `json:"is_querying,omitempty"`
	// IsCurrent means that the sender has caught up since it started.
	IsCurrent bool `json:"is_current"`
	// WasCurrent is the sender's State.WasCurrent.
	WasCurrent bool `json:"was_current,omitempty"`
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
