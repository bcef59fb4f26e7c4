// Package explicit is the engine that enumerates crash states and recovers each distinct image whole.
//
// A work unit is a region of the state space. It judges its states if they and their distinct
// images are few enough, and otherwise splits into regions. All limits are logical, so the tree of
// units and its results do not depend on timing or on hits in the shared table.
package explicit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// BudgetReason is the reason for which the states past the state budget are unexplorable.
	BudgetReason = "state budget"

	// maxPartCount bounds the large children of a unit, so that two levels occupy 1,000 workers.
	maxPartCount = 64
)

// region is a set of states.
type region interface {
	// iterateStates yields each state once, always in the same order. A yielded set is valid until the next.
	iterateStates() iter.Seq[persistence.Set]
	// splitRegion partitions a region of at least two states into about partCount non-empty regions. It
	// need not split a part of at most smallStateCount states.
	splitRegion(partCount int, smallStateCount int64) []region
	getPayload() payload
	// isExclusive reports whether no other region of the job has any of its images.
	isExclusive() bool
}

// payload is the stored form of a unit: a sample if it has Strata, and otherwise a lattice.
type payload struct {
	Decisions []decision  `json:"decisions,omitempty"`
	Ranges    []hashRange `json:"ranges,omitempty"`
	Strata    []stratum   `json:"strata,omitempty"`
	// Estimate is the expected number of states. It only guides splitting.
	Estimate int64 `json:"estimate,omitempty"`
	// ReportedCount is the number of leading states that the unit's ancestors have reported, and
	// Explanations is what they found.
	ReportedCount int64          `json:"reported,omitempty"`
	Explanations  []*explanation `json:"explanations,omitempty"`
}

const unitKind job.Kind[payload] = "explicit"

func (p payload) encodeUnit() job.Unit { return unitKind.NewUnit(p) }

// NewHandler returns the handler that passes the descendants of a root unit to execute, which must call Execute.
func NewHandler(execute job.Executor) job.Handler { return unitKind.NewRawHandler(execute) }

// Execute computes the root unit of an explicit job, or one of its descendants. g is the graph of spec.Trace.
func Execute(ctx context.Context, g *persistence.Graph, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
	t := &tally{Evaluator: OpenEvaluator(g, spec, environment), scratchDirectory: environment.GetScratchDirectory()}
	return t.executeUnit(ctx, unit, environment)
}

// JudgedState is a state with the verdict that the job counts it under. It passed if FindingID and Limit are zero.
type JudgedState struct {
	// State holds persist nodes, and is valid until the next state is visited.
	State     persistence.Set
	FindingID string
	Limit     *task.LimitError

	evaluator *Evaluator
	verdict   StateResult
	// restartCrash is set if the state is the witness of a finding of a restart.
	restartCrash persistence.Set
}

// GetCrash returns the state with its smallest cut that has the verdict. It is valid as long as State.
func (j JudgedState) GetCrash() persistence.Set {
	if j.verdict.Failure != nil {
		return j.evaluator.getFailingCrash(j.verdict)
	}
	if j.restartCrash != nil {
		return j.restartCrash
	}
	crash := slices.Clone(j.State)
	j.evaluator.graph.CloseDownward(crash)
	return crash
}

// VisitJudgedStates runs a job again in this process, one unit at a time, and passes each state
// within the state budget to visit until it returns false. The order is the same in every call.
// blobs holds the SecondCrashesArtifact, if the job has one.
func VisitJudgedStates(
	ctx context.Context, g *persistence.Graph, spec job.Spec, environment job.Environment, visit func(JudgedState) bool, blobs ...digest.Hash,
) error {
	proceed := true
	for stack := []job.Unit{{Blobs: blobs}}; len(stack) > 0 && proceed; {
		t := &tally{Evaluator: OpenEvaluator(g, spec, environment), scratchDirectory: environment.GetScratchDirectory()}
		t.observeState = func(judged JudgedState) { proceed = proceed && visit(judged) }
		result, err := t.executeUnit(ctx, stack[len(stack)-1], environment)
		if err != nil {
			return err
		}
		if result.Error != "" {
			return errors.New(result.Error)
		}
		stack = append(stack[:len(stack)-1], result.Children...)
	}
	return nil
}

