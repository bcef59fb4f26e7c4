// Package explain groups the class engine's leaves by cause, gives each cause a witness, and selects
// the pairs on which the audit tests the classes.
package explain

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// solverStepBudget bounds the search for one witness.
const solverStepBudget = 20_000_000

// totalSolverStepBudget bounds the full searches after the first witness to about 15 s. Later ones get reducedStepBudget.
// It is a variable so that a test can lower it.
var totalSolverStepBudget int64 = 500_000_000

const reducedStepBudget = 500

// undecidedReason is the reason for a failing class of which no member was found and none was ruled out.
const undecidedReason = "no witness was found for a class that may fail (solver budget)"

// Explanation gives every state a verdict.
type Explanation struct {
	// Guards has one root per category, over states.
	Guards guard.Exported
	// Categories lists the findings by ID, then the reasons for unexplorable states.
	Categories []Category
	// IsOverReplayBudget means that shrinking ran out of whole images, so a witness may not be minimal.
	IsOverReplayBudget bool

	table              *guard.Table
	failed, unexplored guard.Guard
}

// Category is a finding or a reason for unexplorable states. Exactly one of Finding and Limit is set.
type Category struct {
	Finding *report.Finding
	Limit   *task.LimitError
	Witness persistence.Set
}

// ListFindings returns the findings of the leading categories.
func (e *Explanation) ListFindings() (findings report.Findings) {
	for _, category := range e.Categories {
		if category.Finding != nil {
			findings = append(findings, *category.Finding)
		}
	}
	return findings
}

// PredictVerdict reports whether a (cut, state) pair fails according to the classes, and whether it was explored.
func (e *Explanation) PredictVerdict(pair persistence.Set) (fails, isExplored bool) {
	return e.table.Evaluate(e.failed, pair), !e.table.Evaluate(e.unexplored, pair)
}

// explainer holds the state of one Explain call.
type explainer struct {
	table  *guard.Table
	graph  *persistence.Graph
	solver *guard.Solver
	images *imageEvaluator
	// assumeNoLoss restricts a guard to process kills, in which a micro-operation persists if it was executed.
	assumeNoLoss func(guard.Guard) guard.Guard

	// hasContractProof is whether the job completes the assumptions on its contract graphs.
	hasContractProof bool

	// solverStepLimit is 0, or the step count of table at which totalSolverStepBudget ends.
	solverStepLimit int64

	// lower is the union of the leaves of the levels that have been explained.
	lower  guard.Guard
	causes map[string]*cause
	limits map[task.LimitError][]guard.Guard
}

// Explain turns the result of explore.FindClasses into categories of states.
func Explain(table *guard.Table, result explore.Result) *Explanation {
	return explainLeaves(table, result, &imageEvaluator{unexplored: guard.False})
}

// FindCauses returns the findings of Explain, without the guards of their states.
func FindCauses(table *guard.Table, result explore.Result) []report.Finding {
	return newExplainer(table, &imageEvaluator{unexplored: guard.False}).listFindings(result)
}

// FindCausesForContract is FindCauses for a caller that passes their assumptions to CompleteAssumptions.
func FindCausesForContract(table *guard.Table, result explore.Result) []report.Finding {
	e := newExplainer(table, &imageEvaluator{unexplored: guard.False})
	e.hasContractProof = true
	return e.listFindings(result)
}

func (e *explainer) listFindings(result explore.Result) (findings []report.Finding) {
	e.assignCauses(result)
	for _, id := range slices.Sorted(maps.Keys(e.causes)) {
		findings = append(findings, *e.buildFinding(e.causes[id]))
	}
	return findings
}

func newExplainer(table *guard.Table, images *imageEvaluator) *explainer {
	e := &explainer{
		table: table, graph: table.GetGraph(), solver: table.NewSolver(), images: images,
		causes: map[string]*cause{}, limits: map[task.LimitError][]guard.Guard{},
	}
	e.hasContractProof = e.graph.Trace.Execution.HasContractVerdict()
	e.assumeNoLoss = table.NewSubstitution(func(node persistence.Node) guard.Guard {
		return table.NewLiteral(e.graph.GetEventNode(e.graph.GetEvent(node)))
	})
	return e
}

