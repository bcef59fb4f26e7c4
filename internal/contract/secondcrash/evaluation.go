package secondcrash

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// solverStepsPerRun converts the run budget to the budget of one search for a failing pair.
	solverStepsPerRun = 1 << 11
	solverStepWork    = 30
	// rankGroupSize is the minGroupSize of ownership.GroupRanks, up to which ranks are evaluated together.
	rankGroupSize = 1500
)

// Evaluation holds the pairs of crashes that do not pass.
type Evaluation struct {
	// Table has the nodes of the first crashes with their indexes, followed by the variables.
	Table *guard.Table
	// Graph is the contract graph of Table, or nil for an execution.
	Graph *graph.Graph
	// Passing is the first crashes that do not fail alone.
	Passing guard.Guard
	// Result.Leaves have a meaning only within Passing, and omit the classes that are known to be empty there.
	explore.Result
	// HasDependentRanks voids the evaluations of all groups of ranks. One for all ranks has to replace them.
	HasDependentRanks bool
	// DeferredCases are left to other evaluations.
	DeferredCases []CaseSet

	// hasJoinedGroups means that EvaluateChanges has replaced the groups of ranks by one for all ranks.
	hasJoinedGroups bool
	// crash has the changes and the losses of all explorations.
	crash *crash
	// program has the phases of restart and check, and those whose writes they read.
	program task.Program
	// recovery has run the phases before restart.
	recovery              *explore.Prefix
	runBudget             int64
	workBudget, workLimit explore.Work
	solver                *guard.Solver
	solverBudget          int
	// stepLimit is the solver step count of Table at which the current search has used its budget.
	stepLimit int64
	// WorkLimit, unless 0, is the MeasureWork past which the results are void.
	WorkLimit explore.Work
	// exploredStepCount is the solver steps of Table that Work includes.
	exploredStepCount int64
	// failingPairs has a pair that decideLeaves has found, by the source of the assertion that it breaks.
	failingPairs map[string]persistence.Set
	// removeLosses is nil, or the substitution of findKill.
	removeLosses func(guard.Guard) guard.Guard
}

// ListRankGroups returns values of explore.Options.Ranks that together cover a script. The only one is nil
// if its ranks cannot be evaluated apart.
func ListRankGroups(recorded *trace.Trace) [][]int {
	_, mayRunByRank := script.DescribeRestart(recorded.Workload)
	if mayRunByRank || script.FindListingLoop(script.ParseRestart(recorded.Workload)) != nil {
		if groups := ownership.GroupRanks(recorded, rankGroupSize); groups != nil {
			return groups
		}
	}
	return [][]int{nil}
}

// EvaluateContract evaluates the pairs whose first crash is one of the contract graph of recorded and edges. It calls
// buildPhases for the phases that read that.
// It considers only the first crashes that satisfy all roots of domain, which should exclude those that fail alone.
// cases is nil, or one of the DeferredCases of an evaluation with equal arguments. Of options, only RunBudget, WorkBudget,
// WorkLimit and Ranks apply. Past WorkLimit, the error is explore.ErrWorkLimit.
func EvaluateContract(
	recorded *trace.Trace, edges []graph.Edge, buildPhases func(*graph.Graph) []task.Phase,
	domain guard.Exported, cases *CaseSet, options explore.Options,
) (*Evaluation, error) {
	return evaluateContract(recorded, edges, buildPhases, domain, cases, options, false)
}

func evaluateContract(
	recorded *trace.Trace, edges []graph.Edge, buildPhases func(*graph.Graph) []task.Phase,
	domain guard.Exported, cases *CaseSet, options explore.Options, isJobKill bool,
) (*Evaluation, error) {
	var g *graph.Graph
	e, err := evaluatePairs(recorded, domain, cases, options, func(counts variableCounts) (_ *crash, _ task.Program, err error) {
		c := new(crash)
		g, err = graph.BuildWith(recorded, edges, func(base *trace.Trace) (extended *persistence.Graph, err error) {
			extended, c.variables, err = appendVariables(base, counts)
			return extended, err
		})
		if err != nil {
			return nil, task.Program{}, err
		}
		c.table = g.Table
		if isJobKill {
			c.kill = g.NewJobKill()
		}
		return c, task.Program{Oracle: buildPhases(g)}, nil
	})
	if err == nil {
		e.Graph = g
	}
	return e, err
}

