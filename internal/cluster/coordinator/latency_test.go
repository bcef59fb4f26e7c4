package coordinator

import (
	"testing"
	"time"
)

func TestOnlyAPersistentlySlowLeaderWithAnIdleProcessorHandsOver(t *testing.T) {
	const fast, slow = time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		leaderLatencies    []time.Duration
		followerLatency    time.Duration
		coreFraction       float64
		isTransferExpected bool
	}{
		"healthy":            {[]time.Duration{fast}, fast, 0.05, false},
		"slow":               {[]time.Duration{slow, slow, slow, fast}, fast, 0.05, true},
		"paused once":        {[]time.Duration{slow, slow, slow, slow, fast, fast, fast, fast, fast}, fast, 0.05, false},
		"all links are slow": {[]time.Duration{slow}, slow / 2, 0.05, false},
		"busy":               {[]time.Duration{slow}, fast, 1.5, false},
	} {
		var monitor latencyMonitor
		now := time.Now()
		for index := range latencyProbeCount {
			if monitor.isSlow("leader") {
				t.Errorf("%s: the leader is slow after %d probes", name, index)
			}
			elapsed := time.Duration(index) * latencyProbeInterval
			monitor.recordProbes(1, map[string]time.Duration{"leader": test.leaderLatencies[index%len(test.leaderLatencies)], "follower": test.followerLatency},
				usage{now.Add(elapsed), time.Duration(test.coreFraction * float64(elapsed))})
		}
		if actual := monitor.isSlow("leader") && monitor.isTransferDue(now); actual != test.isTransferExpected {
			t.Errorf("%s: the transfer is due: %t", name, actual)
		}
		if test.isTransferExpected && monitor.isTransferDue(now.Add(slowTransferInterval/2)) {
			t.Errorf("%s: a second transfer is due within %s", name, slowTransferInterval)
		}
	}
	if selectComplaints([]peerHealth{{}, {IsLeaderSlow: true}, {}}) != nil {
		t.Error("one follower of three coordinators is a majority")
	}
}
