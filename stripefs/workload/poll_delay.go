package workload

import (
	"slices"
	"time"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/record"
)

// roundTripTime is about the virtual time of a request in a recording.
const roundTripTime = 300 * time.Microsecond

// In a search of faults, whose servers are slower, each further poll pauses faultPollStep longer, up to faultPollLimit.
const faultPollStep, faultPollLimit = 30 * time.Millisecond, 120 * time.Millisecond

// pollCounter counts the reads and refused calls of one rank per path, since its last other call.
type pollCounter map[starlark.String]int

// getDelay returns the virtual time that a rank pauses after a call. Without it, the waiting ranks of a large job would
// fill its recording with their polls. With it, they together poll about as fast as one.
func (p pollCounter) getDelay(name string, arguments starlark.Tuple, isRefused bool, rank record.Rank) time.Duration {
	if len(arguments) == 0 || !slices.Contains(getLoggedNames(), name) {
		return 0
	}
	path, isPath := arguments[0].(starlark.String)
	if !isPath || !isRefused && !slices.Contains(pathReadNames, name) {
		clear(p)
		return 0
	}
	p[path]++
	if record.IsInFaultSearch(rank) {
		return min(time.Duration(p[path]-1)*faultPollStep, faultPollLimit)
	}
	return time.Duration(max(0, min(p[path]*p[path]/32, rank.GetCount()-2))) * roundTripTime
}
