package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft assumes that a member remembers its votes and acknowledgements. A member cannot tell an old
// disk from a current one, so every start is treated as a loss of memory, and begins with a peer state query:
//
//  1. The node takes a new incarnation. A peer that learns of it, from any envelope, ignores the
//     former incarnation from then on and discards the votes and acknowledgements that it got from it.
//  2. The node collects the term and the log position of all other members, or of a majority of the
//     group that has itself caught up. If at most a minority has lost state, then either set has a
//     member with each term in which the node's vote counted and each entry that it helped to commit.
//  3. The node moves to the highest of these terms, without a vote to give in it. The highest of the
//     positions is its recovery position: it supports no candidate, itself included, whose log ends before that.
//
// When its own log reaches the recovery position, the node has caught up and is an ordinary member again. After a
// restart of all members, the one with the longest log is at its recovery position at once, and is elected.
//
// A majority of the disks must be intact, because a minority may be the machines that the group has replaced. A new
// cluster has that majority because its coordinators copy a Founding disk. No node starts Raft while a disk is Founding.
type recovery struct {
	recoveryPosition Position
	isCurrent        bool
	isPeerQueryDue   bool
	hasLostMajority  bool
	// caughtUpTick is when isCurrent was set.
	caughtUpTick int
}

func (n *Node) beginPeerQuery(incarnation uint64) {
	n.stopLeading()
	n.raft = nil
	n.members[n.slot].Incarnation, n.members[n.slot].Nonce = incarnation, n.config.Nonce
	n.peers = make([]peer, len(n.members))
	n.recovery = recovery{isPeerQueryDue: true}
	n.isUnsaved, n.pollingStartTick = true, n.tick
}

// mergeMembers adopts each occupant in members that supersedes the known one.
func (n *Node) mergeMembers(members []Member) error {
	for slot, member := range members {
		known := n.members[slot]
		if member.Compare(known) <= 0 {
			continue
		}
		n.members[slot], n.isUnsaved = member, true
		switch {
		case slot != n.slot:
			n.forgetPeer(slot)
		case member.Address != known.Address:
			return newReplacedError(known, member)
		default:
			// An earlier process at this address used a higher incarnation than the disk recorded.
			n.beginPeerQuery(member.Incarnation + 1)
		}
	}
	return nil
}

// forgetPeer discards all that the former occupant of slot has reported or promised.
func (n *Node) forgetPeer(slot int) {
	n.peers[slot] = peer{isNew: true, isReplyPending: true, reportTick: n.tick}
	if n.raft == nil {
		return
	}
	// Campaign and ForgetLeader step local messages, which have no error in these states.
	switch status := n.raft.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		// The library never lowers a follower's match index, except that it starts a new member at 0.
		// The intermediate configuration commits nothing early: with an odd n, a majority of n-1 is as
		// large as a majority of n.
		for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
			n.raft.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(toRaftID(slot))})
		}
	case status.RaftState == raft.StateCandidate:
		_ = n.raft.Campaign() // Restarts the count of votes.
	case status.Lead == toRaftID(slot):
		_ = n.raft.ForgetLeader()
	}
}

// evaluatePeerReports starts Raft once enough peers have reported. Later reports can lower the recovery position, which
// matters if it was an uncommitted entry whose only copy is gone.
func (n *Node) evaluatePeerReports() error {
	if n.isCurrent {
		return nil
	}
	hasNoReport := func(p peer) bool { return p.report == nil || n.isReportWaived(p) }
	reporters := slices.DeleteFunc(slices.Clone(n.peers), func(p peer) bool { return hasNoReport(p) || !p.report.IsCurrent })
	if len(reporters) <= len(n.members)/2 {
		reporters = slices.DeleteFunc(slices.Clone(n.peers), hasNoReport)
		waivedCount := len(n.peers) - len(slices.DeleteFunc(slices.Clone(n.peers), n.isReportWaived))
		if len(reporters)+waivedCount < len(n.members)-1 {
			return nil
		}
	}
	if n.hasLostMajority = n.countIntactDisks(reporters) <= len(n.members)/2; n.hasLostMajority {
		return nil
	}
	if n.origin == Founding {
		n.origin, n.isUnsaved, n.isPeerQueryDue = Established, true, true
	}
	if slices.ContainsFunc(reporters, func(p peer) bool { return p.report.Origin == Founding }) {
		return nil
	}
	var term uint64
	var recoveryPosition Position
	for _, peer := range reporters {
		term = max(term, peer.report.Term)
		if recoveryPosition.isBefore(peer.report.Position) {
			recoveryPosition = peer.report.Position
		}
	}
	switch {
	case n.raft == nil:
		n.recoveryPosition = recoveryPosition
		return n.startRaft(term)
	case recoveryPosition.isBefore(n.recoveryPosition):
		n.recoveryPosition = recoveryPosition
	}
	return nil
}

// countIntactDisks counts those among the node and reporters that show no loss. An Emptied disk may have any prefix of the log.
func (n *Node) countIntactDisks(reporters []peer) (count int) {
	own := peer{report: &Envelope{Origin: n.origin}}
	for _, p := range append(slices.Clip(reporters), own) {
		if p.report.Origin != Emptied {
			count++
		}
	}
	return count
}

func (n *Node) startRaft(highestPeerTerm uint64) (err error) {
	state := &n.log.hardState
	if highestPeerTerm > state.Term || state.Vote == raft.None {
		// A vote for itself, never requested, keeps the node from voting twice in the term.
		state.Term, state.Vote = max(state.Term, highestPeerTerm), toRaftID(n.slot)
		n.isUnsaved = true
	}
	n.config.Logger.Info("queried the other coordinators", "term", state.Term, "recovery_position", n.recoveryPosition,
		"position", n.log.getPosition())
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        toRaftID(n.slot),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   n.log,
		Applied:                   n.applied.Index,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  16 << 20,
		MaxUncommittedEntriesSize: 256 << 20,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          32 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		Logger:                    newRaftLogger(n.config.Logger),
	})
	if err == nil && len(n.members) == 1 {
		err = n.raft.Campaign()
	}
	return err
}

// isUnsafeVoteRequest reports whether message, incoming or outgoing, asks to elect a log that may lack
// an entry which this node acknowledged in a former incarnation.
func (n *Node) isUnsafeVoteRequest(message *raftpb.Message) bool {
	isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	return isVoteRequest && !n.isCurrent && Position{Term: message.GetLogTerm(), Index: message.GetIndex()}.isBefore(n.recoveryPosition)
}

func (n *Node) checkCaughtUp() {
	if !n.isCurrent && n.raft != nil && !n.log.getPosition().isBefore(n.recoveryPosition) {
		n.isCurrent, n.caughtUpTick = true, n.tick
		n.origin, n.isUnsaved = Established, n.isUnsaved || n.origin != Established
		n.config.Logger.Info("caught up with the other coordinators", "position", n.log.getPosition())
	}
}

// campaignAfterRestart spares a group that has restarted the election timeout. The members take turns. Where a
// leader exists, its followers reject the pre-vote, and no term changes.
func (n *Node) campaignAfterRestart() {
	age := n.tick - n.caughtUpTick
	if !n.isCurrent || age >= electionTicks || age%(len(n.members)*peerQueryTicks) != n.slot*peerQueryTicks+2 {
		return
	}
	if status := n.raft.BasicStatus(); status.Lead == raft.None && status.RaftState != raft.StateCandidate {
		_ = n.raft.Campaign() // It steps a local message, which has no error in these states.
	}
}
