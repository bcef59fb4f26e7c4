package analysis

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/explicit"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// incompleteRestartsReason begins the reason for the states of an explicit job that pass only their first crashes.
const incompleteRestartsReason = "the search for second crashes has no verdict: "

// isExplicitJob reports whether the unit belongs to searchSecondCrashes. The explicit engine then judges all first crashes itself.
func (u *classUnit) isExplicitJob() bool { return u.spec.Options.Engine == ExplicitEngine }

func isRestartFinding(found report.Finding) bool {
	return found.Crash != nil && found.Crash.Restart != nil && len(found.Crash.Restart.SkippedSources) == 0
}

// executeExplicitRoot searches the second crashes before the first, because a state that has been counted cannot change its verdict.
func executeExplicitRoot(ctx context.Context, spec job.Spec, tracePath string, environment job.Environment) (job.Result, error) {
	graph, err := graphs.getGraph(spec, tracePath)
	if err != nil {
		return describeInputError(err)
	}
	if graph.Trace.HasCheckerProgram() || explicit.ExceedsStateBudget(graph, spec.Options) {
		result, err := executeExplicitUnit(ctx, spec, job.Unit{}, environment)
		result.Summary.AddCoverage(report.CoverageEntry{Kind: report.SecondCrashes, Text: "second crashes were not searched"})
		return result, err
	}
	searched, summary, err := searchSecondCrashes(ctx, spec, graph, environment)
	if err != nil {
		return job.Result{}, err
	}
	var root job.Unit
	if searched.Witnesses != nil || searched.Limit != nil || searched.Assumptions != nil {
		hash, err := environment.PutBlob(ctx, codec.MustMarshal(searched))
		if err != nil {
			return job.Result{}, err
		}
		root.Blobs, summary.Artifacts = []digest.Hash{hash}, map[string]string{explicit.SecondCrashesArtifact: hash.String()}
	}
	result, err := executeExplicitUnit(ctx, spec, root, environment)
	result.Summary.Merge(summary)
	return result, err
}

// searchSecondCrashes runs all units of the class engine, without counts. summary has only what concerns restarts.
func searchSecondCrashes(
	ctx context.Context, spec job.Spec, graph *persistence.Graph, environment job.Environment,
) (searched explicit.SecondCrashes, summary report.Summary, err error) {
	spec.Options.SkipCounting, spec.Options.RunBudget = true, max(spec.Options.RunBudget, explore.DefaultRunBudget)
	classes, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
		if len(unit.Payload) > 0 {
			return dispatchUnit(ctx, spec, unit, environment)
		}
		return executeClassUnit(ctx, spec, unit, environment, (*classUnit).executeRoot)
	})
	if err != nil {
		return searched, summary, err
	}
	summary.Statistics = classes.Statistics
	summary.Coverage = slices.DeleteFunc(classes.Coverage, func(entry report.CoverageEntry) bool {
		return entry.Kind != report.SecondCrashes && entry.Kind != report.SkippedScenarios
	})
	for _, found := range classes.Findings {
		if !isRestartFinding(found) {
			searched.Assumptions = append(searched.Assumptions, found.Assumptions...)
			continue
		}
		crash, err := graph.DecodeCrash(*found.Crash)
		if err != nil {
			return searched, summary, err
		}
		summary.Findings = append(summary.Findings, found)
		searched.Witnesses = append(searched.Witnesses, explicit.RestartWitness{FindingID: found.ID, Crash: crash})
	}
	if failure.Message != "" {
		searched.Limit = &task.LimitError{Reason: incompleteRestartsReason + failure.Message}
	} else if limits := classes.Unexplorable; len(limits) > 0 {
		searched.Limit = &task.LimitError{Reason: incompleteRestartsReason + limits[0].Reason, Source: limits[0].Source}
	}
	return searched, summary, nil
}
