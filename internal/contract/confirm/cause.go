package confirm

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

// An assertion can fail for several causes, and a user may accept one of them. So it stays a suspect for the crashes
// that would remain if the causes in the retained executions were fixed.

// Cause is a missing constraint between two lines, in a form that applies to every graph of a workload: the changes of
// the calls at Pending must persist by Deadline. Without Pending, it stands for all failures of Assertion.
type Cause struct {
	Assertion Assertion
	// Trigger is zero unless Deadline names it.
	Pending, Trigger CallSite
	Deadline         deadline
}

// CallSite identifies the calls of one call stack in every execution.
type CallSite struct {
	Name string
	Site trace.Site
}

// GetCallSite returns the site of a call of t.
func GetCallSite(t *trace.Trace, call *trace.Call) CallSite {
	if call.Site == trace.None {
		return CallSite{Name: call.Name}
	}
	return CallSite{call.Name, t.Sites[call.Site]}
}

type deadline uint8

const (
	ownReturn deadline = iota
	ownBeginning
	// precedingTrigger is the beginning of the rank's previous call at cause.trigger.
	precedingTrigger
	// concurrentTrigger is that of any call at cause.trigger in the same phase, or else in the latest earlier phase that
	// has one.
	concurrentTrigger
	// traceStart is the deadline of a call without which the initial disks fail.
	traceStart
	// forbiddenCall replaces the deadline of a call that no later one repairs: it must not begin.
	forbiddenCall
)

// findCause returns the cause of the crash that model describes, which satisfies failing.
func findCause(table *guard.Table, assertion Assertion, failing guard.Guard, model guard.Cube) Cause {
	g := table.GetGraph()
	fails := func(set persistence.Set) bool { return table.Evaluate(failing, set) }
	witness, found := finding.Explain(g, model.BuildSmallestPair(g), fails)
	pending, trigger := finding.GetCall(g, task.Application, found.First), finding.GetCall(g, task.Application, found.Second)
	if found.Kind == report.Atomicity {
		pending, trigger = trigger, pending
	}
	result := Cause{Assertion: assertion}
	switch {
	case pending != nil && witness.Contains(g.GetEventNode(pending.End)):
		result.Deadline = ownReturn
	case pending == nil && trigger == nil:
		return result
	case pending == nil:
		result.Deadline, pending = forbiddenCall, trigger
	case trigger == nil:
		result.Deadline = traceStart
	case trigger == pending:
		result.Deadline = ownBeginning
	case trigger.Rank == pending.Rank:
		result.Deadline, result.Trigger = precedingTrigger, GetCallSite(g.Trace, trigger)
	default:
		result.Deadline, result.Trigger = concurrentTrigger, GetCallSite(g.Trace, trigger)
	}
	result.Pending = GetCallSite(g.Trace, pending)
	return result
}

