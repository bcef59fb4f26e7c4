package analysis

import (
	"cmp"
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// executionKind wraps a unit of one execution. The units of each execution are those of a job that has no other,
// so the states of a job are the disjoint union of theirs.
const executionKind job.Kind[executionArguments] = "execution"

type executionArguments struct {
	Index   int
	Payload []byte
	// Trace, unless zero, replaces the trace of the job, which a later stage of the recording may change.
	Trace digest.Hash
	// FindingIDs maps the execution's finding IDs to those of the job, where they differ.
	FindingIDs map[string]string
	// DeferredResult, unless zero, is the blob that has the unit's result.
	DeferredResult digest.Hash
	// IncludesNext means that the first unit of this execution also stands for that of the next.
	IncludesNext bool
}

func (a executionArguments) wrapUnit(unit job.Unit) job.Unit {
	return executionKind.WrapUnit(unit, executionArguments{Index: a.Index, Payload: unit.Payload, Trace: a.Trace, FindingIDs: a.FindingIDs}, a.Trace)
}

// listExecutionUnits returns the first unit of each of count executions. traceHash is executionArguments.Trace.
func listExecutionUnits(traceHash digest.Hash, count int) (units []job.Unit) {
	for index := range count {
		units = append(units, executionArguments{Index: index, Trace: traceHash}.wrapUnit(job.Unit{}))
	}
	return units
}

// Two further executions below pairedExecutionCost take about as long as the first, which also has the scenarios.
const pairedExecutionCost = 6000

// listStoredExecutionUnits is listExecutionUnits with one unit for each two small further executions of stored.
func listStoredExecutionUnits(traceHash digest.Hash, stored recording.StoredTrace) (units []job.Unit) {
	if stored.ExecutionCost == 0 || stored.ExecutionCost >= pairedExecutionCost {
		return listExecutionUnits(traceHash, stored.ExecutionCount)
	}
	units = listExecutionUnits(traceHash, min(1, stored.ExecutionCount))
	for index := 1; index < stored.ExecutionCount; index += 2 {
		arguments := executionArguments{Index: index, Trace: traceHash, IncludesNext: index+1 < stored.ExecutionCount}
		units = append(units, executionKind.NewUnit(arguments, traceHash))
	}
	return units
}

// executionEnvironment serves the trace file of one execution, which is not a stored blob.
type executionEnvironment struct {
	job.Environment
	hash digest.Hash
	path string
}

func (e executionEnvironment) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	if hash == e.hash {
		return e.path, nil
	}
	return e.Environment.GetBlobPath(ctx, hash)
}

// OpenExecution returns the spec and the environment of a job whose trace is one execution of spec.Trace.
func OpenExecution(ctx context.Context, spec job.Spec, environment job.Environment, index int) (job.Spec, job.Environment, error) {
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return spec, nil, err
	}
	spec.Trace, spec.Execution = digest.HashBytes([]byte(trace.GetExecutionPath(spec.Trace.String(), index))), index
	return spec, executionEnvironment{environment, spec.Trace, trace.GetExecutionPath(tracePath, index)}, nil
}

func executeExecutionUnit(
	ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, arguments executionArguments,
) (job.Result, error) {
	result, err := executeWrappedUnit(ctx, spec, unit, environment, arguments)
	if err != nil || !arguments.IncludesNext || result.Error != "" {
		return result, err
	}
	next := executionArguments{Index: arguments.Index + 1, Trace: arguments.Trace}
	if len(result.Children)+len(result.Subtrees)+len(result.Outputs) > 0 || result.Join != nil || result.FinalJoin != nil {
		result.AddIndependentSubtrees(job.Subtree{Children: []job.Unit{next.wrapUnit(job.Unit{})}})
		return result, nil
	}
	added, err := executeWrappedUnit(ctx, spec, unit, environment, next)
	added.Summary.Merge(result.Summary)
	return added, err
}

func executeWrappedUnit(
	ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, arguments executionArguments,
) (job.Result, error) {
	if !arguments.DeferredResult.IsZero() {
		deferred, _, err := readDeferredResult(ctx, environment, arguments.DeferredResult)
		return arguments.wrapResult(deferred.Result), err
	}
	spec.Trace = cmp.Or(arguments.Trace, spec.Trace)
	spec, environment, err := OpenExecution(ctx, spec, environment, arguments.Index)
	if err != nil {
		return job.Result{}, err
	}
	result, err := dispatchUnit(ctx, spec, unit.Unwrap(arguments.Payload, arguments.Trace), environment)
	if err == nil {
		err = describeExecutions(ctx, spec, environment, result.Summary.Findings)
	}
	if err != nil {
		return job.Result{}, err
	}
	// The class engine describes all findings of an execution in one unit.
	isClassEngine := spec.Options.Engine != ExplicitEngine && !spec.HasChecker
	if isClassEngine && result.Error == "" && slices.ContainsFunc(result.Summary.Findings, finding.HasScheduleDependentID) {
		return deferResult(ctx, environment, deferredResult{arguments.Index, result, arguments.Trace})
	}
	return arguments.wrapResult(result), nil
}

// wrapResult converts the result of a wrapped unit.
func (a executionArguments) wrapResult(result job.Result) job.Result {
	for index, found := range result.Summary.Findings {
		if id := a.FindingIDs[found.ID]; id != "" {
			result.Summary.Findings[index] = found.GetContribution(id)
			result.Summary.Findings[index].OtherIDs = []string{found.ID}
		}
	}
	result = result.WrapUnits(a.wrapUnit)
	result.Group = min(a.Index, groupingGroup-1) // A job of ledger version 2 has a final join for each execution.
	artifacts := map[string]string{}
	for name, hash := range result.Summary.Artifacts {
		artifacts[job.GetArtifactName(name, a.Index)] = hash
	}
	result.Summary.Artifacts = artifacts
	return result
}

// describeExecutions makes each witness among findings name the execution in spec.Trace.
func describeExecutions(ctx context.Context, spec job.Spec, environment job.Environment, findings []report.Finding) error {
	if !slices.ContainsFunc(findings, func(found report.Finding) bool { return found.Crash != nil }) {
		return nil
	}
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return err
	}
	recorded, err := trace.ReadFileWithoutData(tracePath)
	for index := 0; err == nil && index < len(findings); index++ {
		if findings[index].Crash != nil {
			finding.DescribeExecution(recorded, &findings[index])
		}
	}
	return err
}

// describeFirstExecution is describeExecutions for the first execution of a script, whose units are not wrapped if it is the only one.
func describeFirstExecution(recorded *trace.Trace, findings []report.Finding) {
	for index := range findings {
		if findings[index].Crash != nil && recorded.Execution.Index == 0 && recorded.Workload.Main != "" && len(recorded.Checker) == 0 {
			finding.DescribeExecution(recorded, &findings[index])
		}
	}
}