// executeUnit computes unit and closes the evaluator.
func (t *tally) executeUnit(ctx context.Context, unit job.Unit, environment job.Environment) (job.Result, error) {
	var children []job.Unit
	err := t.loadSecondCrashes(ctx, unit, environment)
	if err == nil {
		children, err = t.exploreUnit(ctx, unit)
	}
	for index := range children {
		children[index].Blobs = unit.Blobs
	}
	if err == nil {
		err = addCoverage(&t.summary, t.judge)
	}
	t.summary.Statistics = report.Statistics{ReplayCount: t.replayCount, CPUSeconds: t.Close()}
	if targetError, isFinal := errors.AsType[*protocol.TargetError](err); isFinal {
		return job.NewErrorResult(t.summary, targetError), nil
	}
	if err != nil {
		return job.Result{}, err
	}
	return job.Result{Summary: t.summary, Children: children}, nil
}

func (t *tally) exploreUnit(ctx context.Context, unit job.Unit) ([]job.Unit, error) {
	if len(unit.Payload) == 0 {
		if err := cmp.Or(t.rejectScriptError(ctx), t.rejectCheckerError(ctx)); err != nil {
			return nil, err
		}
		total := countTotal(t.graph)
		root, stateCount := t.planRegion(total)
		if total == nil {
			total = big.NewInt(stateCount)
			t.summary.MarkUncountedExecution()
		}
		t.summary.States.Total = report.NewCount(total)
		if excess := new(big.Int).Sub(total, big.NewInt(stateCount)); excess.Sign() > 0 {
			limit := task.LimitError{Reason: BudgetReason, Source: fmt.Sprintf("--state-budget %d", t.limits.sampleBudget)}
			t.summary.Merge(summarizeUnexplorable(limit, report.NewCount(excess)))
		}
		if s, isSample := root.(*sample); isSample && stateCount > t.limits.imageCount {
			// The first unit is small and spans the whole trace, so that a common failure is reported at once.
			pilot := s.removePilot(t.limits.imageCount / 4)
			return append([]job.Unit{pilot.getPayload().encodeUnit()}, splitIntoUnits(s, stateCount, t.limits.imageCount)...), nil
		}
		return t.exploreRegion(ctx, root, payload{Estimate: stateCount})
	}
	p, err := unitKind.DecodeArguments(unit)
	if err != nil {
		return nil, err
	}
	if len(p.Strata) > 0 {
		return t.exploreRegion(ctx, &sample{closures: t.closures, strata: p.Strata}, p)
	}
	return t.exploreRegion(ctx, newLattice(t.closures, t.builder, t.limits, p.Decisions, p.Ranges), p)
}

// rejectCheckerError returns a *protocol.TargetError if a checker program rejects the first execution without a crash.
func (e *Evaluator) rejectCheckerError(ctx context.Context) error {
	if !e.graph.Trace.HasCheckerProgram() || e.graph.Trace.Execution.Index > 0 {
		return nil
	}
	uncrashed, omitsRecovery := finding.GetUncrashedState(e.graph)
	if omitsRecovery && e.graph.Trace.Target != "" { // Recovery may have discarded a write.
		return nil
	}
	failures, err := e.listFailures(ctx, uncrashed)
	if message := finding.DescribeCheckerError(failures); message != "" {
		return &protocol.TargetError{Message: message}
	}
	return err
}

