package selection

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// ConfirmFailures implements record.Selector.
func (s *Selector) ConfirmFailures(recorded *trace.Trace) bool {
	count := len(s.causes)
	s.searchExecution(recorded, s.runSimilarCrashes)
	if len(s.causes) > count {
		return true
	}
	isDecided := s.searchExecution(recorded, s.exploreCrashes)
	return len(s.causes) > count || !isDecided
}

// scope selects what judgeExecution evaluates.
type scope uint8

const (
	fullScope scope = iota
	storageScope
	firstCrashScope
)

// HasNewFailure implements record.Selector.
func (s *Selector) HasNewFailure(recorded *trace.Trace) bool {
	return s.judgeExecution(recorded, fullScope)
}

// HasNewStorageFailure implements record.Selector.
func (s *Selector) HasNewStorageFailure(recorded *trace.Trace) bool {
	return s.judgeExecution(recorded, storageScope)
}

// HasStorageLimit implements record.Selector.
func (s *Selector) HasStorageLimit() bool { return s.hasStorageLimit }

// hasReachableLimit reports whether a crash reaches a limit in leaves that no higher run budget resolves.
func hasReachableLimit(table *guard.Table, leaves []explore.Leaf) bool {
	solver := table.NewSolver()
	return slices.ContainsFunc(leaves, func(leaf explore.Leaf) bool {
		return leaf.Limit != nil && leaf.Origin == nil && solver.Solve(leaf.Guard, solverStepBudget, nil) == guard.Satisfiable
	})
}

// HasNewFirstCrashFailure implements record.Selector.
func (s *Selector) HasNewFirstCrashFailure(recorded *trace.Trace) bool {
	return s.judgeExecution(recorded, firstCrashScope)
}

func (s *Selector) judgeExecution(recorded *trace.Trace, judgedScope scope) (hasNewFailure bool) {
	g, err := s.getGraph(recorded)
	if err != nil {
		return true
	}
	program, err := s.oracle.BuildProgram(trace.Indexed{Trace: g.Trace, Order: g.Order})
	if err != nil {
		return true
	}
	if judgedScope == storageScope {
		program = task.Program{
			Recovery: program.Recovery, Recover: program.Recover, Oracle: slices.DeleteFunc(slices.Clone(program.Oracle), isClientPhase),
			Scenarios: slices.DeleteFunc(slices.Clone(program.Scenarios), func(scenario task.Scenario) bool { return isClientLayer(scenario.Layer) }),
		}
	}
	knownCount := len(s.reportedFailures)
	table := guard.NewTable(g)
	failures, classes, isExplored := s.findFailures(table, program)
	if judgedScope == storageScope && !isExplored && hasReachableLimit(table, classes.Leaves) {
		s.hasStorageLimit = true
	}
	if isExplored && len(failures) > 0 { // One assertion can have several findings.
		for _, found := range explain.Explain(table, classes).ListFindings() {
			failures = append(failures, &suspect{key: failureKey{source: found.ID}, isSatisfiable: true})
		}
	}
	if index := slices.IndexFunc(recorded.Events, func(event trace.Event) bool { return event.IsRankError() }); index >= 0 {
		rankError := &task.Failure{Layer: task.Application, Message: string(recorded.Events[index].Data)}
		failures = append(failures, &suspect{key: getFailureKey(rankError), isSatisfiable: true})
	}
	if isExplored && s.oracle.SearchRestarts != nil && judgedScope != firstCrashScope {
		causes, runCount, err := s.oracle.SearchRestarts(g, program)
		s.spentWork, isExplored = s.spentWork+restartRunWork*runCount, err == nil
		for _, cause := range causes {
			failures = append(failures, &suspect{key: failureKey{source: cause}, isSatisfiable: true})
		}
	}
	for _, failure := range failures {
		if failure.isSatisfiable && !slices.Contains(s.reportedFailures, failure.key) {
			s.reportedFailures = append(s.reportedFailures, failure.key)
		}
	}
	return len(s.reportedFailures) > knownCount || !isExplored
}

