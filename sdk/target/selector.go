package target

import (
	"context"
	"os"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/selection"
	"lakemoor.example/crashcut/internal/job/lifecycle"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// deferredSize is the result of measureSize from which the selection takes about half a second.
	deferredSize = 24_000
	// sizeLimit is the record.Stage.SizeLimit that server processes reach in about a quarter of a second.
	sizeLimit = 10_000
	// recordingWork is the explore.Work per unit of measureSize that each part of an exploration, and its join, would repeat.
	recordingWork = 20_000
)

// measureSize returns the number of events and written pages.
func measureSize(recorded *Trace) int {
	byteCount := 0
	for index := range recorded.Calls {
		if recorded.Calls[index].Parent == trace.None {
			byteCount += len(recorded.Calls[index].Data)
		}
	}
	return len(recorded.Events) + byteCount/trace.PageSize
}

func getWorkBudget(first *Trace) explore.Work {
	return explore.DefaultWorkBudget + recordingWork*explore.Work(measureSize(first))
}

func (d Definition) getOracle() selection.Oracle {
	buildProgram := func(t trace.Indexed) (task.Program, error) {
		contract, err := d.selectContract(t.Workload.Contract)
		if err != nil {
			return task.Program{}, err
		}
		return d.BuildProgram(t, contract)
	}
	return selection.Oracle{BuildProgram: buildProgram, BuildClientPhases: d.BuildClientPhases, SearchRestarts: d.newRestartSearch()}
}

// newRestartSearch returns a selection.Oracle.SearchRestarts whose calls skip the representatives that they have in common.
func (d Definition) newRestartSearch() func(*persistence.Graph, task.Program) ([]string, int64, error) {
	features := lifecycle.Features{}
	return func(g *persistence.Graph, program task.Program) (causes []string, runCount int64, err error) {
		d.declareSystem(g.Trace)
		request := protocol.LifecycleRequest{RunBudget: g.Trace.Workload.RunBudget}
		searched, err := lifecycle.NewRunner(g, program).Search(request, features)
		for _, found := range searched.Findings {
			causes = append(causes, found.CauseID)
		}
		for _, limit := range searched.Limits {
			causes = append(causes, limit.Error())
		}
		return causes, searched.RunCount, err
	}
}

// NewSelector is a record.Job.NewSelector. It needs BuildClientPhases.
func (d Definition) NewSelector(first *Trace) record.Selector {
	first.System.Guarantees = d.VerifyGuarantees(first)
	return selection.New(d.getOracle(), first, getWorkBudget(first))
}

// NewRecordingContext returns the context for record.RecordExecutions in the target's record command. If a job has started
// that command, a costly selection is then left to other work units. It needs RecordWorkload and BuildClientPhases.
func (d Definition) NewRecordingContext(ctx context.Context) context.Context {
	switch os.Getenv(protocol.DeferralVariable) {
	case protocol.MayDefer:
		return d.addStage(ctx, record.Stage{NewSelector: d.newCheapSelector, SizeLimit: sizeLimit})
	case protocol.MustDefer:
		return d.addStage(ctx, record.Stage{NewSelector: deferSelection, SkipsDryRun: true})
	}
	return ctx
}

func deferSelection(*Trace) record.Selector { return nil }

// addStage returns ctx if the target cannot answer SelectExecutions.
func (d Definition) addStage(ctx context.Context, stage record.Stage) context.Context {
	if d.RecordWorkload == nil || d.BuildClientPhases == nil {
		return ctx
	}
	return record.WithStage(ctx, stage)
}

// newCheapSelector is NewSelector, but returns nil where that would take long.
func (d Definition) newCheapSelector(first *Trace) record.Selector {
	if measureSize(first) < deferredSize {
		first.System.Guarantees = d.VerifyGuarantees(first)
		if exploration := selection.NewExploration(d.getOracle(), first); exploration.ExplorePart(nil, getWorkBudget(first)) {
			return exploration.NewSelector()
		}
	}
	return nil
}

func (s *service) SelectExecutions(request protocol.SelectionRequest) (result protocol.SelectionResult, err error) {
	if s.definition.RecordWorkload == nil {
		return result, errCannotRecord
	}
	heap.PreferCollections()
	var exploration *selection.Exploration
	ctx := s.definition.addStage(context.Background(), record.Stage{NewSelector: func(first *Trace) record.Selector {
		first.System.Guarantees = s.definition.VerifyGuarantees(first)
		if exploration = selection.NewExploration(s.definition.getOracle(), first); len(request.Explorations) > 0 {
			exploration.ImportClasses(request.Explorations)
		} else if !exploration.ExplorePart(request.Part, getWorkBudget(first)) || request.Part != nil {
			return nil
		}
		return exploration.NewSelector()
	}})
	executions, err := s.definition.RecordWorkload(ctx, request.Workload, request.Servers)
	switch {
	case exploration == nil && err != nil && !record.IsLateError(err):
		return protocol.SelectionResult{ExecutionCount: 1, FirstError: err.Error()}, nil //nolint:nilerr // The result has it.
	case exploration == nil || err != nil:
		return protocol.SelectionResult{ExecutionCount: 1}, err
	case executions[0].Execution.IsDeferred():
		return protocol.SelectionResult{Exploration: exploration.ExportClasses()}, nil
	case len(executions) > 1:
		err = s.writeTrace(request.OutputPath, executions...)
	}
	return protocol.SelectionResult{ExecutionCount: len(executions), FirstExecution: executions[0].Execution}, err
}
