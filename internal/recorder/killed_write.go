package recorder

import "lakemoor.example/crashcut/sdk/trace"

// FollowsKilledWrite reports whether the fault of rank's execution has killed another rank in a write.
func FollowsKilledWrite(rank Rank) bool {
	traced, isTraced := rank.(*tracedRank)
	if !isTraced || !traced.recorder.isAfterFault() {
		return false
	}
	for _, other := range traced.recorder.ranks {
		if other != traced && other.isKilled && other.hasLastCall && traced.recorder.trace.Calls[other.lastCall].Name == trace.FailedPrefix+"write" {
			return true
		}
	}
	return false
}
