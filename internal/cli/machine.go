package cli

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/analysis"
	"lakemoor.example/crashcut/internal/api"
	"lakemoor.example/crashcut/internal/execution"
	"lakemoor.example/crashcut/internal/heap"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/local"
	"lakemoor.example/crashcut/internal/render"
	"lakemoor.example/crashcut/internal/report"
	"lakemoor.example/crashcut/internal/sharedtable"
)

const (
	localTableBytes = 1 << 30
	// batchFloorSize spaces out garbage collections, each of which stops all units; see journal/night-speed.md.
	batchFloorSize = 192 << 20
	// localIDLength is the number of hexadecimal digits in the ID of a local job.
	localIDLength = 16
	// defaultLocalUnitTimeout ends a target that spins. It exceeds a worker's, because a developer's
	// machine is shared with other work, and no other machine can take the unit over.
	defaultLocalUnitTimeout = 10 * time.Minute
)

// machine explores jobs in this process.
type machine struct {
	scratch *execution.ScratchRoot
	blobs   *execution.LocalBlobs
	runner  execution.Runner
	// cache is nil if results are not kept.
	cache *local.Cache
	// trustedTargets has the job.Hash of each target that runs outside the sandbox as a key.
	trustedTargets sync.Map
	// requireSandbox returns an error if this machine cannot confine code.
	requireSandbox func() error
}

// openMachine prepares the scratch directory. cacheDirectory is empty if results are not kept.
func openMachine(cacheDirectory string, confinement sandboxFlags) (*machine, error) {
	scratch, err := execution.CreateScratchRoot("")
	if err != nil {
		return nil, withExitStatus(exitError, err)
	}
	m := &machine{scratch: scratch, blobs: execution.NewLocalBlobs(scratch.Path)}
	if cacheDirectory != "" {
		if m.cache, err = local.OpenCache(cacheDirectory); err != nil {
			return nil, errors.Join(err, scratch.Close())
		}
		m.blobs = m.cache.Blobs
	}
	m.runner = execution.Runner{
		Executor: analysis.ExecuteUnit, Blobs: m.blobs, Table: sharedtable.NewMemory(localTableBytes),
		ScratchRoot: scratch.Path, Timeout: defaultLocalUnitTimeout,
		IsTrusted: func(hash job.Hash) bool { _, isTrusted := m.trustedTargets.Load(hash); return isTrusted },
	}
	if m.runner.Sandbox, m.requireSandbox, err = confinement.newConfinement(scratch.Path); err != nil {
		return nil, errors.Join(err, scratch.Close())
	}
	return m, nil
}

// Close removes the scratch directory. The next run removes whatever is left of it.
func (m *machine) Close() { _ = m.scratch.Close() }

// GetBlobPath implements web.Blobs.
func (m *machine) GetBlobPath(ctx context.Context, hash job.Hash) (string, error) {
	path, _, err := m.blobs.Acquire(ctx, hash) // Local blobs need no release.
	return path, err
}

func (m *machine) getOrigin(targetPath string) jobOrigin {
	return jobOrigin{m, targetPath, func(string) string {
		return "# repeat this command with --witness-directory " + render.DefaultWitnessDirectory + ", then:"
	}}
}

// exploreSources runs one job per source, and returns when output has observed the final state of each.
// Jobs start while later workloads are still being recorded.
func (m *machine) exploreSources(output *reporter, preparer input.Preparer, sources []input.Source, parallelism int) {
	execute := m.runner.Execute
	if m.cache != nil {
		execute = m.cache.Wrap(execute)
	}
	if len(sources) > 1 {
		defer runtime.KeepAlive(heap.Prepare(batchFloorSize)) // Each small page would cost an interrupt on every core.
	}
	pool := local.StartPool(output.runContext, parallelism, execute)
	defer pool.Wait()
	addTarget := newOncePerHash(func(_ job.Hash, path string) error {
		_, err := m.blobs.AddFile(path)
		return err
	})
	input.ProcessSources(sources, parallelism, func(index int, source input.Source) {
		prepared, err := preparer.Prepare(output.runContext, source)
		spec := prepared.Spec
		if prepared.IsTargetTrusted {
			m.trustedTargets.Store(spec.Target, true)
		}
		if prepared.NeedsSandbox {
			err = m.requireSandbox()
		}
		if err == nil {
			spec.Trace, err = m.blobs.AddFile(prepared.TracePath)
		}
		if err == nil && prepared.TargetPath != "" {
			err = addTarget(spec.Target, prepared.TargetPath)
		}
		if err != nil {
			output.rejectInput(index, source.Name, err)
			return
		}
		pool.Add(spec, prepared.Cost, func(jobReport report.Report) {
			jobReport.Name, jobReport.JobID = source.Name, "local-"+spec.Trace.String()[:localIDLength]
			output.observeJob(index, api.Job{Report: jobReport, Spec: spec})
		})
	})
}