// rejectScriptError returns a *protocol.TargetError if the first execution raises an interpreter error without a crash.
func (e *Evaluator) rejectScriptError(ctx context.Context) error {
	target, isTarget := e.judge.(*targetJudge)
	if !isTarget || e.graph.Trace.Execution.Index > 0 || e.graph.Trace.Workload.Main == "" {
		return nil
	}
	uncrashed, omitsRecovery := finding.GetUncrashedState(e.graph)
	verdict, err := target.sendReplay(ctx, protocol.ReplayRequest{Set: uncrashed, OmitsRecovery: omitsRecovery})
	if message := finding.DescribeScriptError(verdict.Failures); message != "" && verdict.HasOmittedRecovery == omitsRecovery {
		return &protocol.TargetError{Message: message}
	}
	return err
}

// totalWorkLimit bounds countTotal to about a minute.
const totalWorkLimit = 60_000_000_000

// countTotal returns the number of states of g, or nil past totalWorkLimit.
func countTotal(g *persistence.Graph) *big.Int {
	return statespace.NewSpace(g, nil, nil).Count(statespace.Selection{}, &statespace.WorkBudget{Limit: totalWorkLimit})
}

func (l limits) coversStates(total *big.Int) bool {
	return total != nil && total.IsInt64() && total.Int64() <= l.stateBudget
}

// planRegion returns the states that the job judges, and their number. total counts all states.
func (e *Evaluator) planRegion(total *big.Int) (region, int64) {
	if e.limits.coversStates(total) {
		return newLattice(e.closures, e.builder, e.limits, nil, nil), total.Int64()
	}
	s := planSample(e.closures, e.limits.sampleBudget)
	return s, s.getStateCount()
}

// exploreRegion judges or splits r, and returns the units that remain.
func (t *tally) exploreRegion(ctx context.Context, r region, p payload) ([]job.Unit, error) {
	states := skipStates(r.iterateStates(), p.ReportedCount)
	stateCount := countStates(states, 4*t.limits.stateCount)
	if stateCount > 4*t.limits.stateCount {
		stateCount = max(stateCount, p.Estimate)
	}
	if stateCount > t.limits.stateCount {
		return splitIntoUnits(r, stateCount, t.limits.stateCount), nil
	}
	var imageIndexes []int32
	var hashedCount int64
	for state := range states {
		imageIndexes = t.appendImageIndexes(imageIndexes, state)
		// A continuation is a part of a region that has passed this test.
		if hashedCount++; int64(len(t.images)) > t.limits.imageCount && hashedCount < stateCount && p.ReportedCount == 0 {
			return splitIntoUnits(r, stateCount, hashedCount), nil
		}
	}
	// A continuation has the images of its parent.
	if err := t.judgeNewImages(ctx, r.isExclusive() && p.ReportedCount == 0); err != nil {
		return nil, err
	}
	t.explanations = p.Explanations
	verdicts := t.iterateResults(states, imageIndexes)
	explainedCount, err := t.explainFailures(ctx, verdicts)
	if err != nil {
		return nil, err
	}
	t.countVerdicts(verdicts, explainedCount)
	if explainedCount == stateCount {
		return nil, nil
	}
	continuation := r.getPayload()
	continuation.ReportedCount, continuation.Explanations = p.ReportedCount+explainedCount, t.explanations
	return []job.Unit{continuation.encodeUnit()}, nil
}

// splitIntoUnits splits r, which has about stateCount states, into units of at most about unitStateCount states.
func splitIntoUnits(r region, stateCount, unitStateCount int64) []job.Unit {
	// A margin of a quarter keeps most parts from being split again.
	partCount := min(min(stateCount/unitStateCount, maxPartCount)*5/4+1, maxPartCount)
	parts := r.splitRegion(int(partCount), min(unitStateCount*2/3+1, stateCount-1, maxSmallStateCount))
	units := make([]job.Unit, len(parts))
	for index, part := range parts {
		p := part.getPayload()
		p.Estimate = stateCount / partCount
		units[index] = p.encodeUnit()
	}
	return units
}

// maxSmallStateCount bounds the states that a split enumerates to weigh one part.
const maxSmallStateCount = 16384

func skipStates(states iter.Seq[persistence.Set], skipCount int64) iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		index := int64(0)
		for state := range states {
			if index++; index > skipCount && !yield(state) {
				return
			}
		}
	}
}
