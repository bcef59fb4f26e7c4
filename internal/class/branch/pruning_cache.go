package branch

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

const (
	// minCachedStepCount is the number of solver steps from which a list of alternatives is cached.
	minCachedStepCount = 256
	// maxCachedAssumptionCount bounds the assumptions of a cached list. Longer paths rarely recur.
	maxCachedAssumptionCount = 7
	// maxPruningResultCount is the number of cached lists at which all are discarded.
	maxPruningResultCount = 1 << 16
)

// pruningKey identifies a read of a partition under assumptions, which are padded with guard.True.
type pruningKey struct {
	partitionID int32
	assumptions [maxCachedAssumptionCount]guard.Guard
}

// appendAlternatives appends the indexes of the guards of p that the assumptions may permit to e.alternatives.
// Many queries begin by reading the same variables, so it caches the results of expensive searches.
func (e *Engine) appendAlternatives(p *partition) {
	key, assumptions := pruningKey{partitionID: p.id}, e.solver.GetAssumptions()
	isCacheable := copy(key.assumptions[:], assumptions) == len(assumptions)
	if isCacheable && p.hasPruningResult {
		if cached, isCached := e.pruningResults[key]; isCached {
			e.alternatives = append(e.alternatives, cached...)
			return
		}
	}
	first, earlierStepCount := len(e.alternatives), e.Table.GetSolverStepCount()
	e.alternatives = e.solver.AppendPossible(e.alternatives, p.guards, pruningStepBudget)
	if isCacheable && e.Table.GetSolverStepCount()-earlierStepCount >= minCachedStepCount {
		if e.pruningResults == nil || len(e.pruningResults) == maxPruningResultCount {
			e.pruningResults = map[pruningKey][]int32{}
		}
		e.pruningResults[key], p.hasPruningResult = slices.Clone(e.alternatives[first:]), true
	}
}
