package replication

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// These tests script the peers of slot 0, for interleavings that the simulation in package
// coordinator reaches too rarely.

type nullMachine struct{}

func (nullMachine) Apply(uint64, []byte) (any, error) { return nil, nil }
func (nullMachine) Capture() func() ([]byte, error) {
	return func() ([]byte, error) { return nil, nil }
}
func (nullMachine) RunExclusively(apply func() error) error { return apply() }
func (nullMachine) Restore([]byte) error                    { return nil }
func (nullMachine) GetSaveDuration() time.Duration          { return 0 }
func (nullMachine) SetLeading(bool)                         {}
func (nullMachine) Save(Update) error                       { return nil }
func (nullMachine) WriteSnapshot(Snapshot) error            { return nil }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestNode(t *testing.T, state State) *Node {
	node, err := NewNode(
		Config{State: state, Storage: nullMachine{}, StateMachine: nullMachine{}, Nonce: 1, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	return node
}

// exchangeMessage delivers envelope with message, if not nil, and returns the Raft messages that result.
func exchangeMessage(t *testing.T, node *Node, envelope Envelope, message *raftpb.Message) (replies []*raftpb.Message) {
	envelope.Origin = cmp.Or(envelope.Origin, Established)
	if envelope.Members == nil {
		envelope.Members = slices.Clone(node.members)
	}
	if message != nil {
		message.From, message.To = new(toRaftID(envelope.From)), new(toRaftID(0))
		data, err := proto.Marshal(message)
		requireNoError(t, err)
		envelope.Messages = [][]byte{data}
	}
	requireNoError(t, node.Receive(envelope))
	outgoing, err := node.Flush()
	requireNoError(t, err)
	for _, sent := range outgoing {
		for _, data := range sent.Messages {
			replies = append(replies, &raftpb.Message{})
			requireNoError(t, proto.Unmarshal(data, replies[len(replies)-1]))
		}
	}
	return replies
}

func isVoteGranted(t *testing.T, node *Node, term uint64, position Position) bool {
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(term), LogTerm: new(position.Term), Index: new(position.Index)}
	return slices.ContainsFunc(
		exchangeMessage(t, node, Envelope{From: 1, Term: 5, Position: Position{4, 10}}, request),
		func(reply *raftpb.Message) bool {
			return reply.GetType() == raftpb.MsgVoteResp && !reply.GetReject()
		},
	)
}

func TestVotesOfNodeWithEmptyDisk(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3)})
	if isVoteGranted(t, node, 9, Position{8, 99}) {
		t.Error("voted before both peers had reported")
	}
	exchangeMessage(t, node, Envelope{From: 2, Term: 5, Position: Position{4, 12}}, nil)
	if isVoteGranted(t, node, 5, Position{4, 12}) {
		t.Error("voted in term 5, in which a former incarnation may have voted")
	}
	if isVoteGranted(t, node, 6, Position{4, 11}) {
		t.Error("voted for a log that ends before the recovery position")
	}
	if !isVoteGranted(t, node, 6, Position{4, 12}) {
		t.Error("refused a log that reaches the recovery position, which would deadlock a full restart")
	}
}

func TestNodeWithEmptyDiskRejectsDeposedLeader(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3)})
	exchangeMessage(t, node, Envelope{From: 2, Term: 5}, nil)
	entries := []*raftpb.Entry{{Term: new(uint64(4)), Index: new(uint64(1))}}
	exchangeMessage(t, node, Envelope{From: 1, Term: 4}, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(4)), Entries: entries})
	if position := node.log.getPosition(); position.Index != 0 {
		t.Errorf("appended at %v for the leader of term 4", position)
	}
}

func TestCandidateDiscardsVoteOfFormerIncarnation(t *testing.T) {
	for _, restartsVoter := range []bool{false, true} {
		node := newTestNode(t, State{Members: make([]Member, 5)})
		for slot := 1; slot < 5; slot++ {
			exchangeMessage(t, node, Envelope{From: slot}, nil)
		}
		requireNoError(t, node.raft.Campaign())
		newResponse := func(kind raftpb.MessageType) *raftpb.Message {
			return &raftpb.Message{Type: kind.Enum(), Term: new(uint64(1))}
		}
		exchangeMessage(t, node, Envelope{From: 1}, newResponse(raftpb.MsgPreVoteResp))
		exchangeMessage(t, node, Envelope{From: 2}, newResponse(raftpb.MsgPreVoteResp))
		exchangeMessage(t, node, Envelope{From: 1}, newResponse(raftpb.MsgVoteResp))
		members := slices.Clone(node.members)
		if restartsVoter {
			members[1].Incarnation++
		}
		exchangeMessage(t, node, Envelope{From: 2, Members: members}, newResponse(raftpb.MsgVoteResp))
		if isLeader := node.raft.BasicStatus().RaftState == raft.StateLeader; isLeader == restartsVoter {
			t.Errorf("restartsVoter is %t and isLeader is %t", restartsVoter, isLeader)
		}
	}
}