// EvaluateExecution is EvaluateContract for the first crashes of a recorded execution, which program recovers.
func EvaluateExecution(
	recorded *persistence.Graph, program task.Program, domain guard.Exported, options explore.Options,
) (*Evaluation, error) {
	return evaluatePairs(recorded.Trace, domain, nil, options, func(counts variableCounts) (*crash, task.Program, error) {
		extended, added, err := appendVariables(recorded.Trace, counts)
		if err != nil {
			return nil, program, err
		}
		return &crash{variables: added, table: guard.NewTable(extended)}, program, nil
	})
}

// exploreRecovery runs the recovery of program and the phases whose writes restart reads. The phases of restart and check remain.
func (e *Evaluation) exploreRecovery(program task.Program, hasExecuted func(int32) bool) (err error) {
	restart := slices.IndexFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer == task.Application && phase.AllowsWrites })
	var writing, application []task.Phase
	for index, phase := range program.Oracle {
		if index < restart && phase.AllowsWrites {
			writing = append(writing, phase)
		} else if restart >= 0 && index >= restart && phase.Layer == task.Application {
			application = append(application, phase)
		}
	}
	program.Oracle = slices.Concat(writing, application)
	e.program = program
	options := explore.Options{RunBudget: e.runBudget, SkipsLossSearch: true}
	e.recovery, err = explore.NewPrefix(e.Table, program, options, len(program.Recovery)+len(writing), hasExecuted)
	e.addResult(e.recovery.Result, guard.True)
	e.Work, e.RunCount = e.Work+e.recovery.Work, e.recovery.RunCount
	return err
}

// addResult adds the coverage of result, and its leaves for the first crashes of domain.
func (e *Evaluation) addResult(result explore.Result, domain guard.Guard) {
	for _, leaf := range result.Leaves {
		leaf.Guard = e.Table.And(leaf.Guard, domain)
		e.Leaves = append(e.Leaves, leaf)
	}
	e.Coverage = append(e.Coverage, result.Coverage...)
}

func evaluatePairs(
	recorded *trace.Trace, domain guard.Exported, cases *CaseSet, options explore.Options,
	prepare func(variableCounts) (*crash, task.Program, error),
) (*Evaluation, error) {
	h, counts, earlierWork := newHistory(recorded), estimateCounts(recorded, options.Ranks), explore.Work(0)
	for {
		c, program, err := prepare(counts)
		if err != nil {
			return nil, err
		}
		c.history = h
		table := c.table
		table.RefutesEagerly = true
		roots, err := table.Import(domain)
		if err != nil {
			return nil, err
		}
		e := &Evaluation{Table: table, Passing: table.And(roots...), crash: c}
		e.workBudget, e.WorkLimit, e.solver = options.WorkBudget, options.WorkLimit, table.NewSolver()
		e.Work, e.runBudget = earlierWork, cmp.Or(options.RunBudget, explore.DefaultRunBudget)
		e.workLimit, e.solverBudget = workPerRun*min(e.runBudget, 1<<32), int(min(e.runBudget, 1<<30))*solverStepsPerRun
		if err := e.exploreRecovery(program, nil); err != nil {
			return nil, err
		}
		used, err := e.exploreCaseSet(e.newScope(append([]int(nil), options.Ranks...), variableCounts{}), cases)
		if err != nil {
			return nil, err
		}
		if e.HasDependentRanks || !used.exceedsCounts(counts) {
			e.exploredStepCount = table.GetSolverStepCount()
			if err := e.decideLeaves(); e.ExceedsWorkLimit() {
				return nil, explore.ErrWorkLimit
			} else if err != nil {
				return nil, err
			}
			return e, nil
		}
		counts, earlierWork = variableCounts{max(counts.steps, 2*used.steps), max(counts.losses, 2*used.losses)}, e.Work
	}
}

// MeasureWork returns Work, and that of all searches in Table since the exploration.
func (e *Evaluation) MeasureWork() explore.Work {
	return e.Work + solverStepWork*(e.Table.GetSolverStepCount()-e.exploredStepCount)
}

