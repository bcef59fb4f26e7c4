package analysis

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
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
// artifacts in Spec.Continuation, explores only these classes, and then explains and counts all.

const (
	explorationArtifact = "exploration"
	// continuationHeader precedes the encoding of a list of storedExploration, in an artifact and in Spec.Continuation.
	continuationHeader = "crashcut-continuation 2\n"
)

// storedExploration is the classes of one execution.
type storedExploration struct {
	// Spec has only the fields on which the classes depend.
	Spec job.Spec
	// InitialBudget is the run budget of the first job.
	InitialBudget int64
	Classes       shardResult
	// IsDeferred marks the first execution of a script, whose trace the job may have replaced with one that also has the further ones.
	IsDeferred bool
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

// startContinuation outputs the final classes of stored. The others form one part, which divides itself as its work requires.
func (u *classUnit) startContinuation(stored *storedExploration) (job.Result, error) {
	table := guard.NewTable(u.graph)
	classes, err := explore.ImportShards(table, stored.Classes.Exploration)
	if err != nil {
		return job.Result{}, &protocol.TargetError{Message: err.Error()}
	}
	remainder, final, err := explore.PlanContinuation(table, classes, u.spec.Options.RunBudget)
	if err != nil {
		return job.Result{}, &protocol.TargetError{Message: err.Error()}
	}
	if remainder != nil {
		final.Parts = []explore.Part{*remainder}
	}
	stored.Classes.Shard, stored.Classes.Exploration = wholeShard, final.Export(table)
	result, err := u.scheduleParts(stored.Classes, wholeShard)
	result.Children, result.Join = append(result.Children, totalKind.NewUnit(struct{}{})), new(joinKind.NewUnit(struct{}{}))
	return result, err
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
	explored := shardResult{Exploration: classes.Export(table), Samples: samples}
	execution := u.graph.Trace.Execution
	mayBeReplaced := execution.IsDeferred() || execution.HasDeferredRaces() || execution.HasSelectionLimit()
	stored := storedExploration{u.getExploredSpec(), initialBudget, explored, mayBeReplaced}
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
		if exploration.IsDeferred && u.spec.Execution == 0 && !u.spec.Options.SkipCounting {
			exploration.Spec.Trace = u.spec.Trace
		}
		if initialBudget = min(initialBudget, max(1, exploration.InitialBudget)); exploration.Spec == u.getExploredSpec() {
			stored = &explorations[index]
		}
	}
	if stored == nil && u.spec.Execution > 0 && !u.spec.Options.SkipCounting { // The higher budget may have selected other executions.
		initialBudget = cmp.Or(u.spec.Options.RunBudget, explore.DefaultRunBudget)
	}
	return stored, initialBudget, nil
}
