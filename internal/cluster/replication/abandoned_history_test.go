package replication

import (
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"lakemoor.example/crashcut/test/testutil"
)

// newRestoredNode returns a member whose peers have reported, and whose log has one committed entry of term 1.
func newRestoredNode(t *testing.T, memberCount int) *Node {
	node := newTestNode(t, State{
		Members: make([]Member, memberCount), HardState: HardState{Term: 1, Commit: 1},
		Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}},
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
		Terms: []TermRecord{{Term: 9, FirstIndex: 80, LeaderNonce: 2, IsPartial: true}},
	}
	request := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(uint64(10)), LogTerm: new(uint64(9)), Index: new(uint64(90))}
	var violation error
	for _, reply := range exchangeMessage(t, node, abandoned, request) {
		if reply.GetType() == raftpb.MsgVoteResp && !reply.GetReject() {
			violation = errors.New("the member voted for a log that has no term record in common with its own")
		}
	}
	testutil.ExpectKnownBug(t, "a disk of an abandoned history whose term records begin after the restored log can overwrite it", violation)
}

func TestEmptyDiskDoesNotRelayTheMembersOfAnAbandonedHistory(t *testing.T) {
	intactNode, emptyNode := newRestoredNode(t, 5), newTestNode(t, State{Members: make([]Member, 5)})
	abandoned := Envelope{
		From: 4, Term: 2, Position: Position{2, 9}, CommitIndex: 9, Terms: []TermRecord{{Term: 2, FirstIndex: 1}},
		Members: slices.Repeat([]Member{{Incarnation: 9}}, 5),
	}
	if exchangeMessage(t, intactNode, abandoned, nil); intactNode.raft == nil {
		t.Fatal("the intact member did not ignore the envelope of the abandoned history")
	}
	exchangeMessage(t, emptyNode, abandoned, nil)
	var violation error
	if exchangeMessage(t, intactNode, Envelope{From: 3, Members: emptyNode.members}, nil); intactNode.raft == nil {
		violation = errors.New("the relayed incarnations stopped the intact member")
	}
	testutil.ExpectKnownBug(t, "with five coordinators, a disk of an abandoned history and an empty one stop the other three", violation)
}
