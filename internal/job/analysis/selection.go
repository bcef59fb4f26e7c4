package analysis

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/job/repair"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// selectionKind is a unit of the target's judge.Plan. That runs beside the recording or the exploration of a deferred trace,
// searches the other schedules, judges the races, and then records and starts the executions that the job lacks.
const selectionKind job.Kind[selectionArguments] = "selection"

type selectionArguments struct {
	// Trace has the script and the servers. Zero stands for the trace of the job.
	Trace digest.Hash
	// Trial, unless nil, changes the script.
	Trial *repair.Request
	// JudgesOnlyRaces means that another plan searches the schedules.
	JudgesOnlyRaces bool
	Batch           job.BatchNumber
}

func (a selectionArguments) newUnit(batch job.BatchNumber) job.Unit {
	a.Batch = batch
	return selectionKind.NewUnit(a, a.Trace)
}

// listPlanUnits returns the first unit of the plan for a deferred trace, unless it has nothing to do.
func (a selectionArguments) listPlanUnits(stored recording.StoredTrace) []job.Unit {
	if a.JudgesOnlyRaces && stored.Races.IsZero() {
		return nil
	}
	return []job.Unit{selectionKind.NewUnit(a, a.Trace, stored.Races)}
}

func executeSelectionUnit(
	ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, arguments selectionArguments,
) (result job.Result, err error) {
	request := protocol.PlanRequest{JudgesOnlyRaces: arguments.JudgesOnlyRaces}
	if request.Request, err = job.ReadPlanRequest(ctx, environment, arguments.Batch, unit.Unwrap(nil, arguments.Trace).Blobs); err != nil {
		return result, err
	}
	tracePath, err := environment.GetBlobPath(ctx, cmp.Or(arguments.Trace, spec.Trace))
	if err != nil {
		return result, err
	}
	source, err := trace.ReadFileWithoutData(tracePath)
	if err != nil {
		return describeInputError(err)
	}
	request.Workload = source.Workload
	request.Servers = source.Servers
	if arguments.Trial != nil {
		request.Workload = applyTrial(source.Workload, sourcetext.ParseWorkload(source.Workload), *arguments.Trial)
	}
	recording.ApplyOptions(spec, &request.Workload)
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err != nil {
		return result, err
	}
	defer func() {
		client.Close()
		result.Summary.Statistics.CPUSeconds += client.GetCPUSeconds()
	}()
	request.OutputPath = filepath.Join(client.GetDirectory(), "all.trace")
	reply, err := client.RunPlan(request)
	if targetError, isFinal := errors.AsType[*protocol.TargetError](err); isFinal {
		result.SetError(targetError)
		if !spec.Options.SkipCounting {
			result.Summary.Recording = &report.Recording{} // The script is invalid, as if it had been recorded in one unit.
		}
		return result, nil
	} else if err != nil {
		return result, err
	}
	if result, err = job.SchedulePlanReply(ctx, environment, arguments.Batch, reply.Reply, arguments.newUnit); err != nil {
		return result, err
	}
	first := sdktrace.Execution{Coverage: reply.Coverage}
	result.Summary.AddCoverage(finding.ListScheduleCoverage(first)...)
	result.Summary.DeferredError = reply.FirstError // Its recording on server processes normally reports it.
	result.Summary.Merge(finding.DecodeContractSummary(first))
	if reply.StartIndex > 0 {
		err = startSelectedExecutions(ctx, spec, environment, request.OutputPath, reply.StartIndex, &result)
	}
	return result, err
}

// startSelectedExecutions stores the trace at tracePath, and adds the units of its new executions to result.
func startSelectedExecutions(
	ctx context.Context, spec job.Spec, environment job.Environment, tracePath string, startIndex int, result *job.Result,
) error {
	result.Summary.Recording = &report.Recording{}
	stored, err := recording.StoreTrace(ctx, spec, environment, tracePath, result)
	if startIndex >= stored.ExecutionCount {
		return err
	}
	result.Summary.Recording.Revision = stored.ExecutionCount // Each trace of a job extends those with fewer executions.
	units := listExecutionUnits(stored.Hash, stored.ExecutionCount)[startIndex:]
	if result.Join == nil {
		result.Children = units
	} else {
		result.AddIndependentSubtrees(job.Subtree{Children: units})
	}
	return err
}
