package replication

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// Invariant: outside a replacement's own slot, each Member with a Generation above 0 comes from a committed log entry.
//
//  1. A replacement names itself in its envelopes, which is only a request while they have IsJoining.
//  2. The leader proposes the request if the slot's occupant has been silent for replacementSilenceTicks. Applying the
//     entry changes the slot. The replacement then joins like any member with an empty disk (see recovery.go).
//  3. A starting member may need the report of that occupant before there can be a leader. The request declares that disk
//     lost, so it waives the report while it is repeated.
//  4. A member that lacks the entry learns of it from any envelope, because a cluster ID has only one history.

const (
	// replacementSilenceTicks covers the time after which a leader without a quorum steps down.
	replacementSilenceTicks = 2 * electionTicks
	// replacementSequenceNumber, in a requestID, marks an entry that holds a replacementEntry instead of a command.
	replacementSequenceNumber = math.MaxUint64
)

type replacementEntry struct {
	Slot   int    `json:"slot"`
	Member Member `json:"member"`
}

// adoptMembers merges the committed members of envelope.
func (n *Node) adoptMembers(envelope *Envelope) error {
	members := slices.Clone(envelope.Members)
	if known := n.members[envelope.From]; envelope.IsJoining && !members[envelope.From].isSameMachine(known) {
		members[envelope.From] = known
	}
	own, occupant := n.members[n.slot], members[n.slot]
	if n.isJoining() && occupant.Generation == own.Generation && occupant.Address != own.Address {
		return newReplacedError(own, occupant) // The group has committed another request for the slot.
	}
	return n.mergeMembers(members)
}

func newReplacedError(replaced, occupant Member) error {
	return fmt.Errorf("%w: the slot of %s belongs to %s", ErrReplaced, replaced.Address, occupant.Address)
}

// isJoining reports whether the node's envelopes request a replacement from those who do not have it in its slot.
func (n *Node) isJoining() bool {
	return n.raft == nil && n.log.getPosition().Index == 0 && n.members[n.slot].Generation > 0
}

// handleReplacementRequest has no effect unless envelope requests the slot of a silent occupant.
func (n *Node) handleReplacementRequest(envelope *Envelope) error {
	candidate, occupant, peer := envelope.Members[envelope.From].getMachine(), n.members[envelope.From], &n.peers[envelope.From]
	isRequest := envelope.IsJoining &&
		candidate.Generation >= max(occupant.Generation, 1) && !candidate.isSameMachine(occupant)
	if !isRequest || n.tick <= max(peer.reportTick, n.pollingStartTick)+replacementSilenceTicks {
		return nil
	}
	if n.leadingTerm != 0 && candidate.Generation > occupant.Generation {
		data, err := json.Marshal(replacementEntry{Slot: envelope.From, Member: candidate})
		if err != nil {
			return err
		}
		id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.config.Nonce), replacementSequenceNumber)
		_ = n.raft.Propose(slices.Concat(id, data)) // After a dropped proposal, the candidate repeats its request.
	}
	peer.waiverEndTick = n.tick + electionTicks
	return n.evaluatePeerReports()
}

func (n *Node) isReportWaived(p peer) bool { return n.tick < p.waiverEndTick }

// applyReplacement returns members after an encoded replacementEntry, which has no effect if an earlier entry has
// taken its Generation. It does not modify members.
func applyReplacement(members []Member, data []byte) ([]Member, error) {
	var entry replacementEntry
	if err := json.Unmarshal(data, &entry); err != nil || entry.Member.Generation <= members[entry.Slot].Generation {
		return members, err
	}
	members = slices.Clone(members)
	members[entry.Slot] = entry.Member
	return members, nil
}

// AnswerNonMember returns nil, or the node's members if the sender of envelope does not occupy its slot. No
// envelope goes to such a sender, so the transport passes the result to its ReceiveAnswer.
func (n *Node) AnswerNonMember(envelope Envelope) *Envelope {
	if !n.isAddressee(&envelope) || envelope.Members[envelope.From].isSameMachine(n.members[envelope.From]) {
		return nil
	}
	return &Envelope{From: n.slot, To: envelope.From, Members: slices.Clone(n.members), IsJoining: n.isJoining()}
}

// ReceiveAnswer handles a result of AnswerNonMember. An error stops the node.
func (n *Node) ReceiveAnswer(answer *Envelope) error {
	if !n.isAddressee(answer) {
		return nil
	}
	return n.adoptMembers(answer)
}