// addDeadlines adds to hasPassed, for each call at c.Pending, the condition that its deadline has passed.
func (c Cause) addDeadlines(table *guard.Table, hasPassed []guard.Guard) {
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
		site, phase := GetCallSite(g.Trace, call), phases[call.Rank]
		if site == c.Pending {
			pendingCalls = append(pendingCalls, pendingCall{index, phase, rankTriggers[call.Rank]})
		}
		if site == c.Trigger {
			hasBegun := hasExecuted(call.Begin)
			rankTriggers[call.Rank], phaseTriggers[phase] = []guard.Guard{hasBegun}, append(phaseTriggers[phase], hasBegun)
		}
		if call.Name == "barrier" {
			phases[call.Rank]++
		}
	}
	for _, pending := range pendingCalls {
		switch call := &g.Trace.Calls[pending.index]; c.Deadline {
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

// remainder is the crashes of one graph that lack some causes.
type remainder struct {
	table     *guard.Table
	condition guard.Guard
	// rewrite returns a guard that equals its argument where condition holds. The loss of a change there includes that its
	// deadline has not passed, so the order of the graph refutes it without a search over the clauses of condition.
	rewrite func(guard.Guard) guard.Guard
}

// excludeCauses returns the crashes that lack the causes of assertion. callNodes has the persist nodes of each call.
// tails is nil unless table has a contract graph.
func excludeCauses(
	table *guard.Table, callNodes [][]persistence.Node, tails []graph.Change, assertion Assertion, causes []Cause,
) remainder {
	hasPassed := slices.Repeat([]guard.Guard{guard.False}, len(callNodes))
	hasBegun, conditions := slices.Clone(hasPassed), []guard.Guard(nil)
	for _, known := range causes {
		switch {
		case known.Assertion != assertion:
		case known == Cause{Assertion: assertion}:
			return remainder{table, guard.False, func(guard.Guard) guard.Guard { return guard.False }}
		case known.Deadline == forbiddenCall:
			known.addDeadlines(table, hasBegun)
		default:
			known.addDeadlines(table, hasPassed)
		}
	}
	isForced := slices.Repeat([]guard.Guard{guard.False}, table.GetGraph().GetNodeCount())
	for index, nodes := range callNodes {
		if hasPassed[index] == guard.False {
			continue
		}
		for _, node := range nodes {
			isForced[node] = hasPassed[index]
		}
		hasPersisted := table.And(listLiterals(table, guard.Cube{In: nodes})...)
		conditions = append(conditions, table.Or(hasPassed[index].Not(), hasPersisted))
	}
	for _, tail := range tails { // On real servers, the length of a sector is a change of the write that extends it.
		isExtended := guard.False
		for _, index := range tail.ExtendingCalls {
			isExtended = table.Or(isExtended, hasPassed[index])
		}
		if g := table.GetGraph(); isExtended != guard.False {
			isDurable := table.And(isExtended, table.NewLiteral(g.GetEventNode(g.Trace.Calls[tail.Call].Begin)))
			isForced[tail.Node] = table.Or(isForced[tail.Node], isDurable)
			conditions = append(conditions, table.Or(isDurable.Not(), table.NewLiteral(tail.Node)))
		}
	}
	rewrite := func(f guard.Guard) guard.Guard { return f }
	if len(conditions) > 0 {
		rewrite = table.NewSubstitution(func(node persistence.Node) guard.Guard {
			return table.Or(table.NewLiteral(node), isForced[node])
		})
	}
	return remainder{table, table.And(append(conditions, table.Or(hasBegun...).Not())...), rewrite}
}

// solveUnion decides the conjunction of condition and the union of guards in r.
func (r remainder) solveUnion(guards []guard.Guard, condition guard.Guard, model *guard.Cube) guard.Answer {
	solver, result := r.table.NewSolver(), guard.Unsatisfiable
	for _, failing := range guards {
		rewritten := r.rewrite(failing)
		if rewritten != failing && solver.Solve(rewritten, solverStepBudget, nil) == guard.Unsatisfiable {
			continue
		}
		switch answer := solver.Solve(r.table.And(rewritten, condition, r.condition), solverStepBudget, model); answer {
		case guard.Satisfiable:
			return answer
		case guard.Unknown:
			result = answer
		case guard.Unsatisfiable:
		}
	}
	return result
}

// FindCauses returns the causes of suspects beyond known. table has the graph of a recorded execution.
func FindCauses(table *guard.Table, suspects []Suspect, known []Cause) []Cause {
	g, causes := table.GetGraph(), slices.Clip(known)
	callNodes := make([][]persistence.Node, len(g.Trace.Calls))
	for index := range g.Trace.Events {
		call := g.Trace.Events[index].Call
		for node, end := g.GetPersistNodes(int32(index)); node < end && call != trace.None; node++ {
			callNodes[call] = append(callNodes[call], node)
		}
	}
	for _, current := range suspects {
		for model := (guard.Cube{}); ; model = (guard.Cube{}) {
			remaining := excludeCauses(table, callNodes, nil, current.Assertion, causes)
			if remaining.solveUnion(current.Guards, guard.True, &model) != guard.Satisfiable {
				break
			}
			found := findCause(table, current.Assertion, table.And(table.Or(current.Guards...), remaining.condition), model)
			if slices.Contains(causes, found) { // Its deadline does not exclude its own crash.
				found = Cause{Assertion: current.Assertion}
			}
			causes = append(causes, found)
		}
	}
	return causes[len(known):]
}
