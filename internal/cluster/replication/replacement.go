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
//  1. A replacement names itself in its envelopes, which is only a request. No member is believed about its own Generation.
//  2. The leader proposes the request if the slot's occupant has been silent for replacementSilenceTicks. Applying the
//     entry changes the slot. The replacement then joins like any member with an empty disk (see recovery.go).
//  3. A starting member may need the report of that occupant before there can be a leader. The request declares that disk
//     lost, so it waives the report while it is repeated, unless a majority of the disks would then be lost.
//  4. A member that lacks the entry learns of it from others. They may belong to a history that a restore has abandoned,
//     which an empty or old log does not contradict. So it believes only senders that it already knows (see ConfirmMembers).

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

// MemberClaim has the occupants that the process in Slot names.
type MemberClaim struct {
	Slot    int      `json:"slot"`
	Members []Member `json:"members"`
	// IsQuerying is Envelope.IsQuerying. The disk of such a process may be of an abandoned history.
	IsQuerying bool `json:"is_querying,omitempty"`
}

// hasKnownSender excludes a replacement that neither known nor configuredAddresses names, because a restore may have undone it.
func (c MemberClaim) hasKnownSender(known []Member, configuredAddresses []string) bool {
	sender := c.Members[c.Slot]
	return len(c.Members) == len(known) && (sender.isSameMachine(known[c.Slot]) || slices.Contains(configuredAddresses, sender.Address) ||
		sender.Generation == 0 && known[c.Slot].Address == "")
}

// ConfirmMembers returns known with the later machines that claims confirm. The zero Member in known is an unknown occupant.
// A replacement must be named from other slots: by one known sender that has completed its peer state query, or by so many
// that they are a majority with the caller, and so include an intact disk.
func ConfirmMembers(known []Member, claims []MemberClaim, configuredAddresses []string) []Member {
	claims = slices.DeleteFunc(slices.Clone(claims), func(claim MemberClaim) bool { return !claim.hasKnownSender(known, configuredAddresses) })
	members := slices.Clone(known)
	for slot := range members {
		claimCounts := map[Member]int{}
		for _, claim := range claims {
			machine := claim.Members[slot].getMachine()
			isConfirmed := machine.Generation == 0 && members[slot].Address == ""
			if machine.Generation > 0 && claim.Slot != slot {
				claimCounts[machine]++
				isConfirmed = !claim.IsQuerying || claimCounts[machine] >= len(members)/2
			}
			if isConfirmed && machine.Compare(members[slot]) > 0 {
				members[slot] = machine
			}
		}
	}
	return members
}

// adoptMembers merges the members of envelope that the node may believe. Unless isCompared, which means that the sender's log
// does not contradict the node's, these are only incarnations.
func (n *Node) adoptMembers(envelope *Envelope, isCompared bool) error {
	claim := MemberClaim{Slot: envelope.From, Members: envelope.Members, IsQuerying: envelope.IsQuerying}
	if !claim.IsQuerying && claim.Members[claim.Slot].Generation > n.members[claim.Slot].Generation && n.isCurrent {
		n.isPeerQueryDue = true // Only the others can confirm the sender, and followers send nothing unless asked.
	}
	if !claim.hasKnownSender(n.members, n.config.ConfiguredAddresses) {
		return nil
	}
	var claims []MemberClaim
	if isCompared && claim.IsQuerying {
		n.peers[claim.Slot].namedMembers = claim.Members
		for slot, peer := range n.peers {
			// The delay lets a running majority answer first.
			if peer.namedMembers != nil && n.raft == nil && n.tick > electionTicks {
				claims = append(claims, MemberClaim{Slot: slot, Members: peer.namedMembers, IsQuerying: true})
			}
		}
	} else if isCompared {
		own, occupant := n.members[n.slot], claim.Members[n.slot]
		if n.isJoining() && occupant.Generation == own.Generation && occupant.Address != own.Address {
			return newReplacedError(own, occupant) // The group has committed another request for the slot.
		}
		claims = append(claims, claim)
	}
	members := ConfirmMembers(n.members, claims, n.config.ConfiguredAddresses)
	for slot, member := range claim.Members {
		// An occupant whose report is waived cannot announce its own incarnation.
		isRelayed := isCompared && (!claim.IsQuerying || n.isReportWaived(n.peers[slot]))
		if member.isSameMachine(members[slot]) && (isRelayed || slot == claim.Slot || slot == n.slot) {
			members[slot] = member
		}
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
	isRequest := envelope.IsQuerying && envelope.Position.Index == 0 &&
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

// canWaiveOtherReports reports whether each peer outside reporters is being replaced, and a majority of the disks shows no loss.
func (n *Node) canWaiveOtherReports(reporters []peer) bool {
	waivedCount, intactCount := 0, 0
	if n.wasCurrent || n.log.getPosition().Index > 0 {
		intactCount++
	}
	for _, peer := range n.peers {
		if n.isReportWaived(peer) {
			waivedCount++
		} else if peer.report != nil && (peer.report.WasCurrent || peer.report.Position.Index > 0) {
			intactCount++
		}
	}
	return len(reporters)+waivedCount == len(n.members)-1 && intactCount > len(n.members)/2
}

// applyReplacement changes a slot unless an earlier entry has taken that Generation.
func (n *Node) applyReplacement(data []byte) error {
	var entry replacementEntry
	if err := json.Unmarshal(data, &entry); err != nil || entry.Member.Generation <= n.members[entry.Slot].Generation {
		return err
	}
	members := slices.Clone(n.members)
	members[entry.Slot] = entry.Member
	return n.mergeMembers(members)
}

// AnswerNonMember returns nil, or the node's members and log if the sender of envelope does not occupy its slot. No
// envelope goes to such a sender, so the transport passes the result to its ReceiveAnswer.
func (n *Node) AnswerNonMember(envelope Envelope) *Envelope {
	if !n.isAddressee(&envelope) || envelope.Members[envelope.From].isSameMachine(n.members[envelope.From]) {
		return nil
	}
	answer := &Envelope{From: n.slot, To: envelope.From, Members: slices.Clone(n.members), IsQuerying: n.raft == nil}
	n.describeLog(answer, 0)
	return answer
}

// ReceiveAnswer handles a result of AnswerNonMember. An error stops the node.
func (n *Node) ReceiveAnswer(answer *Envelope) error {
	if !n.isAddressee(answer) || n.hasOtherHistory(answer) {
		return nil
	}
	n.peers[answer.From].report = nil // The peer has lost the state that it reported, so it needs a TermsIndex of 0.
	return n.adoptMembers(answer, true)
}
