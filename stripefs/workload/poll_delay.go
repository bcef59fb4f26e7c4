package workload

import (
	"slices"
	"time"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/record"
)

// roundTripTime is about the virtual time of a request in a recording.
const roundTripTime = 300 * time.Microsecond

// faultPollLimit is the longest pause of a poll in a search of faults, in round trips. Its servers are slower, and restart.
const faultPollLimit = 300

// getPollLimit returns the longest pause of a poll of rank, in round trips.
func getPollLimit(rank record.Rank) int {
	if record.IsInFaultSearch(rank) {
		return faultPollLimit
	}
	return rank.GetCount() - 2
}

// pollCounter counts the reads and refused calls of one rank per path, since its last other call.
type pollCounter map[starlark.String]int

// getDelay returns the virtual time that a rank pauses after a call. Without it, the waiting ranks of a large job would
// fill its recording with their polls. With it, they together poll about as fast as one.
func (p pollCounter) getDelay(name string, arguments starlark.Tuple, isRefused bool, roundTripLimit int) time.Duration {
	if len(arguments) == 0 || !slices.Contains(getLoggedNames(), name) {
		return 0
	}
	path, isPath := arguments[0].(starlark.String)
	if !isPath || !isRefused && !slices.Contains(pathReadNames, name) {
		clear(p)
		return 0
	}
	p[path]++
	return time.Duration(max(0, min(p[path]*p[path]/32, roundTripLimit))) * roundTripTime
}