// forgetPeer relies on an effect of ApplyConfChange that the library documents only for committed entries.
func TestLeaderDiscardsAcknowledgementOfFormerIncarnation(t *testing.T) {
	for _, restartsFollower := range []bool{false, true} {
		node := newTestNode(t, State{Members: make([]Member, 5)})
		for slot := 1; slot < 5; slot++ {
			exchangeMessage(t, node, Envelope{From: slot}, nil)
		}
		requireNoError(t, node.raft.Campaign())
		members := slices.Clone(node.members)
		sendResponses := func(kind raftpb.MessageType, slots ...int) {
			for _, slot := range slots {
				exchangeMessage(t, node, Envelope{From: slot, Members: slices.Clone(members)},
					&raftpb.Message{Type: kind.Enum(), Term: new(uint64(1)), Index: new(uint64(1))})
			}
		}
		sendResponses(raftpb.MsgPreVoteResp, 1, 2)
		sendResponses(raftpb.MsgVoteResp, 1, 2)
		if sendResponses(raftpb.MsgAppResp, 1); restartsFollower {
			members[1].Incarnation++
		}
		if sendResponses(raftpb.MsgAppResp, 2); (node.applied.Index == 1) == restartsFollower {
			t.Errorf("restartsFollower is %t and the applied index is %d", restartsFollower, node.applied.Index)
		}
		if sendResponses(raftpb.MsgAppResp, 1); node.applied.Index != 1 {
			t.Errorf("restartsFollower is %t, and the acknowledgement of the present incarnation did not count", restartsFollower)
		}
	}
}

type countingMachine struct {
	nullMachine
	appliedCount int
}

func (m *countingMachine) Apply(uint64, []byte) (any, error) { m.appliedCount++; return nil, nil }

// The saved commit index may be behind, so a sole member must not answer from it.
func TestSoleMemberReadsAfterReplayingItsLog(t *testing.T) {
	state := State{Members: make([]Member, 1), HardState: HardState{Term: 1, Vote: 1, Commit: 1}, Origin: Established}
	for index := range uint64(3) {
		state.Entries = append(state.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, 20)})
	}
	machine := &countingMachine{}
	node, err := NewNode(Config{State: state, Storage: machine, StateMachine: machine, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	seenCount := 0
	node.Read(func(err error) { requireNoError(t, err); seenCount = machine.appliedCount })
	for range 2 {
		_, err = node.Flush()
		requireNoError(t, err)
	}
	if seenCount != 3 {
		t.Errorf("the read saw %d commands, expected 3", seenCount)
	}
}

func TestEvenGroupIsRejected(t *testing.T) {
	if _, err := NewNode(Config{State: State{Members: make([]Member, 2)}}); err == nil {
		t.Error("a group of 2 was accepted")
	}
}

// Each read causes a heartbeat, so a follower that returns can answer thousands at once.
func TestLaggingFollowerGetsItsEntriesOncePerRetry(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3)})
	exchangeMessage(t, node, Envelope{From: 1}, nil)
	exchangeMessage(t, node, Envelope{From: 2}, nil)
	requireNoError(t, node.raft.Campaign())
	respond := func(kind raftpb.MessageType) []*raftpb.Message {
		return exchangeMessage(t, node, Envelope{From: 1}, &raftpb.Message{Type: kind.Enum(), Term: new(uint64(1))})
	}
	respond(raftpb.MsgPreVoteResp)
	respond(raftpb.MsgVoteResp)
	for range appendRetryTicks {
		node.Tick()
	}
	appendCount := 0
	for range 100 {
		for _, reply := range respond(raftpb.MsgHeartbeatResp) {
			if len(reply.GetEntries()) > 0 {
				appendCount++
			}
		}
	}
	if appendCount != 1 {
		t.Errorf("100 heartbeat responses caused %d appends with entries, expected 1", appendCount)
	}
}

