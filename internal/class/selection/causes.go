package selection

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// An assertion can fail for several causes, and a user may accept one of them. So it stays a suspect for the crashes that would remain
// if the causes in the retained executions were fixed.

// cause is a missing constraint between two lines, in a form that applies to every graph of a workload: the changes of the calls at
// pending must persist by a deadline. Without pending, it stands for all failures of key.
type cause struct {
	key failureKey
	// trigger is zero unless deadline names it.
	pending, trigger graph.CallSite
	deadline         deadline
}

type deadline uint8

const (
	ownReturn deadline = iota
	ownBeginning
	// precedingTrigger is the beginning of the rank's previous call at cause.trigger.
	precedingTrigger
	// concurrentTrigger is that of any call at cause.trigger in the same phase, or else in the latest earlier phase that has one.
	concurrentTrigger
	// traceStart is the deadline of a call without which the initial disks fail.
	traceStart
	// forbiddenCall replaces the deadline of a call that no later one repairs: it must not begin.
	forbiddenCall
)

// findCause returns the cause of the crash that model describes, which satisfies failing.
func findCause(table *guard.Table, key failureKey, failing guard.Guard, model guard.Cube) cause {
	g := table.GetGraph()
	crash := g.NewSet()
	for _, node := range model.In {
		crash.Add(node)
	}
	g.CloseDownward(crash)
	witness, found := finding.Explain(g, crash, func(set persistence.Set) bool { return table.Evaluate(failing, set) })
	pending, trigger := finding.GetCall(g, task.Application, found.First), finding.GetCall(g, task.Application, found.Second)
	if found.Kind == report.Atomicity {
		pending, trigger = trigger, pending
	}
	result := cause{key: key}
	switch {
	case pending != nil && witness.Contains(g.GetEventNode(pending.End)):
		result.deadline = ownReturn
	case pending == nil && trigger == nil:
		return result
	case pending == nil:
		result.deadline, pending = forbiddenCall, trigger
	case trigger == nil:
		result.deadline = traceStart
	case trigger == pending:
		result.deadline = ownBeginning
	case trigger.Rank == pending.Rank:
		result.deadline, result.trigger = precedingTrigger, graph.GetCallSite(g.Trace, trigger)
	default:
		result.deadline, result.trigger = concurrentTrigger, graph.GetCallSite(g.Trace, trigger)
	}
	result.pending = graph.GetCallSite(g.Trace, pending)
	return result
}

// addDeadlines adds to hasPassed, for each call at c.pending, the condition that its deadline has passed.
func (c cause) addDeadlines(table *guard.Table, hasPassed []guard.Guard) {
	g := table.GetGraph()
	hasExecuted := func(event int32) guard.Guard { return table.NewLiteral(g.GetEventNode(event)) }
	phases, rankTriggers, phaseTriggers := map[int32]int{}, map[int32][]guard.Guard{}, map[int][]guard.Guard{}
	type pendingCall struct {
		index, phase int
		triggers     []guard.Guard
	}
	var pendingCalls []pendingCall
	for index := range g.Trace.Calls {
		call := &g.Trace.Calls[index]
		if call.Begin == trace.None {
			continue
		}
		site, phase := graph.GetCallSite(g.Trace, call), phases[call.Rank]
		if site == c.pending {
			pendingCalls = append(pendingCalls, pendingCall{index, phase, rankTriggers[call.Rank]})
		}
		if site == c.trigger {
			hasBegun := hasExecuted(call.Begin)
			rankTriggers[call.Rank], phaseTriggers[phase] = []guard.Guard{hasBegun}, append(phaseTriggers[phase], hasBegun)
		}
		if call.Name == "barrier" {
			phases[call.Rank]++
		}
	}
	for _, pending := range pendingCalls {
		switch call := &g.Trace.Calls[pending.index]; c.deadline {
		case ownReturn:
			pending.triggers = []guard.Guard{hasExecuted(call.End)}
		case ownBeginning, forbiddenCall:
			pending.triggers = []guard.Guard{hasExecuted(call.Begin)}
		case traceStart:
			pending.triggers = []guard.Guard{guard.True}
		case concurrentTrigger:
			for pending.triggers = nil; pending.triggers == nil && pending.phase >= 0; pending.phase-- {
				pending.triggers = phaseTriggers[pending.phase]
			}
		case precedingTrigger:
		}
		hasPassed[pending.index] = table.Or(hasPassed[pending.index], table.Or(pending.triggers...))
	}
}

