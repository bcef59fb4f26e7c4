// Package tally splits the states of a trace into passed, failed and unexplorable, exactly, in work units
// with a deterministic budget. It also lists the states of each verdict.
package tally

import (
	"context"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// StartCounting counts the states if that is quick, and otherwise returns a unit that does. If there are categories, it
// stores classes as the artifact ClassesArtifact.
func StartCounting(ctx context.Context, graph *persistence.Graph, classes Classes, spec job.Spec, environment job.Environment) (job.Result, error) {
	u := &unitRun{blobs: environmentBlobs{ctx, environment}, policy: defaultPolicy}
	return u.finishRun(u.runInterruptibly(ctx, func() error { return u.runRoot(graph, classes, getBudget(spec.Options, classes)) }))
}

func (u *unitRun) runRoot(graph *persistence.Graph, classes Classes, budget int64) error {
	if classes.Precount.Total == nil && classes.Precount.Equations == nil {
		u.workBudget.Limit = u.policy.inlineWork
		classes.Precount.Total = statespace.NewSpace(graph, nil, nil).Count(statespace.Selection{}, &u.workBudget)
	}
	if !classes.hasCategories() {
		return u.startJob(classes, digest.Hash{}, budget)
	}
	classes.Rewriting = statespace.Rewriting{RewriteWork: max(budget, DefaultBudget*workPerBudgetUnit) / rewriteShare, SkipsFailedShapes: true}
	data, err := encodeClasses(classes)
	if err != nil {
		return err
	}
	classesHash, err := u.blobs.putBlob(data)
	if err != nil {
		return err
	}
	u.result.Summary.Artifacts = map[string]string{ClassesArtifact: classesHash.String()}
	if isFinished, err := u.countInline(graph, classes, budget); isFinished || err != nil {
		return err
	}
	return u.startJob(classes, classesHash, budget)
}

// loadWorkPerWord estimates the work of newTallier, per element of guard.Exported.Terms.
const loadWorkPerWord = 2000

// countInline reports the verdicts if the start of the first slice finishes the counts. The job's findings and fixes wait
// for this unit, and for no later one of the tally.
func (u *unitRun) countInline(graph *persistence.Graph, classes Classes, budget int64) (isFinished bool, err error) {
	if classes.Precount.Total == nil || int64(len(classes.Guards.Terms))*loadWorkPerWord > u.policy.inlineWork {
		return false, nil
	}
	classes.RewriteWork = u.policy.inlineWork
	t, err := newTallier(graph, classes, u.workBudget.Interrupt)
	if err != nil || !t.space.IsFullyRewritten {
		return false, err
	}
	state := jobState{Layout: t.layout, progress: progress{Equations: classes.Precount.listEquations()}}
	if t.getTermCount() > 0 {
		batch := t.newBatch(0)
		u.workBudget.Work, u.workBudget.Limit = 0, max(1, min(budget-u.policy.getReserve(budget), u.policy.inlineWork))
		if state.Equations = append(state.Equations, batch.Count(&u.workBudget)...); !batch.IsFinished() {
			return false, nil
		}
	}
	return true, u.advanceJob(state)
}

// NewHandler returns the handler of the units that StartCounting returns, and of their descendants.
func NewHandler() job.Handler { return unitKind.NewHandler(executeUnit) }

func executeUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, p payload) (job.Result, error) {
	if err := context.Cause(ctx); err != nil {
		return job.Result{}, err
	}
	u := &unitRun{blobs: environmentBlobs{ctx, environment}, policy: defaultPolicy}
	// Earlier units have read the trace and written the other blobs, so a failure to read them is transient.
	u.loadGraph = func() (*persistence.Graph, error) {
		tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
		if err != nil {
			return nil, err
		}
		return persistence.ReadGraphWithoutData(tracePath)
	}
	u.loadTallier = func(classesHash digest.Hash) (*tallier, error) {
		graph, err := u.loadGraph()
		if err != nil {
			return nil, err
		}
		classes, err := LoadClasses(ctx, environment, classesHash)
		if err != nil {
			return nil, err
		}
		return newTallier(graph, classes, u.workBudget.Interrupt)
	}
	return u.finishRun(u.runInterruptibly(ctx, func() error { return u.runUnit(p, unit.Blobs) }))
}
