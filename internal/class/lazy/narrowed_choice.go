package lazy

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/base/backoff"
)

// A restart that replays a log advances several variables together, such as a sequence number and a total, where the number selects the
// entry. As counters, each would gain a value for every subset of its increments, and the solver would have to prove that their circuits
// agree. As choices with only the cases that the flow permits, they keep equal conditions.

const (
	// narrowingSiteDepth is the forkSite.depth under which addToNarrowedChoice counts its searches without an effect.
	narrowingSiteDepth = -1
	// toleratedNarrowingCount is the number of those searches from which they become ever rarer.
	toleratedNarrowingCount = 4
)

// addToNarrowedChoice returns nil unless operator, in a restart, adds to or subtracts from a choice of integers of which the flow
// excludes some cases and leaves few.
func (e *evaluator) addToNarrowedChoice(operator syntax.Token, left, right value) value {
	selected, isChoice := left.(*choice)
	if e.restart == nil || !isChoice || operator != syntax.PLUS && operator != syntax.MINUS || selected.nestedCases != nil ||
		slices.ContainsFunc(selected.cases, func(current guarded) bool {
			_, isInteger := current.value.(starlark.Int)
			return !isInteger
		}) {
		return nil
	}
	site := forkSite{e.position, narrowingSiteDepth}
	if e.ineffectiveCounts[site]++; backoff.ShouldSkipCall(e.ineffectiveCounts[site], toleratedNarrowingCount) {
		return nil
	}
	partition := listConditions(selected.cases)
	possible := e.listPossible(partition)
	if len(possible) == len(partition) || len(possible) > max(e.eagerLimit, len(partition)/2) {
		return nil
	}
	delete(e.ineffectiveCounts, site)
	addToCase := func(index int) value { return e.applyBinary(operator, selected.cases[index].value, right) }
	if len(possible) == 1 {
		return addToCase(int(possible[0]))
	}
	return e.runBranches(partition, possible, addToCase)
}
