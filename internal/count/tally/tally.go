// Package tally splits the states of a trace into passed, failed and unexplorable, exactly, in work units
// with a deterministic budget. It also lists the states of each verdict.
package tally

import (
	"context"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// StartCounting counts as many states as about a second permits, and returns units for the rest. The job must have no other
// unit. If there are categories, it stores classes as the artifact ClassesArtifact.
func StartCounting(ctx context.Context, graph *persistence.Graph, classes Classes, spec job.Spec, environment job.Environment) (job.Result, error) {
	u := &unitRun{blobs: environmentBlobs{ctx, environment}, policy: defaultPolicy}
	return u.finishRun(u.runRoot(graph, classes, getBudget(spec.Options, classes)))
}

func (u *unitRun) runRoot(graph *persistence.Graph, classes Classes, budget int64) error {
	if len(classes.Categories)+len(classes.Guards.Roots) == 0 {
		return u.startJob(new(tallier), u.completePrecount(graph, classes.Precount), digest.Hash{}, budget)
	}
	classes.RewriteWork = maxRewriteWork
	t, err := newTallier(graph, classes)
	if err != nil {
		return err
	}
	classes.Precount = u.completePrecount(graph, classes.Precount)
	data, err := encodeClasses(classes)
	if err != nil {
		return err
	}
	classesHash, err := u.blobs.putBlob(data)
	if err != nil {
		return err
	}
	u.result.Summary.Artifacts = map[string]string{ClassesArtifact: classesHash.String()}
	return u.startJob(t, classes.Precount, classesHash, budget)
}

// NewHandler returns the handler of the units that StartCounting returns, and of their descendants.
func NewHandler() job.Handler { return unitKind.NewHandler(executeUnit) }

func executeUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, p payload) (job.Result, error) {
	u := &unitRun{blobs: environmentBlobs{ctx, environment}, policy: defaultPolicy}
	// Earlier units have read the trace and written the other blobs, so a failure to read them is transient.
	u.loadTallier = func(classesHash digest.Hash) (*tallier, error) {
		tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
		if err != nil {
			return nil, err
		}
		graph, err := persistence.ReadGraphWithoutData(tracePath)
		if err != nil {
			return nil, err
		}
		classes, err := LoadClasses(ctx, environment, classesHash)
		if err != nil {
			return nil, err
		}
		return newTallier(graph, classes)
	}
	return u.finishRun(u.runUnit(p, unit.Blobs))
}
