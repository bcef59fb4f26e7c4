// Package replication keeps a state machine identical on 1, 3 or 5 coordinators with Raft, and extends
// Raft to members that return with an empty or an old disk (see recovery.go).
//
// Node is the deterministic core: it has no clock, goroutine or socket. Replica runs a Node in real
// time, and Disk is its Storage.
package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Durations in ticks. Safety depends on none of them.
const (
	heartbeatTicks = 4
	// electionTicks is the lower bound of the randomized election timeout; the upper bound is twice it.
	electionTicks    = 36
	peerQueryTicks   = 4
	appendRetryTicks = 8
	readRetryTicks   = 8
	readTimeoutTicks = 120
)

const (
	// savesPerElectionTimeout covers the writes of a candidate, a voter, the new leader and a follower.
	savesPerElectionTimeout = 4
	// maximumSlowdown keeps a slowed leader's heartbeats within the shortest election timeout.
	maximumSlowdown = electionTicks/heartbeatTicks - 1
)

// Errors of Propose and Read.
var (
	// ErrNotLeader means that the command was not proposed.
	ErrNotLeader = errors.New("this coordinator is not the leader")
	// ErrLeadershipLost means that the command may or may not be applied.
	ErrLeadershipLost = errors.New("the leader changed before the command was committed")
	// ErrNoQuorum means that no leader confirmed a read in time.
	ErrNoQuorum = errors.New("this coordinator has no contact with a quorum, or has not caught up")
)

// StateMachine is what a group replicates. Its methods are called one at a time. An error stops the node.
type StateMachine interface {
	// Apply executes the command at a log index. Its result goes to the proposer.
	Apply(index uint64, command []byte) (any, error)
	// RunExclusively calls apply, which makes the calls of Apply for consecutive commands, and returns its
	// error. A state machine with concurrent readers takes its lock here, once for all of them.
	RunExclusively(apply func() error) error
	// Capture returns a function that encodes the present state, however the state changes afterwards.
	Capture() func() ([]byte, error)
	// Restore replaces the state with an encoded one.
	Restore(data []byte) error
	// SetLeading reports a change of role. A leader has applied every command of the earlier leaders.
	SetLeading(isLeading bool)
}

// Config is the input of NewNode.
type Config struct {
	// State is the content of Storage. For an empty disk the caller fills in Slot and Members.
	State        State
	Storage      Storage
	StateMachine StateMachine
	// Nonce is drawn at random for each start.
	Nonce uint64
	// SnapshotThreshold is the log growth in bytes that causes a snapshot. The size of the previous
	// snapshot is used instead if it is greater, which bounds write amplification.
	SnapshotThreshold int
	Logger            *slog.Logger
}

// Node is one member of a group. It is not safe for concurrent use. Its inputs take effect in Flush.
type Node struct {
	config  Config
	slot    int
	members []Member
	peers   []peer
	log     *memoryLog
	// raft is nil until the peer state query is complete.
	raft                   *raft.RawNode
	tick, skippedTickCount int
	// pollingStartTick is when the node last began to query or to lead, and so to expect answers from each peer.
	pollingStartTick int

	recovery
	requests

	applied Position
	// leadingTerm is the term in which the state machine was told that it leads, or 0.
	leadingTerm uint64
	origin      Origin
	// isUnsaved means that members, origin or log.hardState must be saved before the next envelope is sent.
	isUnsaved bool
	// appliedSize is the size in bytes of the entries that were applied since the last snapshot.
	appliedSize int
}

// peer is what a node knows of the present occupant of another slot.
type peer struct {
	// report is the peer's last envelope to this incarnation, without its messages.
	report         *Envelope
	reportTick     int
	isReplyPending bool
	// waiverEndTick is the tick until which the request of a replacement stands in for report.
	waiverEndTick int
	// isNew means that the messages that Raft has queued for the slot are for a former occupant.
	isNew bool
	// appendStart is the leader's term and the preceding index of the last entries sent, at appendTick.
	appendStart Position
	appendTick  int
}

// NewNode starts a new incarnation of a member.
func NewNode(config Config) (*Node, error) {
	state := config.State
	config.State = State{}
	if len(state.Members)%2 == 0 {
		return nil, fmt.Errorf("the number of coordinators is %d, expected an odd number", len(state.Members))
	}
	log, err := newMemoryLog(state)
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, slot: state.Slot, members: slices.Clone(state.Members), log: log, applied: state.Snapshot.Position}
	n.origin = state.Origin
	if n.applied.Index > 0 {
		if err := config.StateMachine.Restore(state.Snapshot.Data); err != nil {
			return nil, err
		}
	}
	n.beginPeerQuery(n.members[n.slot].Incarnation + 1)
	return n, n.evaluatePeerReports()
}

