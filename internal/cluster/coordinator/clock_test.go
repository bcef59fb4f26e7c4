package coordinator

import (
	"testing"

	"lakemoor.example/crashcut/internal/cluster/replication"
)

func TestLeaderWhoseClockAMajorityContradictsHasASuccessor(t *testing.T) {
	const now, day = 1_800_000_000, 86_400
	for _, test := range []struct {
		clocks       []int64 // The first is the leader's, and 0 means no reply.
		expectedSlot int
	}{
		{[]int64{now + day}, -1},
		{[]int64{now + day, now, now + 1}, 1},
		{[]int64{now - day, now, now + 1}, 1},
		{[]int64{now + 30, now, now}, -1},
		{[]int64{now, now + day, now}, -1},
		{[]int64{now + day, now, 0}, -1},
		{[]int64{now, 0, 0}, -1},
		{[]int64{now + day, now, now - day}, -1},
		{[]int64{now + day, now + day, now, now, now}, 2},
		{[]int64{now + day, 0, now, now, 0}, -1},
	} {
		replies := make([]peerHealth, len(test.clocks))
		for slot := 1; slot < len(replies); slot++ {
			replies[slot] = peerHealth{HasFreeSpace: true, UnixSeconds: test.clocks[slot]}
		}
		members := make([]replication.MemberStatus, len(replies))
		if slot, _ := rankSuccessors(members, selectMajorityClocks(replies, test.clocks[0]), 0); slot != test.expectedSlot {
			t.Errorf("the successor for the clocks %v is slot %d, expected %d", test.clocks, slot, test.expectedSlot)
		}
	}
}

func TestOtherTransfersPreferTheClockOfTheMajority(t *testing.T) {
	const now, day = 1_800_000_000, 86_400
	for name, test := range map[string]struct {
		first, second peerHealth
		expectedSlot  int
	}{
		"no worker":            {peerHealth{HasFreeSpace: true, UnixSeconds: now + day}, peerHealth{HasFreeSpace: true, UnixSeconds: now}, 2},
		"similar worker count": {peerHealth{true, 10, now + day, false, ""}, peerHealth{true, 9, now, false, ""}, 2},
		"few workers":          {peerHealth{true, 10, now + day, false, ""}, peerHealth{true, 2, now, false, ""}, 1},
		"full disk":            {peerHealth{true, 10, now + day, false, ""}, peerHealth{false, 10, now, false, ""}, 1},
		"no majority":          {peerHealth{true, 10, now + day, false, ""}, peerHealth{true, 9, now - day, false, ""}, 1},
	} {
		replies := []peerHealth{{}, test.first, test.second}
		if slot, _ := rankSuccessorsWithClocks(make([]replication.MemberStatus, 3), replies, 0, now); slot != test.expectedSlot {
			t.Errorf("%s: the successor is slot %d, expected %d", name, slot, test.expectedSlot)
		}
	}
}
