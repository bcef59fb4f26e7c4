package listing

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/result/report"
)

// IsOverTallyBudget reports whether the job's numbers of passed and failed states are lower bounds.
func (j *Job) IsOverTallyBudget() bool {
	return slices.ContainsFunc(j.Summary.Unexplorable, func(entry report.Unexplorable) bool { return !entry.MayHideFindings() })
}

// RepeatTally counts the states of a job of the class engine, unless it has done so. Which states exceed the tally budget
// depends on the build of crashcut, so it replaces the lower bounds in j.Summary.States by those of this build.
func (j *Job) RepeatTally(ctx context.Context) error {
	if j.catalogs != nil {
		return nil
	}
	var catalogs []*tally.Catalog
	omitted := report.NewCount(big.NewInt(j.OmittedCount))
	actual := report.States{Total: omitted, Unexplorable: omitted}
	for _, execution := range j.Executions {
		catalog, err := j.newCatalog(ctx, execution)
		if err != nil {
			return err
		}
		catalogs, actual = append(catalogs, catalog), actual.Add(catalog.GetStates())
	}
	reported := j.Summary.States
	hasConsistentBounds := j.IsOverTallyBudget() && isWithinBounds(actual, reported) && isWithinBounds(reported, actual)
	if fmt.Sprint(actual) != fmt.Sprint(reported) && !hasConsistentBounds {
		return fmt.Errorf("this build of crashcut tallies the states as %.200v, but the job reported %.200v", actual, reported)
	}
	j.catalogs, j.Summary.States = catalogs, actual
	return nil
}

// isWithinBounds reports whether the unexplorable states of bounds can hold those that only states has as passed or failed.
func isWithinBounds(states, bounds report.States) bool {
	return states.Total.ToInt().Cmp(bounds.Total.ToInt()) == 0 &&
		states.Passed.ToInt().Cmp(bounds.Passed.Add(bounds.Unexplorable).ToInt()) <= 0 &&
		states.Failed.ToInt().Cmp(bounds.Failed.Add(bounds.Unexplorable).ToInt()) <= 0
}

func (j *Job) newCatalog(ctx context.Context, e Execution) (*tally.Catalog, error) {
	summary := j.Summary
	if e.IsSeparate {
		summary.Artifacts = e.Artifacts
	}
	classesHash, err := getClassesHash(summary, e.Spec.Execution)
	if err != nil {
		return nil, err
	}
	classes, err := tally.LoadClasses(ctx, e.Environment, classesHash)
	if err != nil {
		return nil, err
	}
	if !j.IsOverTallyBudget() {
		e.Spec.Options.TallyBudget = math.MaxInt64 // Another build may have needed less work for the same counts.
	}
	return tally.NewCatalog(ctx, e.Graph, classes, e.Spec.Options)
}
