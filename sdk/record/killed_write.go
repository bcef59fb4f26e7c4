package record

import "lakemoor.example/crashcut/internal/recorder"

// FollowsKilledWrite reports whether the fault of rank's execution has killed another rank in a write.
func FollowsKilledWrite(rank Rank) bool { return recorder.FollowsKilledWrite(rank) }