// assignCauses sets e.causes, e.limits and e.lower.
func (e *explainer) assignCauses(result explore.Result) {
	levels := make([][]explore.Leaf, 1+task.LayerCount)
	for _, leaf := range result.Leaves {
		if leaf.Limit != nil {
			e.limits[*leaf.Limit] = append(e.limits[*leaf.Limit], leaf.Guard)
		} else {
			levels[getLevel(leaf)] = append(levels[getLevel(leaf)], leaf)
		}
	}
	e.lower = guard.False
	for _, leaves := range levels {
		e.lower = e.table.Or(e.lower, e.explainLevel(leaves, e.lower))
	}
	e.mergeCauses()
}

func explainLeaves(table *guard.Table, result explore.Result, images *imageEvaluator) *Explanation {
	e := newExplainer(table, images)
	e.assignCauses(result)
	explanation := &Explanation{table: table}
	// PredictVerdict uses the reduced unions instead of the leaves, so that the audit also tests grouping and reduction.
	var roots, unions []guard.Guard
	p := projector{table: table, remainingStepCount: projectionStepBudget}
	for _, id := range slices.Sorted(maps.Keys(e.causes)) {
		c := e.causes[id]
		explanation.Categories = append(explanation.Categories, Category{Finding: e.buildFinding(c), Witness: c.examples[0].Witness})
		union := e.solver.ReduceUnion(c.guards)
		roots, unions = append(roots, p.projectFailure(e.omitStartedCalls(union), c.examples[0].Witness)), append(unions, union)
	}
	unexplored := guard.False
	for _, limit := range slices.SortedFunc(maps.Keys(e.limits), task.CompareLimits) {
		condition := table.Or(e.limits[limit]...)
		unexplored = table.Or(unexplored, condition)
		// A failure takes precedence, so a limit that only failing pairs reach has no state and needs no projection.
		if e.solver.Solve(table.And(condition, e.lower.Not()), e.limitStepBudget(solverStepBudget), nil) != guard.Unsatisfiable {
			explanation.Categories = append(explanation.Categories, Category{Limit: &limit})
			states, _ := p.projectClass(condition)
			roots = append(roots, states)
		}
	}
	if len(p.uncounted) > 0 {
		explanation.Categories = append(explanation.Categories, Category{Limit: &task.LimitError{Reason: report.TallyBudgetReason}})
		roots = append(roots, table.Or(p.uncounted...))
	}
	explanation.Guards, explanation.failed, explanation.unexplored = table.Export(roots), table.Or(unions...), unexplored
	return explanation
}

// getLevel orders failures: recovery, then each layer from the lowest. A leaf is only a finding
// where no lower level fails, because a broken lower layer explains everything above it.
func getLevel(leaf explore.Leaf) int {
	if leaf.IsRecovery {
		return 0
	}
	return 1 + max(0, leaf.Failure.Layer.GetIndex())
}

// limitStepBudget returns the budget of the next search. An execution that may still pass keeps stepBudget.
func (e *explainer) limitStepBudget(stepBudget int) int {
	if e.solverStepLimit > 0 && e.table.GetSolverStepCount() >= e.solverStepLimit {
		return min(stepBudget, reducedStepBudget)
	}
	return stepBudget
}

// findMember returns any member of the class f, and a process kill if one satisfies f.
func (e *explainer) findMember(f guard.Guard, stepBudget int) (m member, answer guard.Answer) {
	stepBudget = e.limitStepBudget(stepBudget)
	defer func() {
		if answer == guard.Satisfiable && e.solverStepLimit == 0 {
			e.solverStepLimit = e.table.GetSolverStepCount() + totalSolverStepBudget
		}
	}()
	var cube guard.Cube
	if kills := e.assumeNoLoss(f); e.solver.Solve(kills, stepBudget, &cube) == guard.Satisfiable {
		return member{kills, cube, true}, guard.Satisfiable
	}
	answer = e.solver.Solve(f, stepBudget, &cube)
	return member{f, cube, false}, answer
}

// buildCrash returns the member of cube with the smallest cut and, for that cut, the fewest losses.
func buildCrash(graph *persistence.Graph, cube guard.Cube) persistence.Set {
	crash, excluded := graph.NewSet(), graph.NewSet()
	for _, node := range cube.In {
		crash.Add(node)
	}
	for _, node := range cube.Out {
		excluded.Add(node)
	}
	graph.CloseDownward(crash)
	graph.CloseUpward(excluded)
	for event := range int32(len(graph.Trace.Events)) {
		if !crash.Contains(graph.GetEventNode(event)) {
			continue
		}
		for node, end := graph.GetPersistNodes(event); node < end; node++ {
			if !excluded.Contains(node) {
				crash.Add(node)
			}
		}
	}
	return crash
}