// searchRetainedExecutions removes the suspects that s.unexplored has. Single images save the exploration of most.
func (s *Selector) searchRetainedExecutions() {
	for _, search := range []searchFunction{s.runSimilarCrashes, s.exploreCrashes} {
		for _, recorded := range s.unexplored {
			s.searchExecution(recorded, search)
		}
	}
	s.unexplored = nil
}

// searchFunction removes suspects that program has on g: those that are changes if findsChanges, or else the others.
// It reports whether g is known to lack the rest.
type searchFunction func(g *persistence.Graph, program task.Program, findsChanges bool) (isDecided bool)

// searchExecution applies search to the client phases and to the classifiers of restarts, where suspects need that.
func (s *Selector) searchExecution(recorded *trace.Trace, search searchFunction) (isDecided bool) {
	if len(s.suspects) == 0 {
		return true
	}
	g, err := s.getGraph(recorded)
	if err != nil {
		return false
	}
	program, err := s.oracle.BuildProgram(trace.Indexed{Trace: g.Trace, Order: g.Order})
	if err != nil {
		return false
	}
	hasSuspect := func(isChange bool) bool {
		return slices.ContainsFunc(s.suspects, func(current *suspect) bool { return current.key.isChange() == isChange })
	}
	program.Oracle = slices.DeleteFunc(slices.Clone(program.Oracle), func(phase task.Phase) bool {
		return !isClientPhase(phase) && (!phase.AllowsWrites || !phase.IsPrerequisite) // Clients read what such a phase writes.
	})
	isDecided = !hasSuspect(false) || search(g, program, false)
	for _, scenario := range program.Scenarios {
		if hasSuspect(true) && scenario.BuildClassifier != nil {
			classifier := task.Program{Recovery: program.Recovery, Oracle: append(scenario.BuildClassifier(changePhase.Name), changePhase)}
			isDecided = search(g, classifier, true) && s.confirmInterruptions(g, program, classifier) && isDecided
		}
	}
	return isDecided
}

// runSimilarCrashes is a searchFunction that runs one image per suspect, for its latest cube. An image shows no cause, so it confirms
// only a suspect that one sync removes.
// It finds no changes, which have other keys on an image.
func (s *Selector) runSimilarCrashes(g *persistence.Graph, program task.Program, findsChanges bool) bool {
	if findsChanges || !hasSameCalls(s.first, g.Trace) {
		return false
	}
	builder := image.NewBuilder(g)
	for _, current := range slices.Clone(s.suspects) {
		if current.key.isChange() || current.remainder != nil || !slices.Contains(s.suspects, current) {
			continue
		}
		pair := s.graph.FindSimilarCrash(g, s.getLatestCube(current))
		hasExecuted := func(event int32) bool { return pair.Contains(g.GetEventNode(event)) }
		failures, _ := task.RunProgram(program, builder.Build(pair).GetDisks(), hasExecuted)
		for index := range failures {
			key := getFailureKey(&failures[index])
			if position := s.findSuspect(key); position >= 0 {
				for _, site := range s.findMissingSync(s.suspects[position]) {
					s.addCause(cause{key: key, pending: site, deadline: ownReturn})
				}
			}
		}
	}
	return false
}

// exploreCrashes is a searchFunction.
func (s *Selector) exploreCrashes(g *persistence.Graph, program task.Program, _ bool) bool {
	if s.hasUndecidedExecution {
		return false
	}
	table := guard.NewTable(g)
	failures, _, isExplored := s.findFailures(table, program)
	s.hasUndecidedExecution = !isExplored
	for _, failure := range failures {
		s.addExecutionCauses(table, failure)
		isExplored = isExplored && !failure.isUndecided
	}
	return isExplored
}