// The dead member may be the only other one with an entry that this node has acknowledged and lost.
func TestRestartedMemberWaitsWhileAnotherIsDead(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3), Origin: Established})
	if exchangeMessage(t, node, Envelope{From: 1, Term: 5, IsCurrent: true}, nil); node.raft != nil {
		t.Error("the member has started without the report of the third")
	}
}

// This is the condition of docs/cluster.md, and journal/bugs/cluster-five-coordinators-wait.md shows that it is necessary.
func TestMemberWaitsOnlyIfUnreachableAndStartingMembersAreAMajority(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		for unreachableCount := range memberCount {
			for startingCount := 1; startingCount+unreachableCount <= memberCount; startingCount++ {
				node := newTestNode(t, State{Members: make([]Member, memberCount), Origin: Established})
				for slot := 1; slot < memberCount-unreachableCount; slot++ {
					exchangeMessage(t, node, Envelope{From: slot, Term: 5, IsCurrent: slot >= startingCount}, nil)
				}
				expected := unreachableCount > 0 && unreachableCount+startingCount > memberCount/2
				if isWaiting := node.raft == nil; isWaiting != expected {
					t.Errorf("with %d unreachable and %d starting members of %d, isWaiting is %t, expected %t",
						unreachableCount, startingCount, memberCount, isWaiting, expected)
				}
			}
		}
	}
}

type slowStorage struct{ nullMachine }

func (slowStorage) GetSaveDuration() time.Duration { return 2 * time.Second }

func TestFollowerWithASlowDiskWaitsForItsLeadersWrite(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3)})
	node.config.Storage = slowStorage{}
	exchangeMessage(t, node, Envelope{From: 2, Term: 1}, nil)
	exchangeMessage(t, node, Envelope{From: 1, Term: 1}, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(1))})
	var silence time.Duration
	for ; node.raft.BasicStatus().Lead != raft.None; silence += TickInterval {
		node.Tick()
	}
	if silence < 6*time.Second || silence > 16*time.Second {
		t.Errorf("the follower campaigned after %s, expected 3 to 8 writes of 2s", silence)
	}
}

func TestPartlyRefilledDiskIsNotIntact(t *testing.T) {
	for _, restartsAfterPrefix := range []bool{false, true} {
		state := State{Members: make([]Member, 3)}
		if restartsAfterPrefix {
			state.HardState.Term, state.Entries = 1, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}}
		}
		node := newTestNode(t, state)
		exchangeMessage(t, node, Envelope{From: 2, Term: 1, Position: Position{1, 1}, IsCurrent: true}, nil)
		if !restartsAfterPrefix {
			exchangeMessage(t, node, Envelope{From: 1, Term: 1, Position: Position{1, 100}, IsCurrent: true}, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Term: new(uint64(1)), Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}},
			})
		}
		members := slices.Clone(node.members)
		members[1].Incarnation++
		requireNoError(t, node.Receive(Envelope{From: 1, Members: members, Origin: Emptied}))
		_, err := node.Flush()
		if requireNoError(t, err); node.log.getPosition().Index != 1 || !node.GetStatus().HasLostMajority {
			t.Errorf("restartsAfterPrefix is %t: the position is %v and the status %+v, expected index 1 and a lost majority",
				restartsAfterPrefix, node.log.getPosition(), node.GetStatus())
		}
	}
}

// Old directories on a majority must not undo what the remaining member has.
func TestMajorityWithOldDisksSupportsOnlyTheLatestLog(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 5), Origin: Established})
	for slot := 1; slot < 4; slot++ {
		exchangeMessage(t, node, Envelope{From: slot, Term: 5, Position: Position{4, 10}}, nil)
	}
	if isVoteGranted(t, node, 6, Position{4, 10}) {
		t.Error("voted without the report of the fifth member")
	}
	exchangeMessage(t, node, Envelope{From: 4, Term: 5, Position: Position{4, 12}, IsCurrent: true}, nil)
	if isVoteGranted(t, node, 6, Position{4, 10}) || !isVoteGranted(t, node, 6, Position{4, 12}) {
		t.Error("the vote did not go to the latest log alone")
	}
}