// Tick advances the node's logical clock. A node answers nothing during a write, so the clock runs slower while the disk is slow.
func (n *Node) Tick() {
	slowdown := min(int(savesPerElectionTimeout*n.config.Storage.GetSaveDuration()/(electionTicks*TickInterval)), maximumSlowdown)
	if n.skippedTickCount++; n.skippedTickCount < slowdown {
		return
	}
	n.skippedTickCount = 0
	n.tick++
	if n.raft != nil {
		n.raft.Tick()
		n.campaignAfterRestart()
	}
	if !n.isCurrent && n.tick%peerQueryTicks == 0 {
		n.isPeerQueryDue = true
	}
	n.expireReads()
}

// Receive handles an envelope from another node. An error stops the node.
func (n *Node) Receive(envelope Envelope) error {
	if !n.isAddressee(&envelope) {
		n.config.Logger.Warn("dropped an envelope of another group", "from", envelope.From, "to", envelope.To, "members", envelope.Members)
		return nil
	}
	if err := n.adoptMembers(&envelope); err != nil {
		return err
	}
	sender := &n.peers[envelope.From]
	if envelope.Members[envelope.From] != n.members[envelope.From] || envelope.Members[n.slot] != n.members[n.slot] {
		// The envelope is from or for a former incarnation. The reply corrects the sender.
		sender.isReplyPending = true
		return n.handleReplacementRequest(&envelope)
	}
	sender.isReplyPending = sender.isReplyPending || envelope.NeedsReply
	messages := envelope.Messages
	envelope.Messages = nil
	sender.report, sender.reportTick, sender.waiverEndTick = &envelope, n.tick, 0
	if err := n.evaluatePeerReports(); err != nil || n.raft == nil {
		return err
	}
	for _, data := range messages {
		message := &raftpb.Message{}
		if err := proto.Unmarshal(data, message); err != nil {
			n.config.Logger.Warn("dropped a malformed Raft message", "from", envelope.From, "error", err)
		} else if !n.isUnsafeVoteRequest(message) {
			_ = n.raft.Step(message) // Step fails only for messages that are to be dropped.
		}
	}
	return nil
}

func (n *Node) isAddressee(envelope *Envelope) bool {
	return len(envelope.Members) == len(n.members) && envelope.To == n.slot && envelope.From != n.slot && envelope.From >= 0 &&
		envelope.From < len(n.members)
}

// TransferLeadership asks the member in slot to campaign once it has the leader's whole log. Proposals fail
// meanwhile, for at most an election timeout. It has no effect on a node that does not lead.
func (n *Node) TransferLeadership(slot int) {
	if n.leadingTerm != 0 {
		n.raft.TransferLeader(toRaftID(slot))
	}
}

// ReportDelivery tells the node whether an envelope reached its destination.
func (n *Node) ReportDelivery(envelope Envelope, isDelivered bool) {
	if n.raft == nil {
		return
	}
	status := raft.SnapshotFinish
	if !isDelivered {
		status = raft.SnapshotFailure
		n.raft.ReportUnreachable(toRaftID(envelope.To))
	}
	if envelope.HasSnapshot {
		n.raft.ReportSnapshot(toRaftID(envelope.To), status)
	}
}

// Flush applies what is committed, saves what is new, and returns the envelopes to send. All the
// proposals since the previous call share one write. An error stops the node.
func (n *Node) Flush() ([]Envelope, error) {
	envelopes := make([]Envelope, len(n.members))
	n.submitRequests()
	for n.raft != nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		// Committed entries are durable on a quorum, so their proposers need not wait for this write.
		if err := n.applyReady(ready); err != nil {
			return nil, err
		}
		if err := n.saveReady(ready); err != nil {
			return nil, err
		}
		n.raft.Advance(ready)
		if err := n.packMessages(ready.Messages, envelopes); err != nil {
			return nil, err
		}
	}
	n.checkCaughtUp()
	if n.isUnsaved && !n.isJoining() { // A request for a slot ends with its process.
		if err := n.saveUpdate(Update{}); err != nil {
			return nil, err
		}
	}

	var outgoing []Envelope
	for slot, envelope := range envelopes {
		if slot != n.slot && (len(envelope.Messages) > 0 || n.peers[slot].isReplyPending || n.isPeerQueryDue) {
			envelope.From, envelope.To, envelope.Members = n.slot, slot, slices.Clone(n.members)
			envelope.Term, envelope.Position, envelope.IsJoining = n.log.hardState.Term, n.log.getPosition(), n.isJoining()
			envelope.IsCurrent, envelope.Origin, envelope.NeedsReply = n.isCurrent, n.origin, n.isPeerQueryDue
			outgoing = append(outgoing, envelope)
		}
		n.peers[slot].isReplyPending, n.peers[slot].isNew = false, false
	}
	n.isPeerQueryDue = false
	return outgoing, nil
}

