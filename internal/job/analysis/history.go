package analysis

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

const (
	// historyPartKind records some histories of a traced program, and historyJoinKind stores all of them as the job's trace.
	historyPartKind job.Kind[protocol.HistoryRange] = "record-histories"
	historyJoinKind job.Kind[struct{}]              = "join-histories"
)

// startHistories is the root unit of a traced program. It records its calls on spec.Target, or leaves that to parts.
func startHistories(ctx context.Context, spec job.Spec, environment job.Environment, tracePath string) (result job.Result, err error) {
	parts, err := recording.DivideHistories(tracePath)
	if err != nil {
		return describeInputError(err)
	}
	if len(parts) == 0 {
		return startRecordedHistories(recording.RecordHistories(ctx, spec, environment))
	}
	for _, part := range parts {
		result.Children = append(result.Children, historyPartKind.NewUnit(part))
	}
	result.Join = new(historyJoinKind.NewUnit(struct{}{}))
	return result, nil
}

func executeHistoryPart(ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment, part protocol.HistoryRange) (job.Result, error) {
	return recording.RecordHistoryPart(ctx, spec, environment, part)
}

func executeHistoryJoin(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment, _ struct{}) (job.Result, error) {
	return startRecordedHistories(recording.JoinHistoryParts(ctx, spec, environment, unit.Blobs))
}

// startRecordedHistories adds the first unit of each execution of stored to result.
func startRecordedHistories(result job.Result, stored recording.StoredTrace, err error) (job.Result, error) {
	if stored.ExecutionCount > 1 {
		result.Children = listExecutionUnits(digest.Hash{}, stored.ExecutionCount)
	} else if stored.ExecutionCount == 1 {
		result.Children = []job.Unit{{}}
	}
	if stored.ExecutionCount > 0 && lacksTracerSearch(stored.First) {
		result.Summary.AddCoverage(report.CoverageEntry{Kind: report.ScheduleBound, Text: sdktrace.TestedSchedules})
	}
	return result, err
}

// lacksTracerSearch reports whether the tracer of another engine has made first, and has stated no bound.
func lacksTracerSearch(first sdktrace.Execution) bool {
	return !slices.Contains(first.Coverage, sdktrace.ScheduleCoverage{Kind: sdktrace.TracerEngine, Text: version.Engine}) &&
		!slices.ContainsFunc(first.Coverage, func(entry sdktrace.ScheduleCoverage) bool { return entry.Kind == sdktrace.ScheduleBound })
}
