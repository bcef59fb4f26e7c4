package judge

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// executionRunBudget and executionWorkLimit end the exploration of a recorded execution. Both grow with the
	// run budget.
	executionRunBudget, executionWorkLimit = explore.DefaultRunBudget / 4, 16 * explore.DefaultWorkBudget
)

func isClientLayer(layer task.Layer) bool { return layer.GetIndex() > task.Filesystem.GetIndex() }

// isNeededByClients reports whether phase is above the file system's layer, or changes the disks that such a phase reads.
func isNeededByClients(phase task.Phase) bool {
	return isClientLayer(phase.Layer) || phase.AllowsWrites && phase.IsPrerequisite
}

func (o Oracle) openExecution(recorded *trace.Trace) (*persistence.Graph, task.Program, error) {
	g, err := persistence.Build(recorded)
	if err != nil {
		return nil, task.Program{}, err
	}
	program, err := o.BuildProgram(trace.Indexed{Trace: g.Trace, Order: g.Order})
	return g, program, err
}

// ListCauses implements confirm.Servers.
func (e *evaluation) ListCauses() []confirm.Cause { return e.getKnowledge().Causes }

// ReproduceFailure implements confirm.Servers.
func (e *evaluation) ReproduceFailure(plan confirm.Plan) (hasNewCause bool, err error) {
	if !e.hasSeveralRanks() && !plan.MovesDirectories && !plan.MovesFiles {
		return false, nil // It is the first execution.
	}
	recorded, err := confirm.RecordPlan(e.ctx, e.getClassRecorder(), e.class, plan)
	if errors.Is(err, recorder.ErrNondeterminism) { // The requests of another placement may decide a race differently.
		return false, nil
	} else if err != nil {
		return false, err
	}
	e.declareExecution(recorded)
	e.EvaluationWork += MeasureRecording(recorded)
	known := e.getKnowledge()
	causeCount := len(known.Causes)
	isExplored, err := e.addCauses(recorded, e.item.Ranks, executionRunBudget)
	if hasNewCause = len(known.Causes) > causeCount; hasNewCause {
		e.retainExecution(plan)
	} else if !isExplored && !known.HasUndecidedExecution {
		e.retainExecution(plan)
		known.HasUndecidedExecution = true
	}
	return hasNewCause, err
}

func (e *evaluation) hasSeveralRanks() bool {
	return len(e.class.Trace.Processes) > len(e.class.Trace.Servers)+1
}

// exploreFirstPairs adds the causes of the item's pairs of crashes on the first execution, once per job. The job explores that
// execution beside the search, and so without its pairs. If they fail, it retains a repetition, whose witness needs no other schedule.
func (e *evaluation) exploreFirstPairs() error {
	known := e.getKnowledge()
	if known.HasExploredFirstPairs {
		return nil
	}
	known.HasExploredFirstPairs = true
	causeCount := len(known.Causes)
	_, err := e.addCauses(e.getFirst(), e.item.Ranks, executionRunBudget)
	if len(known.Causes) > causeCount {
		known.Executions = append(known.Executions, Execution{IsFirst: true, HasFailingPairs: true})
	}
	return err
}

// exploreFirstExecution adds the causes of the execution that every job retains, unless they are known.
func (e *evaluation) exploreFirstExecution() error {
	if e.item.IsSecondCrash {
		return e.exploreFirstPairs()
	}
	known := e.getKnowledge()
	if known.HasExploredFirst {
		return nil
	}
	known.HasExploredFirst = true
	causeCount := len(known.Causes)
	isExplored, err := e.addCauses(e.getFirst(), nil, executionRunBudget)
	if !isExplored && err == nil && len(known.Causes) == causeCount {
		// With the budget of the job's own exploration, the lazy evaluator can finish what it has left to the stock interpreter.
		_, err = e.addCauses(e.getFirst(), nil, explore.DefaultRunBudget)
	}
	return err
}

