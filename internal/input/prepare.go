package input

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/faults"
)

// Preparer makes jobs of sources. It is safe for concurrent use.
type Preparer struct {
	Targets *Finder
	// Recorder, unless zero, records the scripts and histories instead of the local target.
	Recorder Target
	Disks    recording.Disks
	Options  job.Options
	// Directory receives the blobs of scripts and suites.
	Directory string
	// ReadsOnlyHeaders estimates the cost of a trace without its data. It suits a submitter, which would decode nothing else.
	ReadsOnlyHeaders bool
	// ReplaceChecker, unless nil, returns the path of a copy of a trace with another checker.
	ReplaceChecker func(ctx context.Context, tracePath string) (string, error)
}

// Job is a source with its target.
type Job struct {
	// Spec lacks the hash of the trace, which the caller gets from storing the file at TracePath.
	Spec      job.Spec
	TracePath string
	// Target is zero for a trace that has only a checker.
	Target Target
	// NeedsSandbox is whether the job runs other code than the user's own target.
	NeedsSandbox bool
	// Cost estimates the work, relative to other jobs.
	Cost int64
}

// Prepare validates source, and selects its target. An error names source.Path.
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
	if p.ReplaceChecker != nil && !source.IsTrace() {
		return Job{}, errors.New("--checker applies only to " + TraceExtension + " files")
	}
	if source.Suite != "" {
		return p.prepareSuite(ctx, source.Suite)
	}
	if source.IsWorkload() {
		return p.prepareScript(ctx, source)
	}
	prepared := Job{Spec: job.Spec{Options: p.Options, EngineVersion: version.Engine}, TracePath: source.Path}
	if p.ReplaceChecker != nil {
		var err error
		if prepared.TracePath, err = p.ReplaceChecker(ctx, source.Path); err != nil {
			return Job{}, err
		}
	}
	header, err := trace.ReadHeader(prepared.TracePath)
	if kinds, _ := faults.ParseKinds(p.Options.Faults); err == nil && len(kinds) > 0 {
		err = requireScriptTrace(prepared.TracePath)
	}
	if err != nil {
		return Job{}, err
	}
	if prepared.Cost = int64(header.EventCount); !p.ReadsOnlyHeaders {
		prepared.Cost = recording.EstimateCost(prepared.TracePath, header)
	}
	if header.IsHistory {
		prepared.Cost += recording.EstimateDataCost(source.Size) // No event has the data yet.
	}
	prepared.Cost *= int64(header.ExecutionCount)
	target := p.Recorder
	if target.Path == "" || !header.IsHistory {
		if target, err = p.Targets.SelectTraceTarget(ctx, header); err != nil {
			return Job{}, err
		}
	}
	prepared.Target = target
	prepared.Spec.Target = target.Hash
	if header.IsHistory {
		header.Target = target.Hash.String()
	}
	prepared.NeedsSandbox = header.HasChecker || header.Target == "" || target.IsConfined
	prepared.Spec.HasChecker = header.HasChecker && !prepared.Spec.Target.IsZero()
	prepared.Spec.IsProgram = header.ProgramPath != ""
	// The defaults are spelled out, so that equal jobs have equal specs.
	if prepared.Spec.Options.Contract, err = p.Targets.SelectContract(ctx, target, p.Options.Contract); err != nil {
		return Job{}, err
	}
	prepared.Spec.Options.Engine, err = analysis.SelectEngine(header, prepared.Spec)
	return prepared, err
}

// requireScriptTrace returns an error unless a job can record further executions of the trace at path.
func requireScriptTrace(path string) error {
	recorded, err := trace.ReadFileWithoutData(path)
	if err == nil && !sourcetext.IsRecordingOfRun(recorded) {
		return errors.New(`--faults needs a script; for a Go program, pass it only to "crashcut record"`)
	}
	return err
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
