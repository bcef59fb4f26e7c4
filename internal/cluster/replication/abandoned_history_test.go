package replication

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// newRestoredNode returns a member whose peers have reported, and whose log has one committed entry of term 1.
func newRestoredNode(t *testing.T, memberCount int) *Node {
	node := newTestNode(t, State{
		Members: make([]Member, memberCount), HardState: HardState{Term: 1, Commit: 1},
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: []byte{7: 1}}},
	})
	for slot := 1; slot < memberCount; slot++ {
		exchangeMessage(t, node, Envelope{From: slot, Term: 1, Position: Position{1, 1}}, nil)
	}
	return node
}

func TestAbandonedHistoryWithoutOverlappingTermsIsIgnored(t *testing.T) {
	node := newRestoredNode(t, 3)
	abandoned := Envelope{
		From: 1, Term: 9, Position: Position{9, 90}, CommitIndex: 90,
		Terms: []TermRecord{{Term: 9, FirstIndex: 80, LeaderNonce: 2, IsPartial: true, IsLegacy: true}},
	}
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(uint64(10)), LogTerm: new(uint64(9)), Index: new(uint64(90))}
	for _, reply := range exchangeMessage(t, node, abandoned, request) {
		if reply.GetType() == raftpb.MsgVoteResp && !reply.GetReject() {
			t.Error("the member voted for a log that has no term record in common with its own")
		}
	}
}

func TestEmptyDiskDoesNotRelayTheMembersOfAnAbandonedHistory(t *testing.T) {
	intactNode, emptyNode := newRestoredNode(t, 5), newTestNode(t, State{Slot: 3, Members: make([]Member, 5)})
	abandoned := Envelope{
		From: 4, Term: 2, Position: Position{2, 9}, CommitIndex: 9, Terms: []TermRecord{{Term: 2, FirstIndex: 1}},
		Members: slices.Repeat([]Member{{Incarnation: 9}}, 5), IsQuerying: true,
	}
	if exchangeMessage(t, intactNode, abandoned, nil); intactNode.raft == nil {
		t.Fatal("the intact member did not ignore the envelope of the abandoned history")
	}
	abandoned.To = 3
	exchangeMessage(t, emptyNode, abandoned, nil)
	if exchangeMessage(t, intactNode, Envelope{From: 3, Members: emptyNode.members}, nil); intactNode.raft == nil {
		t.Error("the relayed incarnations stopped the intact member")
	}
}

func TestTermRecordsOutlastAnyNumberOfElections(t *testing.T) {
	var entries []*raftpb.Entry
	for term := range uint64(1000) {
		entries = append(entries, &raftpb.Entry{Term: new(term + 1), Index: new(term + 1), Data: []byte{7: 2}})
	}
	directory := t.TempDir()
	disk, _, err := OpenDisk(directory)
	requireNoError(t, err)
	for _, termCount := range []int{1, 1000, 1000} {
		requireNoError(t, disk.Save(Update{Members: make([]Member, 3), Terms: recordTerms(nil, entries[:termCount])}))
	}
	requireNoError(t, disk.Close())
	disk, state, err := OpenDisk(directory)
	requireNoError(t, err)
	defer disk.Close()
	abandoned := &Envelope{From: 1, Members: state.Members, Position: Position{1000, 1000}, CommitIndex: 1000, Terms: state.Terms}
	if len(state.Terms) != 1000 || !newRestoredNode(t, 3).hasOtherHistory(abandoned) {
		t.Errorf("the disk has %d term records, expected 1000 that contradict the restored log", len(state.Terms))
	}
}

func TestQueryingReplacementWithALogNeedsASecondMember(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3)})
	members := []Member{{}, {}, {Generation: 1, Address: "replacement"}}
	requireAdoption := func(isExpected bool, senderSlots ...int) {
		t.Helper()
		for _, slot := range senderSlots {
			exchangeMessage(t, node, Envelope{From: slot, Members: members, Position: Position{2, 9}, IsQuerying: true}, nil)
		}
		if isAdopted := node.members[2] == members[2]; isAdopted != isExpected {
			t.Fatalf("after envelopes of the slots %v, isAdopted is %t", senderSlots, isAdopted)
		}
	}
	for range 2 * electionTicks {
		node.Tick()
	}
	requireAdoption(false, 2, 2)
	requireAdoption(true, 1, 2)
}