// solverBudgetReason is the task.LimitError.Reason of a failure that the solver has neither found nor excluded.
const solverBudgetReason = "a failure was neither found nor excluded (run budget)"

// decideLeaves completes Passing, removes the leaves outside it, and turns undecided failures into limits.
func (e *Evaluation) decideLeaves() error {
	if e.IsJobKill() {
		e.excludeWrittenBackPairs()
	}
	leaves := e.Leaves
	e.failingPairs = map[string]persistence.Set{}
	if e.Leaves = nil; e.HasDependentRanks {
		return nil
	}
	// A second crash before the first call of restart leaves the files of the first.
	omitSecondCrash, budget := e.fixSecondCrash(e.Table.GetGraph().NewSet()), e.solverBudget
	e.startSearch(decisionStepsPerRun)
	var pairs []persistence.Set
	var answers []guard.Answer
	var rejected []explore.Leaf
	for _, leaf := range leaves {
		pair, answer := e.solvePassing(leaf.Guard, budget)
		if answer != guard.Unsatisfiable { // The job cannot pass any more, so the other leaves can only add findings.
			e.shortenSearch(searchStepsPerRun)
		}
		if answer == guard.Unknown || answer == guard.Satisfiable && leaf.Limit != nil {
			budget = e.solverBudget / 64 // The evaluation cannot pass any more, so it only looks for easy failures.
		} else if answer == guard.Satisfiable {
			rejected = append(rejected, explore.Leaf{Guard: omitSecondCrash(leaf.Guard), Failure: leaf.Failure})
		}
		pairs, answers = append(pairs, pair), append(answers, answer)
	}
	e.startSearch(searchStepsPerRun)
	if err := e.auditRejectedCrashes(rejected); err != nil {
		return err
	}
	e.Passing = e.Table.And(e.Passing, e.uniteLeaves(rejected).Not())
	for index, leaf := range leaves {
		if answers[index] == guard.Satisfiable && !e.Table.Evaluate(e.Passing, pairs[index]) {
			pairs[index], answers[index] = e.solvePassing(leaf.Guard, e.solverBudget)
		}
		if answers[index] == guard.Unknown && leaf.Failure != nil {
			leaf.Failure, leaf.Limit = nil, &task.LimitError{Reason: solverBudgetReason, Source: GetSource(leaf.Failure)}
		} else if answers[index] == guard.Satisfiable && leaf.Failure != nil {
			e.failingPairs[GetSource(leaf.Failure)] = pairs[index]
		}
		if answers[index] != guard.Unsatisfiable {
			e.Leaves = append(e.Leaves, leaf)
		}
	}
	return nil
}

func (e *Evaluation) uniteLeaves(leaves []explore.Leaf) guard.Guard {
	guards := make([]guard.Guard, len(leaves))
	for index, leaf := range leaves {
		guards[index] = leaf.Guard
	}
	return e.Table.Or(guards...)
}

// solvePassing returns the smallest pair of a cube that implies f, within Passing. Most searches need not visit that.
func (e *Evaluation) solvePassing(f guard.Guard, budget int) (persistence.Set, guard.Answer) {
	var cube guard.Cube
	answer := e.solver.Solve(f, min(budget, e.getStepBudget()), &cube)
	if answer == guard.Satisfiable && !e.Table.Evaluate(e.Passing, cube.BuildSmallestPair(e.Table.GetGraph())) {
		answer = e.solver.Solve(e.Table.And(f, e.Passing), min(budget, e.getStepBudget()), &cube)
	}
	if answer != guard.Satisfiable {
		return nil, answer
	}
	return cube.BuildSmallestPair(e.Table.GetGraph()), answer
}

// fixSecondCrash returns a function that gives the variables of a formula the values that they have in pair.
func (e *Evaluation) fixSecondCrash(pair persistence.Set) func(guard.Guard) guard.Guard {
	return e.Table.NewSubstitution(func(node persistence.Node) guard.Guard {
		switch {
		case node < e.crash.first:
			return e.Table.NewLiteral(node)
		case pair.Contains(node):
			return guard.True
		}
		return guard.False
	})
}
