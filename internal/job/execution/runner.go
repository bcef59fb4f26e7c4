// Package execution runs one work unit in a job.Environment, on a worker or on the developer's machine.
package execution

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// ErrEnvironment marks a failure whose cause is the machine or the network, not the unit.
var ErrEnvironment = errors.New("execution environment")

// ErrTimeout marks a unit that ran longer than Runner.Timeout.
var ErrTimeout = errors.New("timeout")

// Blobs is where an environment reads and writes blobs.
type Blobs interface {
	// Acquire returns a file that holds the blob until release is called.
	Acquire(ctx context.Context, hash digest.Hash) (path string, release func(), err error)
	Put(ctx context.Context, data []byte) (digest.Hash, error)
}

// Runner executes units. It is safe for concurrent use.
type Runner struct {
	Executor job.Executor
	Blobs    Blobs
	// Table may be nil, which keeps no entry.
	Table job.Table
	// ScratchRoot is the absolute path of the parent of the scratch directories.
	ScratchRoot string
	// SharedRoot, unless empty, replaces ScratchRoot for the files that all runners of a worker share.
	SharedRoot string
	// Sandbox is nil if submitted code is trusted.
	Sandbox *sandbox.Limits
	// Processes, unless nil, keeps processes and sandboxes between units. It has the same ScratchRoot and Sandbox.
	Processes *process.Pool
	// IsTrusted, unless nil, reports whether a blob is a program that runs outside the sandbox.
	IsTrusted func(digest.Hash) bool
	// Timeout limits one execution. Zero means no limit.
	Timeout time.Duration
}

// Execute runs the executor in a new environment, and turns a panic into an error. It returns no result
// after a timeout or a cancellation, since the executor may have taken a killed process for a verdict.
func (r Runner) Execute(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
	for requiresNewProcesses := false; ; requiresNewProcesses = true {
		environment, err := r.NewEnvironment()
		if err != nil {
			return job.Result{}, err
		}
		environment.requiresNewProcesses = requiresNewProcesses
		environment.spec = spec
		result, err := r.executeInEnvironment(ctx, spec, unit, environment)
		// A retryable error counts only if it recurs without the memory of earlier units.
		hasError := result.Error != "" && result.HasRetryableError() || err != nil && ctx.Err() == nil && !errors.Is(err, ErrTimeout)
		if !hasError || !environment.hasReusedProcess.Load() {
			result = result.ApplyLimits()
			// An error of a suite usually recurs in each of its thousands of units, and an invalid script has no report.
			result.KeepsOtherUnits = result.Error != "" && !result.IsDisagreement() && spec.Options.Suite == "" &&
				!result.Summary.HasInvalidScript()
			return result, err
		}
	}
}

