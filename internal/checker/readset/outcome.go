package readset

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/checker/memo"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// maxClaimWait bounds the time that one runner waits for the runs of others, instead of starting its own checker.
const maxClaimWait = 3 * time.Second

// runMode selects the conditions of a run. Each mode has its own trie, because its runs have other accesses.
type runMode uint8

const (
	// classMode permits widened reads, and exactMode does not.
	classMode runMode = iota
	exactMode
	// shrinkMode omits the runs with other metadata, for a verdict that is confirmed later.
	shrinkMode
	// auditMode derives no class and shares nothing, so its verdict does not depend on the accesses that the observer reports.
	auditMode
)

// outcome is the result of the checker on one image and output.
type outcome struct {
	Failure *task.Failure
	// Accesses are not encoded, because the trie has them.
	Accesses   []image.Access `cbor:"-"`
	HasNoFiles bool
	// HasWidenedReads is set if Accesses may exceed what the checker has read.
	HasWidenedReads bool
	// LocalFiles has the files of the machine that this run and the earlier ones of its process have used.
	LocalFiles []string
}

// getOutcome returns the outcome of pair from which its class is derived. It has exact reads if widened ones narrow that class
// more than the sizes of their files do.
func (r *Runner) getOutcome(ctx context.Context, pair persistence.Set) (outcome, error) {
	result, err := r.findOutcome(ctx, pair, r.source.Build(pair), classMode)
	if err != nil || !result.HasWidenedReads {
		return result, err
	}
	withoutContent := slices.Clone(result.Accesses)
	for index, access := range withoutContent {
		if access.Kind == image.ContentAccess {
			withoutContent[index] = image.Access{Kind: image.StatusAccess, Path: access.Path}
		}
	}
	in, out := r.reduceDependencies(r.findDependencies(pair, withoutContent))
	widenedIn, widenedOut := r.reduceDependencies(r.findDependencies(pair, slices.Concat(withoutContent, result.Accesses)))
	if slices.Equal(in, widenedIn) && slices.Equal(out, widenedOut) {
		return result, nil
	}
	return r.findOutcome(ctx, pair, r.source.Build(pair), exactMode)
}

// findOutcome runs the checker on files with the output of pair, unless some unit of the job has run it with equal observations.
func (r *Runner) findOutcome(ctx context.Context, pair persistence.Set, files *image.Image, mode runMode) (result outcome, err error) {
	if files == nil {
		return outcome{HasNoFiles: true}, nil
	}
	defer func() { r.addLocalFiles(result.LocalFiles) }()
	output := checker.AppendOutput(nil, r.graph, r.marks, pair)
	if mode == auditMode || r.spec.Options.DisableSharedTable {
		return r.runChecker(ctx, files, output, mode)
	}
	observations := image.NewObservations(files, output)
	if mode == shrinkMode {
		if known := r.getTrie(classMode).NewCursor(observations).FindRun(ctx); known != nil {
			return convertRun(known), nil
		}
	}
	cursor := r.getTrie(mode).NewCursor(observations)
	if known := r.awaitRun(ctx, cursor); known != nil {
		return convertRun(known), nil
	}
	if result, err = r.runChecker(ctx, files, output, mode); err == nil {
		cursor.StoreRun(ctx, memo.Run[outcome]{Accesses: result.Accesses, Value: result})
	}
	return result, err
}

func convertRun(run *memo.Run[outcome]) outcome {
	result := run.Value
	result.Accesses = run.Accesses
	return result
}

// awaitRun waits for a run that another unit has claimed only if this one would have to start the checker.
func (r *Runner) awaitRun(ctx context.Context, cursor *memo.Cursor[outcome]) *memo.Run[outcome] {
	if r.checker != nil {
		return cursor.AwaitRun(ctx, 0)
	}
	defer func(start time.Time) { r.waitTime += time.Since(start) }(time.Now())
	return cursor.AwaitRun(ctx, maxClaimWait-r.waitTime)
}

// hashRoot relies on the table for the rest of a run's environment: the entries of a job with a checker are visible only to that job.
func (r *Runner) hashRoot(purpose any) digest.Hash {
	return digest.HashBytes(codec.MustMarshal([]any{"crashcut-checker-run 1", purpose, checker.HashIdentity(r.graph.Trace)}))
}

func (r *Runner) getTrie(mode runMode) *memo.Trie[outcome] {
	if r.tries[mode] == nil {
		r.tries[mode] = memo.NewTrie[outcome](r.environment, r.hashRoot(mode))
	}
	return r.tries[mode]
}

func (r *Runner) runChecker(ctx context.Context, files *image.Image, output []byte, mode runMode) (result outcome, err error) {
	r.ReplayCount++
	if r.checker == nil {
		if r.checker, err = checker.Acquire(ctx, r.environment, r.getReference()); err != nil {
			return result, err
		}
	}
	r.checker.NeedsExactReads = mode == exactMode
	r.checker.OmitsVariants = mode == shrinkMode
	r.checker.IgnoresAccesses = mode == auditMode
	result.Failure, err = r.checker.Run(files, output)
	r.Timing.Start = r.checker.StartTime
	result.Accesses = r.checker.GetAccesses()
	result.HasWidenedReads = r.checker.HasWidenedReads
	result.LocalFiles = r.checker.GetLocalFiles()
	return result, err
}

func (r *Runner) getReference() checker.Reference {
	return checker.Reference{Graph: r.graph, BuildFiles: r.source.Build}
}

func (r *Runner) addLocalFiles(localFiles []string) {
	for _, localFile := range localFiles {
		if !slices.Contains(r.localFiles, localFile) {
			r.localFiles = append(r.localFiles, localFile)
		}
	}
}
