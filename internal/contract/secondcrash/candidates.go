package secondcrash

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/bitset"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// Candidate is a failing pair of crashes.
type Candidate struct {
	Failure task.Failure
	// Pair has the nodes of Evaluation.Table.
	Pair persistence.Set
	// FirstCrash has the nodes of the graph without variables. FirstCrashes has one root over them: all first crashes
	// that fail with the same second crash.
	FirstCrash   persistence.Set
	FirstCrashes guard.Exported
}

// GetSource returns the line of the assertion that failure, which is one of restart or check, breaks.
func GetSource(failure *task.Failure) string {
	source, _, _ := strings.Cut(failure.Message, ": ")
	return source
}

// ListCandidates returns pairs for each failing assertion, one per cause: the call stack after which a kill fails, or else a minimal
// set of call stacks whose changes are lost. limits are the reasons for which some pairs have no verdict.
func (e *Evaluation) ListCandidates() (candidates []Candidate, limits []task.LimitError) {
	var sources []string
	assertions := map[string][]guard.Guard{}
	for _, leaf := range e.Leaves {
		if leaf.Limit != nil {
			limits = append(limits, *leaf.Limit)
			continue
		}
		source := GetSource(leaf.Failure)
		if assertions[source] == nil {
			sources = append(sources, source)
		}
		assertions[source] = append(assertions[source], leaf.Guard)
	}
	e.startSearch(searchStepsPerRun)
	for _, source := range sources {
		found, isDecided := e.listCauses(assertions[source])
		if len(found) == 0 {
			found = append(found, e.failingPairs[source])
		}
		for _, pair := range found {
			candidates = append(candidates, e.describePair(pair, source))
		}
		if !isDecided {
			limits = append(limits, task.LimitError{Reason: causeBudgetReason, Source: source})
		}
	}
	slices.SortFunc(limits, task.CompareLimits)
	return candidates, slices.Compact(limits)
}

// lossSite is the changes of one kind that one call stack makes.
type lossSite struct {
	site string
	kind changelog.Kind
}

// listLosslessGuards returns, for each lossSite, the pairs in which it loses nothing. Names come first: real servers order
// them more than the contract does, so a pair that keeps them is more likely to be reproduced.
func (e *Evaluation) listLosslessGuards() (guards []guard.Guard) {
	var sites []lossSite
	losses := map[lossSite][]guard.Guard{}
	for _, current := range e.crash.losses {
		site := lossSite{current.change.Site, current.change.Kind}
		if losses[site] == nil {
			sites = append(sites, site)
		}
		losses[site] = append(losses[site], e.Table.And(guard.Guard(current.change.Selector), e.Table.NewLiteral(current.node)))
	}
	slices.SortStableFunc(sites, func(a, b lossSite) int { return int(a.kind) - int(b.kind) })
	for _, site := range sites {
		guards = append(guards, e.Table.Or(losses[site]...).Not())
	}
	return guards
}

// findPair is solvePassing for condition and one of guards. It decides one guard at a time, because each conflict in
// their union would propagate through the clauses of all.
func (e *Evaluation) findPair(guards []guard.Guard, condition guard.Guard) (_ persistence.Set, result guard.Answer) {
	for _, failing := range guards {
		if e.getRemainingSteps() <= 0 {
			return e.Table.GetGraph().NewSet(), guard.Unknown
		}
		e.Table.ForgetClauses()
		pair, answer := e.solvePassing(e.Table.And(failing, condition), e.solverBudget)
		if answer == guard.Satisfiable {
			return pair, answer
		}
		if answer == guard.Unknown { // The searches that exceed their budget then take two budgets in all.
			e.solverBudget, result = e.solverBudget/2, answer
		}
	}
	return e.Table.GetGraph().NewSet(), result
}

// findKill is findPair for the pairs whose second crash loses nothing. Without the losses, the sectors of a write
// have one condition, so that a proof need not visit each.
func (e *Evaluation) findKill(guards []guard.Guard, condition guard.Guard) (persistence.Set, guard.Answer) {
	if e.removeLosses == nil {
		e.removeLosses = e.Table.NewSubstitution(func(node persistence.Node) guard.Guard {
			if e.crash.getLossNode(0) <= node && node < e.crash.getLossNode(e.crash.variableCounts.losses) {
				return guard.False
			}
			return e.Table.NewLiteral(node)
		})
	}
	var kills []guard.Guard
	for _, failing := range guards {
		kills = append(kills, e.removeLosses(failing))
	}
	return e.findPair(kills, e.removeLosses(condition))
}

