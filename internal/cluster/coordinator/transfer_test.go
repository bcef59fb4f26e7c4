package coordinator

import (
	"testing"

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
