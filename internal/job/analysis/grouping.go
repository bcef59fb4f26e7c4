package analysis

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

// Two executions can name one cause after different consequences, and a reported finding is never retracted.
// So a result with such findings waits for a join unit of groupingKind, which gives each cause the ID that
// it has in the earliest execution.
const (
	groupingKind job.Kind[groupingArguments] = "grouping"
	// groupingGroup is the job.Result.Group of that unit. The lower ones are those of the executions.
	groupingGroup = trace.MaxExecutionCount
	// deferredHeader starts the blob of a deferredResult.
	deferredHeader = "crashcut-deferred-result\n"
)

type groupingArguments struct {
	// Earlier has the results that previous units of the kind have grouped, in their order.
	Earlier []digest.Hash
}

type deferredResult struct {
	Execution int
	Result    job.Result
	// Trace is that of executionArguments.
	Trace digest.Hash
}

// listBlobs returns the blobs that the units of d need, and hash.
func (d deferredResult) listBlobs(hash digest.Hash) []digest.Hash {
	return slices.DeleteFunc(append(d.Result.ListBlobs(), hash, d.Trace), digest.Hash.IsZero)
}

// deferResult passes a result to the grouping unit. Only the findings of the first execution are reported at once.
func deferResult(ctx context.Context, environment job.Environment, deferred deferredResult) (job.Result, error) {
	result := job.Result{Group: groupingGroup, FinalJoin: new(groupingKind.NewUnit(groupingArguments{}))}
	result.Summary.Statistics, deferred.Result.Summary.Statistics = deferred.Result.Summary.Statistics, report.Statistics{}
	if deferred.Execution == 0 {
		result.Summary.Merge(deferred.Result.Summary)
		for index := range deferred.Result.Summary.Findings {
			deferred.Result.Summary.Findings[index].FailedStates = report.Count{}
		}
		deferred.Result.Summary = report.Summary{Findings: deferred.Result.Summary.Findings}
	}
	hash, err := environment.PutBlob(ctx, append([]byte(deferredHeader), codec.MustMarshal(deferred)...))
	result.Outputs = deferred.listBlobs(hash) // The job retains its outputs.
	return result, err
}

func readDeferredResult(ctx context.Context, environment job.Environment, hash digest.Hash) (deferred deferredResult, isResult bool, err error) {
	content, err := job.ReadBlob(ctx, environment, hash)
	if content, isResult = bytes.CutPrefix(content, []byte(deferredHeader)); isResult {
		err = codec.Unmarshal(content, &deferred)
	}
	return deferred, isResult, err
}

func executeGroupingUnit(
	ctx context.Context, _ job.Spec, unit job.Unit, environment job.Environment, arguments groupingArguments,
) (job.Result, error) {
	results := map[digest.Hash]deferredResult{}
	var added []digest.Hash
	for _, hash := range unit.Blobs {
		deferred, isResult, err := readDeferredResult(ctx, environment, hash)
		if err != nil {
			return job.Result{}, err
		}
		if results[hash] = deferred; isResult && !slices.Contains(arguments.Earlier, hash) {
			added = append(added, hash)
		}
	}
	slices.SortFunc(added, func(a, b digest.Hash) int { return cmp.Compare(results[a].Execution, results[b].Execution) })
	var groups finding.ExecutionGroups
	result, hashes := job.Result{Group: groupingGroup}, slices.Concat(arguments.Earlier, added)
	for index, hash := range hashes {
		deferred := results[hash]
		resumed := executionArguments{Index: deferred.Execution, Trace: deferred.Trace, DeferredResult: hash}
		if resumed.FindingIDs = groups.AddExecution(deferred.Result.Summary.Findings); index >= len(arguments.Earlier) {
			result.Children = append(result.Children, executionKind.NewUnit(resumed, deferred.listBlobs(hash)...))
		}
	}
	// The descriptions must be in the report before another execution adds states to them.
	result.Summary.Merge(report.Summary{Findings: groups.Findings})
	if len(added) > 0 { // The descendants of a deferred result may have further findings.
		result.FinalJoin = new(groupingKind.NewUnit(groupingArguments{hashes}, hashes...))
	}
	return result, nil
}