func (n *Node) applyReady(ready raft.Ready) error {
	status := n.raft.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if !isLeader || status.GetTerm() != n.leadingTerm {
		n.stopLeading()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := n.config.StateMachine.Restore(ready.Snapshot.GetData()); err != nil {
			return err
		}
		n.applied, n.appliedSize = toSnapshot(ready.Snapshot).Position, 0
	}
	if len(ready.CommittedEntries) > 0 {
		if err := n.config.StateMachine.RunExclusively(func() error { return n.applyEntries(ready.CommittedEntries) }); err != nil {
			return err
		}
	}
	if isLeader && n.leadingTerm == 0 && n.applied.Term == status.GetTerm() {
		n.leadingTerm, n.pollingStartTick = status.GetTerm(), n.tick
		n.config.StateMachine.SetLeading(true)
	}
	n.finishReads(ready.ReadStates)
	return nil
}

func (n *Node) applyEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if err := n.applyEntry(entry); err != nil {
			return fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
		}
		n.applied = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		n.appliedSize += proto.Size(entry)
	}
	return nil
}

func (n *Node) stopLeading() {
	if n.leadingTerm != 0 {
		n.leadingTerm = 0
		n.config.StateMachine.SetLeading(false)
		n.failProposals(ErrLeadershipLost)
	}
}

func (n *Node) saveReady(ready raft.Ready) error {
	if !raft.IsEmptyHardState(ready.HardState) {
		n.log.hardState = HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
	}
	update := Update{Entries: ready.Entries}
	if !raft.IsEmptySnap(ready.Snapshot) {
		snapshot := toSnapshot(ready.Snapshot)
		if err := errors.Join(n.config.Storage.WriteSnapshot(snapshot), n.log.installSnapshot(snapshot)); err != nil {
			return err
		}
		update.Snapshot, update.DiscardsLog = snapshot.Position, true
	}
	if !ready.MustSync && !update.DiscardsLog {
		return nil
	}
	return errors.Join(n.saveUpdate(update), n.log.Append(ready.Entries))
}

func (n *Node) saveUpdate(update Update) error {
	update.Slot, update.Members, update.HardState = n.slot, n.members, n.log.hardState
	update.Origin, n.isUnsaved = n.origin, false
	return n.config.Storage.Save(update)
}

// packMessages adds each message to the envelope of its destination slot.
func (n *Node) packMessages(messages []*raftpb.Message, envelopes []Envelope) error {
	for _, message := range messages {
		slot := toSlot(message.GetTo())
		isSnapshot := message.GetType() == raftpb.MsgSnap
		if n.peers[slot].isNew || n.isUnsafeVoteRequest(message) || n.isRepeatedAppend(message) {
			if isSnapshot {
				n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
			}
			continue
		}
		data, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		envelopes[slot].Messages = append(envelopes[slot].Messages, data)
		envelopes[slot].HasSnapshot = envelopes[slot].HasSnapshot || isSnapshot
		envelopes[slot].hasLogData = envelopes[slot].hasLogData || isSnapshot || message.GetType() == raftpb.MsgApp
	}
	return nil
}

// isRepeatedAppend reports whether message carries entries that its destination has just been sent, and
// otherwise records it. The library answers each heartbeat response of a lagging follower with up to
// MaxSizePerMsg of the same entries, and it sends a heartbeat for each read, not only for each tick.
func (n *Node) isRepeatedAppend(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || len(message.GetEntries()) == 0 {
		return false
	}
	destination, start := &n.peers[toSlot(message.GetTo())], Position{Term: message.GetTerm(), Index: message.GetIndex()}
	if destination.appendStart == start && n.tick < destination.appendTick+appendRetryTicks {
		return true
	}
	destination.appendStart, destination.appendTick = start, n.tick
	return false
}

// postponeAppendRetry tells isRepeatedAppend that the last entries for slot may still be in transit.
func (n *Node) postponeAppendRetry(slot int) { n.peers[slot].appendTick = n.tick }

func toSnapshot(snapshot *raftpb.Snapshot) Snapshot {
	metadata := snapshot.GetMetadata()
	return Snapshot{Position: Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}, Data: snapshot.GetData()}
}
