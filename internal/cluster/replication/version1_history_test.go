package replication

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"lakemoor.example/crashcut/test/testutil"
)

// contradictsVersion1Disk compares a peer's records with a disk that has a snapshot at index 20 of term 3, and then entries.
func contradictsVersion1Disk(t *testing.T, record TermRecord, entries ...*raftpb.Entry) bool {
	state := State{Members: make([]Member, 3), Snapshot: Snapshot{Position: Position{Term: 3, Index: 20}}, Entries: entries}
	log := testutil.RequireValue(newMemoryLog(state))(t)
	own := &Envelope{Term: 3, Position: log.getPosition(), CommitIndex: log.hardState.Commit, Terms: log.terms}
	peer := &Envelope{Term: record.Term, Position: Position{Term: record.Term, Index: 30}, CommitIndex: 30, Terms: []TermRecord{record}}
	return own.contradictsLog(peer) || peer.contradictsLog(own)
}

func TestVersion1DiskContradictsOnlyAnotherHistory(t *testing.T) {
	id := requestID{7: 1}
	command := &raftpb.Entry{Term: new(uint64(3)), Index: new(uint64(21)), Data: id[:]}
	for record, expected := range map[TermRecord]bool{
		{Term: 3, FirstIndex: 10, LeaderNonce: 1}:                  false,
		{Term: 3, FirstIndex: 15, LeaderNonce: 1, IsPartial: true}: false,
		{Term: 3, FirstIndex: 25, LeaderNonce: 1, IsPartial: true}: false,
		{Term: 4, FirstIndex: 25, LeaderNonce: 2, IsPartial: true}: false,
		{Term: 3, FirstIndex: 10, LeaderNonce: 2}:                  true,
		{Term: 3, FirstIndex: 25}:                                  true,
		{Term: 4, FirstIndex: 10}:                                  true,
	} {
		record.IsLegacy = true
		if actual := contradictsVersion1Disk(t, record, command); actual != expected {
			t.Errorf("the contradiction with %+v is %t, expected %t", record, actual, expected)
		}
	}
}

func TestVersion1DiskThatEndsAtItsSnapshotContradictsAnotherHistory(t *testing.T) {
	if !contradictsVersion1Disk(t, TermRecord{Term: 3, FirstIndex: 10, LeaderNonce: 2}) {
		t.Error("the disk joins a history that has reused its term")
	}
	if !contradictsVersion1Disk(t, TermRecord{Term: 2, FirstIndex: 25, LeaderNonce: 2}) {
		t.Error("the disk can win an election against a longer history with earlier terms")
	}
}

func TestLegacyEntriesAreNotKeptForAnotherLog(t *testing.T) {
	node := newTestNode(t, State{
		Members: make([]Member, 1), HardState: HardState{Term: 3}, Snapshot: Snapshot{Position: Position{3, 20}},
	})
	node.config.SnapshotThreshold = 1 << 30
	testutil.RequireValue(node.Flush())(t)
	write := node.BeginSnapshot()
	if write == nil || node.BeginSnapshot() != nil {
		t.Fatal("the first term after the upgrade did not begin exactly one snapshot")
	}
	requireNoError(t, node.FinishSnapshot(testutil.RequireValue(write())(t)))
	if _, err := node.log.Term(20); err == nil {
		t.Error("the leader can extend any log that ends at index 20 of term 3")
	}
}

func TestFollowerAddsNoNonceToTheTermOfAnEarlierRelease(t *testing.T) {
	node := newTestNode(t, State{Members: make([]Member, 3)})
	exchangeMessage(t, node, Envelope{From: 2}, nil)
	entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}}
	exchangeMessage(t, node, Envelope{From: 1}, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(1)), Entries: entries})
	if expected := (TermRecord{Term: 1, FirstIndex: 1, IsLegacy: true}); len(node.log.terms) != 1 || node.log.terms[0] != expected {
		t.Errorf("the term records are %+v, expected %+v", node.log.terms, expected)
	}
}

// The peer's history has abandoned the disk's term 3, and begins with a snapshot of term 4.
func TestVersion1HistoriesWithoutACommonTermContradict(t *testing.T) {
	var violation error
	if !contradictsVersion1Disk(t, TermRecord{Term: 4, FirstIndex: 25, LeaderNonce: 2, IsPartial: true, IsLegacy: true}) {
		violation = errors.New("the logs count as one history")
	}
	testutil.ExpectKnownBug(t, "two histories of earlier releases can be mixed at the first start", violation)
}
