package judge

import (
	"cmp"
	"context"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// Oracle is what a target judges its crashes with.
type Oracle struct {
	BuildProgram func(trace.Indexed) (task.Program, error)
	// BuildClientPhases returns the phases of BuildProgram above the file system's layer, for another file system.
	// isComplete is false if it omits one that needs the real servers.
	BuildClientPhases func(t trace.Indexed, files fsview.FileSystem) (phases []task.Phase, isComplete bool)
	// VerifyGuarantees returns those of declared that every crash of recorded keeps, and the work of that test.
	VerifyGuarantees func(recorded *trace.Trace, declared trace.Guarantees) (trace.Guarantees, explore.Work)
	// NewScenarioSearch returns a function whose calls skip the representatives that earlier ones have had.
	NewScenarioSearch func() ScenarioSearch
	// DeclareSystem completes recorded.System.
	DeclareSystem func(recorded *trace.Trace)
	// SearchSecondCrashes is a ScenarioSearch for the program's own restart of ranks, or of all if that is nil.
	// No call depends on an earlier one.
	SearchSecondCrashes func(g *persistence.Graph, program task.Program, ranks []int) ([]report.Finding, explore.Work, error)
}

// ScenarioSearch returns the findings and limits of the scenarios of program.
type ScenarioSearch func(g *persistence.Graph, program task.Program) ([]report.Finding, []task.LimitError, error)

// successorWork is the work up to which a step continues with the further items of its class.
const successorWork = step.UnitWork / 2

// Evaluator computes the steps of the plans of one job. What it keeps between them only saves recordings.
type Evaluator struct {
	oracle   Oracle
	session  *recorder.Session
	workload trace.Workload
	// classes is nil before its first use.
	classes *recorder.ClassRecorder
}

// NewEvaluator returns an evaluator that records with session.
func NewEvaluator(oracle Oracle, session *recorder.Session) *Evaluator {
	return &Evaluator{oracle: oracle, session: session, workload: session.NewHeader().Workload}
}

// recordFirst returns the first execution. Most steps do not need it.
func (v *Evaluator) recordFirst(ctx context.Context) (*trace.Trace, error) {
	first, err := v.session.RecordFirst(ctx)
	if err == nil {
		v.oracle.DeclareSystem(first)
	}
	return first, err
}

// getClassRecorder returns the recorder for the job's only baseline.
func (v *Evaluator) getClassRecorder(baseline Baseline) *recorder.ClassRecorder {
	if v.classes == nil {
		v.classes = v.session.NewClassRecorder(baseline.Conflicts)
	}
	return v.classes
}

// RunItem is the step.Kind of a SchedulePlan.
func (v *Evaluator) RunItem(ctx context.Context, facts Facts, item Item) (Outcome, step.Work, error) {
	if item.Kind == ClassItem {
		outcome, err := v.evaluateWithSuccessors(ctx, facts, item)
		return outcome, outcome.getWork(), err
	}
	first, err := v.recordFirst(ctx)
	if err != nil {
		return Outcome{}, 0, err
	}
	if item.Kind == BaselineItem {
		// A unit that has paid for the baseline continues with the first class, which shares its payloads.
		return Outcome{Baseline: v.describeBaseline(ctx, first)}, 0, ctx.Err()
	}
	skipScenarios := func(*persistence.Graph, task.Program) ([]report.Finding, []task.LimitError, error) {
		return nil, nil, nil
	}
	verdict := (&storageJudge{oracle: v.oracle, searchScenarios: skipScenarios}).judgeStorage(first)
	return Outcome{HasStorageFailure: len(verdict.Failures) > 0}, step.UnitWork, nil
}

func (v *Evaluator) describeBaseline(ctx context.Context, first *trace.Trace) *Baseline {
	baseline := &Baseline{
		System: first.System, Conflicts: v.session.AuditFootprints(ctx), RecordingWork: MeasureRecording(first),
		Sites: map[confirm.CallSite]bool{}, Histories: map[schedule.Hash]bool{},
	}
	for index := range first.Calls {
		baseline.Sites[confirm.GetCallSite(first, &first.Calls[index])] = true
	}
	v.verifyBareGuarantees(first, baseline)
	return baseline
}

// evaluateWithSuccessors also evaluates the further items of a new class while they are cheap. They would otherwise need a round of
// their own, and record the class again.
func (v *Evaluator) evaluateWithSuccessors(ctx context.Context, facts Facts, item Item) (Outcome, error) {
	outcome, err := v.evaluateItem(ctx, facts, item)
	if err != nil || item.IsKnownClass {
		return outcome, err
	}
	remainingWork := successorWork + partFactor*outcome.RecordingWork
	var expectedWork step.Work
	for _, successor := range outcome.Items {
		expectedWork += successor.ExpectedWork
	}
	for index, last := 0, &outcome; index < len(outcome.Items) && !last.hasNewKnowledge(); index++ {
		remainingWork -= last.EvaluationWork
		if expectedWork > remainingWork {
			break
		}
		facts.FirstGuarantees = cmp.Or(facts.FirstGuarantees, outcome.FirstGuarantees)
		successor, err := v.evaluateItem(ctx, facts, outcome.Items[index])
		if err != nil {
			return outcome, err
		}
		last = &successor
		expectedWork -= outcome.Items[index].ExpectedWork
		outcome.Items[index].Outcome = last
		outcome.FirstGuarantees = cmp.Or(outcome.FirstGuarantees, successor.FirstGuarantees)
	}
	return outcome, nil
}

// hasNewKnowledge reports whether o would outdate an outcome that has read the same knowledge.
func (o Outcome) hasNewKnowledge() bool {
	return o.Knowledge != nil && o.Knowledge.getVersion() != o.BaseVersion
}