// addCauses explores the first crashes of recorded, or its pairs for ranks, above the file system's layer.
// runBudget is that of the first crashes in a job with the default one.
func (e *evaluation) addCauses(recorded *trace.Trace, ranks []int, runBudget int64) (isExplored bool, err error) {
	g, program, err := e.evaluator.oracle.openExecution(recorded)
	if err != nil {
		return false, err
	}
	known := e.getKnowledge()
	if e.item.IsSecondCrash {
		findings, work, err := e.evaluator.oracle.SearchSecondCrashes(g, program, ranks)
		for _, found := range findings {
			assertion := getAssertion(found)
			// Only the first excludes crashes. The second retains an execution for each finding of the assertion.
			for _, name := range []string{"", found.CauseID} {
				if cause := (confirm.Cause{Assertion: assertion, Pending: confirm.CallSite{Name: name}}); !slices.Contains(
					known.Causes,
					cause,
				) {
					known.Causes = append(known.Causes, cause)
				}
			}
		}
		e.addFindings(findings)
		e.EvaluationWork += work
		e.addVerdictCauses(program)
		return true, err
	}
	program.Oracle = slices.DeleteFunc(slices.Clone(program.Oracle), func(phase task.Phase) bool {
		return !isNeededByClients(phase) && !e.hasStrongerContract()
	})
	table := guard.NewTable(g)
	factor := min(e.getRunBudget()/explore.DefaultRunBudget, 1<<20)
	result, err := explore.FindClasses(
		table,
		program,
		explore.Options{RunBudget: factor * runBudget, WorkLimit: factor * executionWorkLimit},
	)
	if err != nil && !errors.Is(err, explore.ErrWorkLimit) {
		e.addLimit(task.LimitError{Reason: err.Error()})
	}
	exploredStepCount := table.GetSolverStepCount()
	suspects, limits := confirm.GroupLeaves(table, result.Leaves)
	causes := confirm.FindCauses(table, suspects, known.Causes)
	e.EvaluationWork += result.Work + solverStepWork*(table.GetSolverStepCount()-exploredStepCount)
	if known.Causes = append(known.Causes, causes...); len(causes) > 0 && !e.isFixTrial() {
		e.addFindings(explain.FindCausesForContract(table, result))
	}
	e.addVerdictCauses(program)
	return err == nil && len(limits) == 0, nil
}

// addVerdictCauses confirms each of e.suspects at whose line the exploration of program has found a returned verdict. That is a failure
// on the contract graph, and an error of the script in an execution. The job reports it when it explores the retained execution.
func (e *evaluation) addVerdictCauses(program task.Program) {
	for _, phase := range program.Oracle {
		if phase.Validate == nil {
			continue
		}
		err := phase.Validate()
		if _, isVacuous := errors.AsType[task.VacuousCheckError](err); err == nil || isVacuous {
			continue
		}
		for _, suspect := range e.suspects {
			cause, known := confirm.Cause{Assertion: suspect.Assertion}, e.getKnowledge()
			if reason, isAtSource := strings.CutPrefix(err.Error(), suspect.Source+": "); isAtSource && !slices.Contains(known.Causes, cause) {
				known.Causes = append(known.Causes, cause)
				e.addLimit(task.LimitError{Reason: reason, Source: suspect.Source}) // The cause has no finding, which would prevent a pass.
			}
		}
	}
}

// findErrorCause returns the cause of the first error of a rank in recorded: the failed call, and the one that races
// with it.
func findErrorCause(recorded *trace.Trace) (cause confirm.Cause, isFound bool) {
	index := slices.IndexFunc(recorded.Events, func(event trace.Event) bool { return event.IsRankError() })
	if index < 0 {
		return cause, false
	}
	cause.Assertion = confirm.Assertion{Layer: task.Application, Damage: finding.DamageRankError}
	cause.Trigger = confirm.GetCallSite(recorded, &trace.Call{Site: recorded.Events[index].Site})
	if _, racing := finding.FindErrorRace(recorded); racing != nil {
		cause.Pending = confirm.GetCallSite(recorded, racing)
	}
	return cause, true
}

// retainNewBehavior retains the recorded execution of the class if a rank ends with an error for a new cause, or if a
// call has a new site. The file system's layer is thus tested with every call of the program.
func (e *evaluation) retainNewBehavior() {
	recorded, isNew := e.class.Trace, false
	for index := range recorded.Calls {
		site := confirm.GetCallSite(recorded, &recorded.Calls[index])
		if !e.facts.Baseline.Sites[site] && !slices.Contains(e.readKnowledge().CallSites, site) {
			e.getKnowledge().CallSites, isNew = append(e.getKnowledge().CallSites, site), true
		}
	}
	if cause, isFound := findErrorCause(recorded); isFound && !slices.Contains(e.readKnowledge().Causes, cause) {
		firstCause, _ := findErrorCause(e.getFirst())
		known, retained := e.getKnowledge(), recorded
		if cause == firstCause {
			retained = e.getFirst()
		}
		known.Causes, isNew = append(known.Causes, cause), isNew || cause != firstCause
		known.ErrorFindings = append(slices.Clip(known.ErrorFindings), ErrorFinding{cause, finding.GetErrorRaceID(retained)})
	}
	e.addErrorAssumption()
	if isNew {
		e.retainExecution(confirm.Plan{})
		e.isReplaceable = true
	}
}

// readKnowledge is getKnowledge for a test whose positive result stays valid as the knowledge grows.
func (e *evaluation) readKnowledge() *Knowledge {
	return cmp.Or(e.Knowledge, &e.facts.Knowledge)
}

// retainExecution replaces the recorded execution of the class, since every plan has its calls and errors.
func (e *evaluation) retainExecution(plan confirm.Plan) {
	known := e.getKnowledge()
	if e.isReplaceable {
		known.Executions = known.Executions[:len(known.Executions)-1]
	}
	known.Executions = append(known.Executions, Execution{Task: e.item.Task, Plan: plan, HasFailingPairs: e.item.IsSecondCrash})
	e.isReplaceable = false
}