// excludeCauses returns the crashes that lack the known causes of key. callNodes has the micro-operations of each call of the graph of table.
func (s *Selector) excludeCauses(table *guard.Table, callNodes [][]persistence.Node, key failureKey) graph.Domain {
	hasPassed := slices.Repeat([]guard.Guard{guard.False}, len(callNodes))
	hasBegun := slices.Clone(hasPassed)
	for _, known := range s.causes {
		if known.key == key && known.deadline == forbiddenCall {
			known.addDeadlines(table, hasBegun)
		} else if known.key == key {
			known.addDeadlines(table, hasPassed)
		}
	}
	remainder := graph.NewForcedDomain(table, callNodes, hasPassed)
	remainder.Condition = table.And(remainder.Condition, table.Or(hasBegun...).Not())
	return remainder
}

func listCallNodes(g *persistence.Graph) [][]persistence.Node {
	callNodes := make([][]persistence.Node, len(g.Trace.Calls))
	for index := range g.Trace.Events {
		call := g.Trace.Events[index].Call
		for node, end := g.GetPersistNodes(int32(index)); node < end && call != trace.None; node++ {
			callNodes[call] = append(callNodes[call], node)
		}
	}
	return callNodes
}

// addExecutionCauses calls addCause for the new causes of failure, whose guards are those of an execution, while its key is a suspect.
func (s *Selector) addExecutionCauses(table *guard.Table, failure *suspect) {
	callNodes, initialStepCount := listCallNodes(table.GetGraph()), table.GetSolverStepCount()
	for s.findSuspect(failure.key) >= 0 {
		var model guard.Cube
		remainder := s.excludeCauses(table, callNodes, failure.key)
		answer := solveInDomain(table, failure.guards, guard.True, remainder, &model)
		if answer != guard.Satisfiable {
			failure.isUndecided = answer != guard.Unsatisfiable
			break
		}
		found := cause{key: failure.key}
		if !failure.key.isChange() {
			found = findCause(table, failure.key, table.And(table.Or(failure.guards...), remainder.Condition), model)
		}
		if slices.Contains(s.causes, found) { // Its deadline does not exclude its own crash.
			found = cause{key: failure.key}
		}
		s.addCause(found)
	}
	s.spentWork += solverStepWork * (table.GetSolverStepCount() - initialStepCount)
}

// addCause notes that a retained execution has added, and removes its suspect if that has no other crash.
func (s *Selector) addCause(added cause) {
	if slices.Contains(s.causes, added) {
		return
	}
	s.causes = append(s.causes, added)
	index := s.findSuspect(added.key)
	if index < 0 {
		return
	}
	current := s.suspects[index]
	s.dictatedGuard, current.literals = guard.False, nil
	if added != (cause{key: added.key}) {
		current.remainder = new(s.excludeCauses(s.graph.Table, s.graph.ListCallNodes(), added.key))
		if solveInDomain(s.graph.Table, current.guards, guard.True, *current.remainder, nil) != guard.Unsatisfiable {
			return
		}
	}
	s.suspects = slices.Delete(s.suspects, index, index+1)
}

// findSuspect returns an index in s.suspects, or -1.
func (s *Selector) findSuspect(key failureKey) int {
	return slices.IndexFunc(s.suspects, func(current *suspect) bool { return current.key == key })
}
