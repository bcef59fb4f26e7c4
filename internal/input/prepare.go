package input

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/model/trace"
)

// Preparer makes jobs of sources. It is safe for concurrent use.
type Preparer struct {
	Targets *Finder
	// Recorder, unless zero, records the workloads instead of the local target.
	Recorder Target
	Disks    Disks
	Options  job.Options
	// Directory receives the recorded traces.
	Directory string
	// Messages receives what scripts print.
	Messages io.Writer
}

// Job is a source whose trace exists and matches the target.
type Job struct {
	// Spec lacks the hash of the trace, which the caller gets from storing the file at TracePath.
	Spec      job.Spec
	TracePath string
	// TargetPath is empty for a trace with a checker.
	TargetPath string
	// IsTargetTrusted is whether the target is the user's own, and NeedsSandbox whether the job runs any other code.
	IsTargetTrusted, NeedsSandbox bool
	// Cost estimates the work, relative to other jobs.
	Cost int64
}

// Prepare records source if it is a workload, and validates its trace. An error names source.Path.
func (p Preparer) Prepare(ctx context.Context, source Source) (Job, error) {
	prepared, err := p.prepareJob(ctx, source)
	if err != nil {
		return Job{}, NameFile(source.Path, err)
	}
	return prepared, nil
}

func (p Preparer) prepareJob(ctx context.Context, source Source) (Job, error) {
	if ctx.Err() != nil {
		return Job{}, context.Cause(ctx)
	}
	if source.Suite != "" {
		return p.prepareSuite(ctx, source.Suite)
	}
	prepared := Job{Spec: job.Spec{Options: p.Options, EngineVersion: version.Engine}, TracePath: source.Path}
	if source.IsWorkload() {
		var err error
		if prepared.TracePath, err = p.recordWorkload(ctx, source); err != nil {
			return Job{}, err
		}
	}
	header, err := trace.ReadHeader(prepared.TracePath)
	if err != nil {
		return Job{}, err
	}
	prepared.Cost = estimateCost(prepared.TracePath, header) * int64(header.ExecutionCount)
	var target Target
	if header.Target != "" {
		hash, err := digest.ParseHash(header.Target)
		if err == nil {
			target, err = p.Targets.SelectTarget(ctx, hash, header)
		}
		if err != nil {
			return Job{}, err
		}
		prepared.Spec.Target, prepared.TargetPath, prepared.IsTargetTrusted = target.Hash, target.Path, !target.IsConfined
	}
	prepared.NeedsSandbox = header.HasChecker || !prepared.IsTargetTrusted
	prepared.Spec.HasChecker = header.HasChecker && !prepared.Spec.Target.IsZero()
	// The defaults are spelled out, so that equal jobs have equal specs.
	if prepared.Spec.Options.Contract, err = p.Targets.SelectContract(ctx, target, p.Options.Contract); err != nil {
		return Job{}, err
	}
	prepared.Spec.Options.Engine, err = analysis.SelectEngine(header, prepared.Spec)
	return prepared, err
}

func (p Preparer) recordWorkload(ctx context.Context, source Source) (tracePath string, err error) {
	target := p.Recorder
	if target.Path == "" {
		target, err = p.Targets.GetLocalTarget()
	}
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(p.Directory, "")
	if err != nil {
		return "", err
	}
	tracePath = filepath.Join(directory, "recorded"+TraceExtension)
	return tracePath, target.Record(ctx, source, p.Disks, tracePath, p.Messages)
}

// ProcessSources calls process for each source, the largest file first, on parallelism goroutines.
func ProcessSources(sources []Source, parallelism int, process func(index int, source Source)) {
	order := make([]int, len(sources))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sources[b].Size, sources[a].Size) })
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, index := range order {
		group.Go(func() error { process(index, sources[index]); return nil })
	}
	_ = group.Wait() // No function returns an error.
}
