package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	// DefaultUnitTimeout ends a target that spins. It exceeds a worker's, because a developer's
	// machine is shared with other work, and no other machine can retry the unit.
	DefaultUnitTimeout = 10 * time.Minute

	tableBytes = 1 << 30
	// ballastBytes makes garbage collections, each of which stops all units, rare; see journal/night-speed.md.
	ballastBytes = 192 << 20
	// jobIDLength is the number of hexadecimal digits in the ID of a local job.
	jobIDLength = 16
)

// Config configures a Machine.
type Config struct {
	// CacheDirectory is empty if results are not kept.
	CacheDirectory string
	// Sandbox confines checkers and fetched targets. It is nil if all code is trusted.
	Sandbox *sandbox.Limits
	// UnitTimeout is execution.Runner.Timeout.
	UnitTimeout time.Duration
}

// Machine records and explores jobs in this process.
type Machine struct {
	// Blobs has the traces, the targets and the outputs of the machine's jobs.
	Blobs *execution.LocalBlobs

	scratch *execution.ScratchRoot
	runner  execution.Runner
	// cache is nil if results are not kept.
	cache *Cache
	// trustedTargets has the digest.Hash of each target that runs outside the sandbox as a key.
	trustedTargets sync.Map
	// requireSandbox returns an error if this machine cannot confine code.
	requireSandbox func() error
}

// Observer receives the outcome of each source by its index. Its methods are called concurrently.
type Observer interface {
	// ObserveReport is called after each change of a job. The last report is final.
	ObserveReport(index int, spec job.Spec, jobReport report.Report)
	// RejectSource is called instead for a source that has not become a job.
	RejectSource(index int, source input.Source, err error)
}

// SandboxError means that a job needs a sandbox, and this machine cannot create one.
type SandboxError struct{ error }

// OpenMachine creates the scratch directory. The caller must call Close.
func OpenMachine(config Config) (*Machine, error) {
	scratch, err := execution.CreateScratchRoot("")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", execution.ErrEnvironment, err)
	}
	m := &Machine{scratch: scratch, Blobs: execution.NewLocalBlobs(scratch.Path)}
	if config.CacheDirectory != "" {
		if m.cache, err = OpenCache(config.CacheDirectory); err != nil {
			return nil, errors.Join(err, scratch.Close())
		}
		m.cache.Sandbox = config.Sandbox
		m.Blobs = m.cache.Blobs
	}
	m.runner = execution.Runner{
		Executor: analysis.ExecuteUnit, Blobs: m.Blobs, Table: sharedtable.NewMemory(tableBytes),
		ScratchRoot: scratch.Path, Timeout: config.UnitTimeout, Sandbox: config.Sandbox,
		IsTrusted: func(hash digest.Hash) bool { _, isTrusted := m.trustedTargets.Load(hash); return isTrusted },
	}
	m.requireSandbox = sync.OnceValue(func() error { return sandbox.CheckSupport(context.Background(), *config.Sandbox, scratch.Path) })
	return m, nil
}

// Close removes the scratch directory. The next run removes whatever is left of it.
func (m *Machine) Close() { _ = m.scratch.Close() }

// GetScratchDirectory returns a directory that exists until Close.
func (m *Machine) GetScratchDirectory() string { return m.scratch.Path }

// GetBlobPath returns the file of an element of m.Blobs.
func (m *Machine) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	path, _, err := m.Blobs.Acquire(ctx, hash) // Local blobs need no release.
	return path, err
}

// NewEnvironment returns an environment like that of the machine's units. The caller must close it.
func (m *Machine) NewEnvironment() (*execution.Environment, error) { return m.runner.NewEnvironment() }

// ExploreSources runs one job per source on parallelism cores, and returns when observer has the outcome of
// each.
func (m *Machine) ExploreSources(ctx context.Context, observer Observer, preparer input.Preparer, sources []input.Source, parallelism int) {
	runner := m.runner
	runner.Processes = process.NewPool(runner.ScratchRoot, runner.Sandbox, parallelism)
	defer runner.Processes.Close()
	limiter := &memoryLimiter{limitBytes: getMemoryLimit(os.DirFS("/"))}
	table := &prefetchTable{Table: runner.Table, runner: runner, limiter: limiter}
	defer table.waitForPrefetch()
	prefetchContext, cancelPrefetch := context.WithCancel(ctx)
	defer cancelPrefetch()
	runner.Table = table
	limiter.measureMemory = func() int64 { return sandbox.MeasureProcessTree(os.Getpid()) }
	limiter.releaseMemory = func() {
		table.waitForPrefetch()
		runner.Processes.StopIdleProcesses()
	}
	go limiter.monitorMemory(prefetchContext)
	execute := limiter.wrapExecutor(func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
		jobRunner := runner
		if !spec.IsHermetic() { // As on a worker, such a job shares no entry with another.
			jobRunner.Table = sharedtable.NewSalted(table, spec.Trace)
		}
		return jobRunner.Execute(ctx, spec, unit)
	})
	if m.cache != nil {
		execute = m.cache.Wrap(execute)
	}
	process.SetOwnTimerSlack()
	defer runtime.KeepAlive(heap.Prepare(ballastBytes)) // Each small page would cost an interrupt on every core.
	pool := StartPool(ctx, parallelism, execute)
	defer pool.Wait()
	jobs := deduplicator{pool: pool, candidates: map[candidateKey][]candidate{}}
	defer jobs.waiters.Wait()
	input.ProcessSources(sources, parallelism, func(index int, source input.Source) {
		var prepared input.Job
		err := limiter.runWithRepetition(ctx, func(ctx context.Context) (err error) {
			prepared, err = preparer.Prepare(ctx, source)
			if cause := context.Cause(ctx); IsMemoryLimit(cause) { // Prepare tolerates a target that does not describe itself.
				return input.NameFile(source.Path, cause)
			}
			if err == nil {
				prepared.Spec.Trace, err = m.addFiles(prepared)
			}
			if err == nil && len(sources) < parallelism {
				table.startPrefetch(prefetchContext, prepared.Spec)
			}
			return err
		})
		if err != nil {
			observer.RejectSource(index, source, err)
			return
		}
		jobs.addJob(prepared, func(jobReport report.Report) {
			spec := prepared.Spec.Resolve(&jobReport.Summary)
			jobReport.Name, jobReport.JobID = source.Name, "local-"+prepared.Spec.Trace.String()[:jobIDLength]
			observer.ObserveReport(index, spec, jobReport)
		})
	})
}

// addFiles makes the trace and the target of prepared available to units, and returns the hash of the trace.
func (m *Machine) addFiles(prepared input.Job) (digest.Hash, error) {
	if prepared.NeedsSandbox && m.runner.Sandbox != nil {
		if err := m.requireSandbox(); err != nil {
			return digest.Hash{}, SandboxError{err}
		}
	}
	if prepared.Target.Path != "" {
		m.AddTarget(prepared.Target)
	}
	return m.Blobs.AddFile(prepared.TracePath)
}

// AddTarget makes target available to units.
func (m *Machine) AddTarget(target input.Target) {
	if !target.IsConfined {
		m.trustedTargets.Store(target.Hash, true)
	}
	m.Blobs.AddHashedFile(target.Path, target.Hash, target.Info)
}
