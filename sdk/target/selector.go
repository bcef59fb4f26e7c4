package target

import (
	"context"
	"os"

	"lakemoor.example/crashcut/internal/class/selection"
	"lakemoor.example/crashcut/internal/job/protocol"
	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// deferredSize is the number of events and written pages from which the selection takes about half a second.
const deferredSize = 24_000

func (d Definition) newExploration(first *Trace) *selection.Exploration {
	buildProgram := func(t trace.Indexed) (task.Program, error) {
		contract, _ := d.selectContract("") // The default is valid.
		return d.BuildProgram(t, contract)
	}
	return selection.NewExploration(selection.Oracle{BuildProgram: buildProgram, BuildClientPhases: d.BuildClientPhases}, first)
}

// NewSelector is a record.Job.NewSelector. It needs BuildClientPhases.
func (d Definition) NewSelector(first *Trace) record.Selector {
	exploration := d.newExploration(first)
	exploration.ExploreGraph()
	return exploration.NewSelector()
}

// NewRecordingContext returns the context for record.RecordExecutions in the target's record command. If a job has started
// that command, a costly selection is then left to other work units. It needs RecordWorkload and BuildClientPhases.
func (d Definition) NewRecordingContext(ctx context.Context) context.Context {
	return d.permitDeferral(ctx, os.Getenv(protocol.DeferralVariable) != "")
}

func (d Definition) permitDeferral(ctx context.Context, mayDefer bool) context.Context {
	if !mayDefer || d.RecordWorkload == nil || d.BuildClientPhases == nil {
		return ctx
	}
	return record.WithStage(ctx, record.Stage{NewSelector: func(first *Trace) record.Selector {
		byteCount := 0
		for index := range first.Calls {
			if first.Calls[index].Parent == trace.None {
				byteCount += len(first.Calls[index].Data)
			}
		}
		if len(first.Events)+byteCount/trace.PageSize >= deferredSize {
			return nil
		}
		return d.NewSelector(first)
	}})
}

func (s *service) SelectExecutions(request protocol.SelectionRequest) (result protocol.SelectionResult, err error) {
	if s.definition.RecordWorkload == nil || s.definition.BuildClientPhases == nil {
		return result, errCannotRecord
	}
	first, _, err := tracefile.ReadFileWithPatterns(request.TracePath)
	if err != nil {
		return result, protocol.MarkTransient(err) // The service has validated the trace.
	}
	first.Workload.TestsOnlyApplication = request.TestsOnlyApplication
	stage := record.Stage{First: first, NewSelector: s.definition.NewSelector}
	executions, err := s.definition.RecordWorkload(record.WithStage(context.Background(), stage), first.Workload, first.Servers)
	if err == nil && len(executions) > 1 {
		err = s.writeTrace(request.OutputPath, executions...)
	}
	return protocol.SelectionResult{ExecutionCount: len(executions), FirstExecution: first.Execution}, err
}
