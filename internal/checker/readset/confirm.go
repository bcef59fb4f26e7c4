package readset

import (
	"context"
	"errors"
	"path/filepath"

	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/checker/memo"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// ConfirmImage is CheckImage, but a new process of the checker, as in a replay, decides unless one has reproduced a fork's
// result with the same exit status in this job.
func (r *Runner) ConfirmImage(ctx context.Context, pair persistence.Set, files *image.Image) (*task.Failure, error) {
	forked, err := r.CheckImage(ctx, pair, files)
	if err != nil {
		return nil, err
	}
	if r.spec.Options.DisableSharedTable {
		return r.reproduceFailure(ctx, pair, files, forked)
	}
	// A run without accesses matches every image.
	cursor := memo.NewTrie[bool](r.environment, r.hashRoot(getDamage(forked))).NewCursor(nil)
	if cursor.AwaitRun(ctx, maxClaimWait) != nil {
		return forked, nil
	}
	failure, err := r.reproduceFailure(ctx, pair, files, forked)
	if err == nil && failure == forked {
		cursor.StoreRun(ctx, memo.Run[bool]{})
	}
	return failure, err
}

// reproduceFailure returns expected if a new process of the checker has its exit status, and otherwise the failure of that process.
func (r *Runner) reproduceFailure(ctx context.Context, pair persistence.Set, files *image.Image, expected *task.Failure) (*task.Failure, error) {
	imageDirectory := filepath.Join(r.environment.GetScratchDirectory(), checker.FilesName)
	started, err := checker.Start(ctx, r.environment, r.graph.Trace.Checker, imageDirectory)
	if err != nil {
		return nil, err
	}
	started.Reference = r.getReference()
	started.OmitsVariants = true
	r.ReplayCount++
	failure, err := started.Run(files, checker.AppendOutput(nil, r.graph, r.marks, pair))
	r.cpuSeconds += started.Close()
	if getDamage(failure) == getDamage(expected) {
		failure = expected
	}
	return failure, errors.Join(err, sandbox.RemoveTree(imageDirectory))
}

// getDamage returns "" for nil.
func getDamage(failure *task.Failure) string {
	if failure == nil {
		return ""
	}
	return failure.Damage
}