// executeInEnvironment closes environment.
func (r Runner) executeInEnvironment(
	ctx context.Context, spec job.Spec, unit job.Unit, environment *Environment,
) (result job.Result, err error) {
	// Ending the context kills the processes that the executor left running.
	ctx, cancel := context.WithCancelCause(ctx)
	if r.Timeout > 0 {
		defer time.AfterFunc(r.Timeout, func() { cancel(fmt.Errorf("%w: the unit did not finish in %s", ErrTimeout, r.Timeout)) }).Stop()
	}
	defer func() {
		if value := recover(); value != nil {
			result, err = job.Result{}, fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
		if cause := context.Cause(ctx); cause != nil {
			result, err = job.Result{}, cause
		}
		cancel(nil)
		_ = environment.Close() // What remains is removed with the scratch root.
	}()
	if err := job.CheckScratchSpace(r.ScratchRoot); err != nil {
		return job.Result{}, err
	}
	if err := environment.applyEnvironment(ctx, spec); err != nil {
		return job.Result{}, err
	}
	var isMinorDiskUser atomic.Bool
	go monitorSpace(ctx, cancel, environment, &isMinorDiskUser)
	result, err = r.Executor(ctx, spec, unit, environment)
	if err != nil && isMinorDiskUser.Load() {
		err = fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	// Submitted code may have reported a failed write as a verdict.
	if err := job.CheckScratchSpace(r.ScratchRoot); err != nil {
		return job.Result{}, err
	}
	return result, err
}

// Environment is the job.Environment of one execution.
type Environment struct {
	runner               Runner
	spec                 job.Spec
	scratchDirectory     string
	requiresNewProcesses bool
	hasReusedProcess     atomic.Bool
	// checkerVariables is nil unless the job has an environment.
	checkerVariables []string
	// pathsByHash has the results of GetBlobPath, so that each blob is verified once.
	pathsByHash sync.Map

	mutex        sync.Mutex
	blobPaths    []string
	trustedPaths []string
	releases     []func()
	// processDirectories are those of the results of AcquireProcess and AcquireResident.
	processDirectories []string
}

// NewEnvironment creates an environment with an empty scratch directory. The caller must close it.
func (r Runner) NewEnvironment() (*Environment, error) {
	directory, err := os.MkdirTemp(r.ScratchRoot, "")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	if r.Processes == nil {
		r.Processes = process.NewPool(r.ScratchRoot, r.Sandbox, 0)
	}
	return &Environment{runner: r, scratchDirectory: directory}, nil
}

// GetBlobPath implements job.Environment.
func (e *Environment) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	if path, exists := e.pathsByHash.Load(hash); exists {
		return path.(string), nil
	}
	path, release, err := e.runner.Blobs.Acquire(ctx, hash)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pathsByHash.Store(hash, path)
	e.blobPaths, e.releases = append(e.blobPaths, path), append(e.releases, release)
	if e.runner.IsTrusted != nil && e.runner.IsTrusted(hash) {
		e.trustedPaths = append(e.trustedPaths, path)
	}
	return path, nil
}

// PutBlob implements job.Environment.
func (e *Environment) PutBlob(ctx context.Context, data []byte) (digest.Hash, error) {
	hash, err := e.runner.Blobs.Put(ctx, data)
	if err != nil {
		return digest.Hash{}, fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	return hash, nil
}

// GetScratchDirectory implements job.Environment.
func (e *Environment) GetScratchDirectory() string { return e.scratchDirectory }

// NewCommand implements job.Environment. The process can read the blobs that were requested before.
func (e *Environment) NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	e.runner.Processes.StopSurplusProcesses("")
	return e.getLauncher(path).NewCommand(ctx, path, arguments...)
}

// AcquireProcess implements job.Environment.
func (e *Environment) AcquireProcess(ctx context.Context, request process.Request) (*process.Process, error) {
	request.RequiresNewProcess = request.RequiresNewProcess || e.requiresNewProcesses
	acquired, err := e.runner.Processes.Acquire(ctx, request, e.getLauncher(request.Path).Limits != nil)
	if err != nil {
		return nil, err
	}
	e.addProcess(acquired.Directory, acquired.IsReused)
	return acquired, nil
}

// AcquireResident implements job.Environment.
func (e *Environment) AcquireResident(key string) (*process.Resident, error) {
	acquired, err := e.runner.Processes.AcquireResident(fmt.Sprint(e.spec, key), !e.requiresNewProcesses, e.getLauncher(""))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEnvironment, err)
	}
	e.addProcess(acquired.Launcher.ScratchDirectory, acquired.Server != nil)
	return acquired, nil
}

func (e *Environment) addProcess(directory string, isReused bool) {
	if isReused {
		e.hasReusedProcess.Store(true)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !slices.Contains(e.processDirectories, directory) {
		e.processDirectories = append(e.processDirectories, directory)
	}
}

// measureFiles returns the space that the unit and its processes occupy.
func (e *Environment) measureFiles() (usedBytes int64) {
	e.mutex.Lock()
	directories := append([]string{e.scratchDirectory}, e.processDirectories...)
	e.mutex.Unlock()
	for _, directory := range directories {
		usedBytes += sandbox.MeasureDirectory(directory)
	}
	return usedBytes
}

// HidesPath reports whether absolutePath exists on this machine, but not for confined commands.
func (e *Environment) HidesPath(absolutePath string) bool {
	return e.getLauncher("").HidesPath(absolutePath)
}

func (e *Environment) getLauncher(programPath string) sandbox.Launcher {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	launcher := sandbox.Launcher{ScratchDirectory: e.scratchDirectory, ReadablePaths: e.blobPaths, CheckerVariables: e.checkerVariables}
	if !slices.Contains(e.trustedPaths, programPath) {
		launcher.Limits = e.runner.Sandbox
	}
	return launcher
}

// Close releases the blobs and removes the scratch directory.
func (e *Environment) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, release := range e.releases {
		release()
	}
	e.blobPaths, e.releases = nil, nil
	return sandbox.RemoveTree(e.scratchDirectory)
}

// Exchange implements job.Table.
func (e *Environment) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	if e.runner.Table == nil {
		return make([][]byte, len(request.Keys))
	}
	return e.runner.Table.Exchange(ctx, request)
}
