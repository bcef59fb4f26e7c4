// Package local runs the unit trees of jobs on this machine, with no cluster.
package local

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	// maximumAttempts is how often a unit is executed before its job is left incomplete.
	maximumAttempts = 3
	// stopTimeout is how long a unit may take to return once the pool's context has ended.
	stopTimeout = time.Second
)

// ExecuteFunc computes one unit. It returns an error only for a cause that a retry may remove.
type ExecuteFunc func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error)

// Pool executes the units of all its jobs on a fixed number of goroutines. Half of those use compareByService, so that
// no small job waits for a large one, and the others compareByCost. It is safe for concurrent use.
type Pool struct {
	ctx     context.Context
	execute ExecuteFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	// changed is signalled when a unit is queued, and when the pool may have become idle.
	changed      sync.Cond
	jobs         map[job.Spec]*jobState
	queue        unitQueue
	runningCount int
	isClosed     bool
}

type jobState struct {
	spec   job.Spec
	cost   int64
	ctx    context.Context
	cancel context.CancelFunc
	report report.Report
	// pendingCount is the number of queued and running units.
	pendingCount int
	// tree also keeps the units that have failed, so that no join runs without an input.
	tree job.Tree
	// unitCount is the number of units that have ever been queued.
	unitCount int64
	// failure is the first reason why a unit has no result.
	failure   string
	observers []func(report.Report)
}

// StartPool starts parallelism workers. When ctx ends, each unfinished job becomes incomplete with
// the context's cause as its error. The caller must call Wait.
func StartPool(ctx context.Context, parallelism int, execute ExecuteFunc) *Pool {
	p := &Pool{ctx: ctx, execute: execute, jobs: map[job.Spec]*jobState{}}
	p.changed.L = &p.mutex
	for index := range parallelism {
		compare := compareByService
		if index%2 == 1 {
			compare = compareByCost
		}
		p.workers.Go(func() { p.runWorker(compare) })
	}
	return p
}

// Add queues a job, unless one with the same spec exists. It calls observe with the job's report now
// and after each change; the last report is final. Calls of observe do not overlap, and must not use the pool.
func (p *Pool) Add(spec job.Spec, cost int64, observe func(report.Report)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, exists := p.jobs[spec]
	if !exists {
		state = &jobState{spec: spec, cost: cost, tree: job.NewTree(), report: report.Report{Status: report.Queued}}
		state.ctx, state.cancel = context.WithCancel(p.ctx)
		p.jobs[spec] = state
		p.enqueueUnit(state, job.RootPath)
	}
	state.observers = append(state.observers, observe)
	observe(state.report)
}

// Wait returns when every job is final. Add must not be called afterwards.
func (p *Pool) Wait() {
	p.mutex.Lock()
	p.isClosed = true
	p.changed.Broadcast()
	p.mutex.Unlock()
	p.workers.Wait()
}

// enqueueUnit requires p.mutex.
func (p *Pool) enqueueUnit(state *jobState, path string) {
	state.pendingCount++
	priority := job.Priority{EarlierUnitCount: state.unitCount, Cost: state.report.GetCost(state.cost)}
	p.queue = append(p.queue, &queuedUnit{state, path, state.spec.Resolve(&state.report.Summary), state.tree.Pending[path], priority})
	state.unitCount++
	p.changed.Signal()
}

func (p *Pool) runWorker(compare func(a, b *queuedUnit) int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		for len(p.queue) == 0 {
			if p.isClosed && p.runningCount == 0 {
				p.changed.Broadcast()
				return
			}
			p.changed.Wait()
		}
		next := p.queue.takeUnit(compare)
		p.runningCount++
		p.mutex.Unlock()
		result, err := p.executeUntilStopped(next)
		p.mutex.Lock()
		p.runningCount--
		p.commitResult(next.job, next.path, result, err)
	}
}

// executeUntilStopped abandons a unit that is in a long computation when the pool's context ends, so
// that a timeout or an interrupt takes effect promptly. The process is then about to exit.
func (p *Pool) executeUntilStopped(next queuedUnit) (job.Result, error) {
	var result job.Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = p.executeWithRetries(next)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-p.ctx.Done():
	}
	select {
	case err := <-done:
		return result, err
	case <-time.After(stopTimeout):
		return job.Result{}, context.Cause(p.ctx)
	}
}

func (p *Pool) executeWithRetries(next queuedUnit) (job.Result, error) {
	ctx := next.job.ctx
	for attempt := 1; ctx.Err() == nil; attempt++ {
		result, err := p.execute(ctx, next.spec, next.unit)
		if err == nil && result.HasRetryableError() { // The machine may be the cause.
			result, err = p.execute(ctx, next.spec, next.unit)
		}
		if err == nil {
			return result, nil
		}
		if errors.Is(err, job.ErrMissingProgram) { // There is no other machine to retry on.
			return job.Result{Error: err.Error()}, nil
		}
		if errors.Is(err, errMemoryLimit) { // It has already been repeated alone.
			return job.Result{}, err
		}
		if attempt == maximumAttempts && ctx.Err() == nil {
			return job.Result{}, fmt.Errorf("a work unit failed %d times: %w", attempt, err)
		}
	}
	return job.Result{}, context.Cause(ctx)
}

// commitResult requires p.mutex. The other units of a job go on after one has failed, so that an
// incomplete job has all the findings that it can have.
func (p *Pool) commitResult(state *jobState, path string, result job.Result, err error) {
	state.pendingCount--
	if state.report.Status.IsFinal() {
		return
	}
	if err != nil && state.failure == "" {
		state.failure = err.Error()
	}
	if err == nil {
		transition := state.tree.ApplyResult(&state.report.Summary, path, result)
		for _, addedPath := range transition.AddedPaths {
			p.enqueueUnit(state, addedPath)
		}
		state.report.Status, state.report.Error = transition.Status, transition.Error
	} else if state.pendingCount > 0 {
		return
	}
	if state.pendingCount == 0 && !state.report.Status.IsFinal() {
		state.report.Status, state.report.Error = state.tree.GetStatusAfterFailure(state.failure)
	}
	if state.report.Status.IsFinal() {
		state.cancel()
	}
	for _, observe := range state.observers {
		observe(state.report)
	}
}