// listCauses returns one pair of guards per cause, and whether they have no other.
func (e *Evaluation) listCauses(guards []guard.Guard) (pairs []persistence.Set, isDecided bool) {
	lossless, remaining := e.listLosslessGuards(), guard.True
	for pair, answer := e.findKill(guards, remaining); answer == guard.Satisfiable; pair, answer = e.findKill(guards, remaining) {
		pairs, remaining = append(pairs, pair), e.Table.And(remaining, e.testLastSite(pair).Not())
	}
	for {
		pair, answer := e.findPair(guards, remaining)
		if answer != guard.Satisfiable {
			return pairs, answer == guard.Unsatisfiable
		}
		kept, passingConditions := guard.True, []guard.Guard(nil)
		for _, losesNothing := range lossless {
			if !e.Table.Evaluate(losesNothing, pair) {
				smaller, answer := e.findPair(guards, e.Table.And(remaining, kept, losesNothing))
				if answer != guard.Satisfiable {
					passingConditions = append(passingConditions, losesNothing)
					continue
				}
				pair = smaller
			}
			kept = e.Table.And(kept, losesNothing)
		}
		pairs, remaining = append(pairs, pair), e.Table.And(remaining, e.Table.Or(passingConditions...))
	}
}

func (e *Evaluation) testExecuted(change *changelog.Change) guard.Guard {
	return e.Table.And(guard.Guard(change.Selector), guard.Guard(change.IsExecuted))
}

// listExecutedChanges returns the changes that restart makes before the second crash of pair.
func (e *Evaluation) listExecutedChanges(pair persistence.Set) []*changelog.Change {
	evaluator := e.Table.NewEvaluator()
	evaluator.SetPair(pair.Contains)
	return slices.DeleteFunc(slices.Clone(e.crash.changes), func(change *changelog.Change) bool {
		return !evaluator.EvaluateFormula(guard.Guard(change.IsExecuted)) || !evaluator.EvaluateFormula(guard.Guard(change.Selector))
	})
}

// testLastSite returns the pairs whose last executed change has the call stack that it has in pair.
func (e *Evaluation) testLastSite(pair persistence.Set) guard.Guard {
	lastSite, isLast := "", guard.True
	for _, change := range e.listExecutedChanges(pair) {
		if change.Kind != changelog.Sync {
			lastSite, isLast = change.Site, guard.False
		}
	}
	for _, change := range e.crash.changes {
		if change.Kind != changelog.Sync && change.Site == lastSite {
			isLast = e.Table.Or(isLast, e.testExecuted(change))
		} else if change.Kind != changelog.Sync {
			isLast = e.Table.And(isLast, e.testExecuted(change).Not())
		}
	}
	return isLast
}

// getFirstCrash returns pair without its variables.
func (e *Evaluation) getFirstCrash(pair persistence.Set) persistence.Set {
	first := bitset.NewSet[persistence.Node](int(e.crash.first))
	for node := range pair.GetNodes() {
		if node < e.crash.first {
			first.Add(node)
		}
	}
	return first
}

func (e *Evaluation) describePair(pair persistence.Set, source string) Candidate {
	candidate := Candidate{Pair: pair, FirstCrash: e.getFirstCrash(pair)}
	for _, leaf := range e.Leaves {
		if leaf.Failure != nil && GetSource(leaf.Failure) == source && e.Table.Evaluate(leaf.Guard, pair) {
			candidate.Failure, candidate.FirstCrashes = *leaf.Failure, e.Table.Export([]guard.Guard{e.Table.And(e.Passing, e.fixSecondCrash(pair)(leaf.Guard))})
			break
		}
	}
	return candidate
}

// FindFirstCrash returns the first crash of a pair in failing. It prefers a pair whose second crash is a kill.
func (e *Evaluation) FindFirstCrash(failing guard.Guard) (persistence.Set, guard.Answer) {
	e.startSearch(searchStepsPerRun)
	pair, answer := e.findKill([]guard.Guard{failing}, guard.True)
	if answer != guard.Satisfiable {
		pair, answer = e.findPair([]guard.Guard{failing}, guard.True)
	}
	return e.getFirstCrash(pair), answer
}
