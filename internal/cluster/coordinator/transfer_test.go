package coordinator

import (
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

func TestSuccessorHasARecentLog(t *testing.T) {
	replies := []peerHealth{
		{}, {HasFreeSpace: true, WorkerCount: 9}, {HasFreeSpace: true, WorkerCount: 5}, {HasFreeSpace: true, WorkerCount: 5},
	}
	members := []replication.MemberStatus{{LogIndex: 1000}, {LogIndex: 10}, {LogIndex: 900}, {LogIndex: 990}}
	for requiredIndex, expectedSlot := range map[uint64]int{10: 1, 800: 3, 995: -1} {
		if slot, _ := rankSuccessors(members, replies, requiredIndex); slot != expectedSlot {
			t.Errorf("the successor for the index %d is slot %d, expected %d", requiredIndex, slot, expectedSlot)
		}
	}
}

func TestAnyMajorityOfUnreachedWorkersCausesATransfer(t *testing.T) {
	for counts, expected := range map[[3]int]bool{{4, 0, 6}: true, {499, 0, 501}: true, {5, 0, 5}: false, {9, 9, 10}: false} {
		s, isDue := &Server{}, false
		for range minorityCheckCount {
			isDue = s.observeWorkerCounts(counts[0], counts[1], counts[2])
		}
		if isDue != expected {
			t.Errorf("for the worker counts %v, isDue is %t", counts, isDue)
		}
	}
}

func TestLeaderWithoutAMajorityIsDeposed(t *testing.T) {
	own := api.Leader{Address: "a", Term: 3}
	var monitor leadershipMonitor
	if monitor.isDeposed(own, []api.Leader{own, own, {}}) || !monitor.isDeposed(own, []api.Leader{own, {Address: "b", Term: 4}, {}}) {
		t.Error("expected a deposition by a later term, and none by one silent coordinator")
	}
	for count := 1; count <= unconfirmedCheckCount; count++ {
		if isDeposed := monitor.isDeposed(own, []api.Leader{own, {}, {}}); isDeposed != (count == unconfirmedCheckCount) {
			t.Errorf("after %d checks without a majority, isDeposed is %t", count, isDeposed)
		}
	}
}

func TestLaterTermOfAMinorityDeposesNoLeader(t *testing.T) {
	own := api.Leader{Address: "a", Term: 3}
	var monitor leadershipMonitor
	for range 2 * unconfirmedCheckCount {
		if monitor.isDeposed(own, []api.Leader{own, own, {Term: 9}}) {
			t.Fatal("a leader with 2 of 3 supporters is deposed")
		}
	}
}
