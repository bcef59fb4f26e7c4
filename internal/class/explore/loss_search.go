package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/losssearch"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// scheduleWorkFactor multiplies the work that kills and single losses of the recorded schedule may use.
	// They expose nearly all bugs; see journal/search-past-the-budget.md.
	scheduleWorkFactor = 8
	// stepsPerWork is the number of evaluated operands that take as long as one disk call.
	stepsPerWork = 32
	// keptPathLimit bounds the total length of the searched paths that become part of a class. Each is a
	// conjunction of its own, which the solver and the tally must process.
	keptPathLimit = 1 << 14
	// failureKindLimit is the number of distinct kinds of failing paths that are kept beyond keptPathLimit.
	failureKindLimit = 16
)

// levelCoverage is the coverage entry of each losssearch.CutSpace.
var levelCoverage = [...]task.Coverage{
	losssearch.SchedulePrefixes: {
		Kind: "schedule_search_level",
		Text: "past the run budget, the search of the recorded order of events has covered",
	},
	losssearch.AllCuts: {
		Kind: string(report.SearchLevel),
		Text: "past the run budget, the search of all cuts has covered",
	},
}

// failureKind is equal for failing paths that probably have the same cause.
type failureKind struct {
	damage    string
	lossSites [losssearch.MaximumLossCount]int32
}

// lossSearch runs the abandoned paths of one function on which few operations are lost.
type lossSearch struct {
	*explorer
	// run executes the function, keepRun publishes its result, and getError returns that result.
	run, keepRun func()
	getError     func() error

	abandoned guard.Guard
	evaluator *guard.Evaluator
	guide     branch.Guide
	// keptPaths are the guards of the runs that keepRun has published.
	keptPaths    []guard.Guard
	failureKinds []failureKind
	// keptLength is the total length of those paths, and spawnLength that of the paths that have started other functions.
	keptLength, spawnLength int
}

// searchAbandonedPaths runs kills, then single losses, then double losses, and returns the pairs whose result it has kept.
func (s *lossSearch) searchAbandonedPaths() (kept guard.Guard) {
	s.abandoned, s.evaluator, s.idleEvaluator = guard.False, s.idleEvaluator, nil
	if s.evaluator == nil {
		s.evaluator = s.table.NewEvaluator()
	}
	for _, part := range s.scope.abandoned {
		s.abandoned = s.table.Or(s.abandoned, part.paths)
	}
	graph, share := s.table.GetGraph(), s.getRunShare()
	prefixes := losssearch.NewSearch(graph, s.evaluator, losssearch.SchedulePrefixes)
	cuts := losssearch.NewSearch(graph, s.evaluator, losssearch.AllCuts)
	prefixLevel, cutLevel := -1, -1
	for level := range losssearch.MaximumLossCount + 1 {
		isComplete := prefixLevel == level-1
		if level <= 1 {
			isComplete = s.searchLevel(prefixes, share, share*workPerRun*scheduleWorkFactor) && isComplete
		} else {
			isComplete = isComplete && s.searchLevel(prefixes, share, share*workPerRun)
		}
		if isComplete {
			prefixLevel = level
		}
		if cutLevel == level-1 && s.searchLevel(cuts, share, share*workPerRun) {
			cutLevel = level
		}
	}
	s.addSearchCoverage(prefixLevel, cutLevel)
	s.idleEvaluator = s.evaluator
	return s.table.Or(s.keptPaths...)
}

func (x *explorer) addSearchCoverage(prefixLevel, cutLevel int) {
	for space, level := range [...]int{losssearch.SchedulePrefixes: max(prefixLevel, cutLevel), losssearch.AllCuts: cutLevel} {
		coverage := levelCoverage[space]
		coverage.Level, coverage.HasLevel = level, true
		x.AddCoverage(coverage)
	}
}

// searchLevel reports whether the next level of search has ended within runLimit runs and workLimit work.
func (s *lossSearch) searchLevel(search *losssearch.Search, runLimit, workLimit int64) bool {
	runCount, firstStep, condition := int64(0), s.evaluator.StepCount, s.getScopeCondition()
	s.scope.work = 0
	return search.VisitNextLevel(func(pair *losssearch.Pair) bool {
		runCount++
		work := s.scope.work + (s.evaluator.StepCount-firstStep)/stepsPerWork
		isFull := s.spawnLength > keptPathLimit || s.keptLength > keptPathLimit && s.isResultNeeded()
		if runCount > runLimit || work > workLimit || isFull || s.engine.Err != nil || s.exceedsQuota(s.quota.extension) {
			return false
		}
		if pair.TestCondition(condition) {
			s.guide.NewPathLength = 0
			s.engine.RunGuidedPath(&s.guide, pair.FindAlternative, !pair.IsInClass(s.abandoned), s.run, func() { s.finishGuidedRun(pair) })
		}
		return true
	})
}

// isResultNeeded reports whether a pair can only be evaluated further if the function's result for it is kept.
func (s *lossSearch) isResultNeeded() bool {
	return s.rules.Function == taskrules.CachedQuery || s.isBlockingPhase(s.rules.PhaseIndex)
}

func (s *lossSearch) finishGuidedRun(pair *losssearch.Pair) {
	s.spawnLength += s.guide.NewPathLength
	if s.engine.IsReplaying() || !s.isNewFailureKind(pair) && s.keptLength > keptPathLimit {
		s.discardRun()
		return
	}
	s.keptPaths, s.keptLength = append(s.keptPaths, s.engine.GetPathGuard()), s.keptLength+s.engine.GetDepth()
	s.keepRun()
}

func (s *lossSearch) isNewFailureKind(pair *losssearch.Pair) bool {
	if s.getError() == nil || len(s.failureKinds) == failureKindLimit {
		return false
	}
	failure := s.describeError(s.getError()).Failure
	if failure == nil {
		return false
	}
	graph, kind := s.table.GetGraph(), failureKind{damage: failure.Damage}
	for index, node := range pair.ListLosses() {
		kind.lossSites[index] = graph.Trace.Events[graph.GetEvent(node)].Site - trace.None + 1
	}
	if slices.Contains(s.failureKinds, kind) {
		return false
	}
	s.failureKinds = append(s.failureKinds, kind)
	return true
}
