package analysis

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
)

// A job with classes over the run budget keeps its exploration as an artifact. A later job names those
// artifacts in Spec.Continuation, explores only these classes, in many units, and then explains and counts all.

const (
	explorationArtifact = "exploration"
	// continuationHeader precedes the encoding of a list of storedExploration, in an artifact and in Spec.Continuation.
	continuationHeader = "crashcut-continuation 1\n"

	// partKind explores one part of the explore.Plan in its blob.
	partKind job.Kind[int] = "part"
)

// storedExploration is the classes of one execution.
type storedExploration struct {
	// Spec has only the fields on which the classes depend.
	Spec job.Spec
	// InitialBudget is the run budget of the first job.
	InitialBudget int64
	Classes       shardResult
}

func (u *classUnit) getExploredSpec() job.Spec {
	return job.Spec{Trace: u.spec.Trace, Target: u.spec.Target, Options: job.Options{Contract: u.spec.Options.Contract}}
}

func encodeContinuation(explorations []storedExploration) []byte {
	return append([]byte(continuationHeader), codec.MustMarshal(explorations)...)
}

func decodeContinuation(data []byte) (explorations []storedExploration, err error) {
	encoded, hasHeader := bytes.CutPrefix(data, []byte(continuationHeader))
	if !hasHeader {
		return nil, fmt.Errorf("the stored exploration starts with %.24q, expected %q", data, continuationHeader)
	}
	return explorations, codec.Unmarshal(encoded, &explorations)
}

// BuildContinuation returns the content of the Spec.Continuation that continues the job of summary. It is nil
// if that job has no class over the run budget.
func BuildContinuation(summary report.Summary, readBlob func(digest.Hash) ([]byte, error)) ([]byte, error) {
	var all []storedExploration
	for _, name := range slices.Sorted(maps.Keys(summary.Artifacts)) {
		if !strings.HasPrefix(name, explorationArtifact) {
			continue
		}
		hash, err := digest.ParseHash(summary.Artifacts[name])
		if err != nil {
			return nil, err
		}
		data, err := readBlob(hash)
		if err != nil {
			return nil, err
		}
		explorations, err := decodeContinuation(data)
		if err != nil {
			return nil, err
		}
		all = append(all, explorations...)
	}
	if len(all) == 0 {
		return nil, nil
	}
	return encodeContinuation(all), nil
}

// storeExploration adds the artifact from which classes can be continued, unless no later job needs it.
func (u *classUnit) storeExploration(table *guard.Table, classes explore.Result, samples []sample) error {
	isOverBudget := slices.ContainsFunc(classes.Leaves, func(leaf explore.Leaf) bool { return leaf.Origin != nil })
	if u.spec.Options.SkipCounting || !isOverBudget && u.spec.Continuation.IsZero() {
		return nil
	}
	_, initialBudget, err := u.loadExploration()
	if err != nil {
		return err
	}
	stored := storedExploration{u.getExploredSpec(), initialBudget, shardResult{Exploration: classes.Export(table), Samples: samples}}
	hash, err := u.environment.PutBlob(u.ctx, encodeContinuation([]storedExploration{stored}))
	u.summary.Merge(report.Summary{Artifacts: map[string]string{explorationArtifact: hash.String()}})
	return err
}

// loadExploration returns the exploration of the unit's trace that the job continues, or nil. initialBudget is the
// run budget of an exploration that starts afresh, such as that of a tested fix, which is not divided into parts.
func (u *classUnit) loadExploration() (stored *storedExploration, initialBudget int64, err error) {
	initialBudget = cmp.Or(u.spec.Options.RunBudget, explore.DefaultRunBudget)
	if u.spec.Continuation.IsZero() {
		return nil, initialBudget, nil
	}
	data, err := job.ReadBlob(u.ctx, u.environment, u.spec.Continuation)
	if err != nil {
		return nil, 0, err
	}
	explorations, err := decodeContinuation(data)
	if err != nil {
		return nil, 0, &protocol.TargetError{Message: err.Error()}
	}
	for index, exploration := range explorations {
		if initialBudget = max(1, exploration.InitialBudget); exploration.Spec == u.getExploredSpec() {
			stored = &explorations[index]
		}
	}
	return stored, initialBudget, nil
}

// startContinuation returns one unit per part. Each has about half the work that exhausted the earlier budget.
func (u *classUnit) startContinuation(stored *storedExploration) (job.Result, error) {
	table := guard.NewTable(u.graph)
	earlier, err := explore.ImportShards(table, stored.Classes.Exploration)
	if err != nil {
		return job.Result{}, &protocol.TargetError{Message: err.Error()}
	}
	unitBudget := min(max(1, stored.InitialBudget), explore.DefaultRunBudget)
	ratio := cmp.Or(u.spec.Options.RunBudget, explore.DefaultRunBudget) / unitBudget
	plan, final := explore.PlanContinuation(table, earlier, 2*int(min(ratio, math.MaxInt16)))
	planHash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(plan))
	if err != nil {
		return job.Result{}, err
	}
	partCount := len(plan.Origins)
	result, err := u.storeOutput(shardResult{Shard: shard{0, partCount + 1}, Exploration: final.Export(table), Samples: stored.Classes.Samples})
	for partIndex := range partCount {
		result.Children = append(result.Children, partKind.NewUnit(partIndex, planHash))
	}
	result.Children, result.Join = append(result.Children, totalKind.NewUnit(struct{}{})), new(joinKind.NewUnit(struct{}{}))
	return result, err
}

func (u *classUnit) executePart(partIndex int) (job.Result, error) {
	data, err := job.ReadBlob(u.ctx, u.environment, u.blobs[0])
	if err != nil {
		return job.Result{}, err
	}
	var plan explore.Plan
	if err := codec.Unmarshal(data, &plan); err != nil {
		return job.Result{}, fmt.Errorf("decode the plan in blob %s: %w", u.blobs[0], err)
	}
	explored, err := u.exploreWithOptions(shard{partIndex + 1, len(plan.Origins) + 1}, plan.GetOptions(partIndex, u.spec.Options.RunBudget))
	if err != nil {
		return job.Result{}, err
	}
	return u.storeOutput(explored)
}
