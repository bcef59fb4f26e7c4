package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
)

const (
	// faultDelay keeps a slot idle after a failure of the worker itself. A worker with a full disk
	// fails quickly, and would otherwise lease more units than the healthy ones.
	faultDelay = time.Second
	// abandonDelay is how long an executor may ignore its timeout before the worker gives up on it.
	abandonDelay        = 30 * time.Second
	maximumMessageBytes = 4096
)

var (
	errObsolete  = errors.New("the result is no longer needed")
	errAbandoned = errors.New("the executor ignores its timeout")
)

// startUnit occupies a slot, unless this worker still runs or reports the unit from an earlier grant.
func (w *worker) startUnit(lifetime context.Context, grant api.Grant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isRunning := w.running[grant.ID]; isRunning {
		return
	}
	ctx, cancel := context.WithCancelCause(lifetime)
	w.running[grant.ID] = cancel
	w.freeSlotCount--
	w.units.Go(func() {
		defer cancel(nil)
		holdsSlot := w.runUnit(ctx, lifetime, grant)
		w.mutex.Lock()
		delete(w.running, grant.ID)
		w.mutex.Unlock()
		if holdsSlot {
			w.freeSlot()
		}
	})
}

func (w *worker) cancelUnits(ids []api.UnitID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range ids {
		if cancel, isRunning := w.running[id]; isRunning {
			cancel(errObsolete)
		}
	}
}

func (w *worker) freeSlot() {
	w.mutex.Lock()
	w.freeSlotCount++
	w.mutex.Unlock()
	select {
	case w.slotFreed <- struct{}{}:
	default:
	}
}

// runUnit frees the slot before it reports, so that the commit overlaps with the next lease. A unit that the
// leader has stopped keeps its slot, so that the next lease request no longer lists it.
func (w *worker) runUnit(ctx, lifetime context.Context, grant api.Grant) (holdsSlot bool) {
	startedAt := time.Now()
	w.metrics.busySlots.Inc()
	result, err := w.executeUnit(ctx, grant)
	w.metrics.busySlots.Dec()
	duration := time.Since(startedAt)
	isWorkerFault := err != nil && w.isOwnFault(err)
	switch {
	case errors.Is(err, errObsolete):
		holdsSlot = true
	case isWorkerFault:
		time.AfterFunc(faultDelay, w.freeSlot)
	default:
		w.freeSlot()
	}

	status := statusObsolete
	if err == nil {
		status, err = w.commitResult(lifetime, grant.ID, result)
	}
	if err != nil && !errors.Is(err, errObsolete) {
		status = statusFailed
		w.config.Logger.Warn("unit failed", "unit", grant.ID.String(), "is_worker_fault", isWorkerFault, "error", err)
		w.reportFailure(lifetime, grant.ID, err, isWorkerFault)
	}
	w.metrics.unitSeconds.WithLabelValues(status).Observe(duration.Seconds())
	w.config.Logger.Debug("unit ended", "unit", grant.ID.String(), "outcome", status, "started_at", startedAt.UnixMilli(),
		"seconds", duration.Seconds(), "child_count", len(result.Children))
	if errors.Is(err, errAbandoned) {
		w.stopWithError(fmt.Errorf("unit %s: %w", grant.ID, err))
	}
	return holdsSlot
}

// isOwnFault reports whether the cause of a unit's error is this machine. A blob that no storage node has would
// be missing on every worker, and scratch space that is free again after the unit may have been filled by the unit.
func (w *worker) isOwnFault(err error) bool {
	return errors.Is(err, errShutdown) || errors.Is(err, execution.ErrEnvironment) && !errors.Is(err, blobstore.ErrNotFound) ||
		job.CheckScratchSpace(w.scratchRoot) != nil
}

func (w *worker) executeUnit(ctx context.Context, grant api.Grant) (job.Result, error) {
	runner := execution.Runner{
		Executor:    w.config.Executor,
		Blobs:       timedBlobs{w.cache, w.metrics},
		ScratchRoot: w.scratchRoot,
		Sandbox:     w.config.Sandbox,
		Timeout:     w.config.UnitTimeout,
		Table:       w.openTable(grant),
	}
	w.prefetchBlobs(ctx, grant)
	type completion struct {
		result job.Result
		err    error
	}
	finished := make(chan completion, 1)
	go func() {
		result, err := runner.Execute(ctx, grant.Spec, grant.Unit)
		finished <- completion{result, err}
	}()
	select {
	case completed := <-finished:
		return completed.result, completed.err
	case <-time.After(w.config.UnitTimeout + abandonDelay):
		return job.Result{}, fmt.Errorf("%w of %s", errAbandoned, w.config.UnitTimeout)
	}
}

// prefetchBlobs overlaps the downloads that the unit would make one after another. Only a root unit
// is sure to need the target.
func (w *worker) prefetchBlobs(ctx context.Context, grant api.Grant) {
	hashes := append([]digest.Hash{grant.Spec.Trace}, grant.Unit.Blobs...)
	if grant.ID.Path == "" && !grant.Spec.Target.IsZero() {
		hashes = append(hashes, grant.Spec.Target)
	}
	for _, hash := range hashes {
		go func() {
			if _, release, err := w.cache.Acquire(ctx, hash); err == nil { // The unit's own request reports a failure.
				release()
			}
		}()
	}
}

// commitResult retries through leader changes. It returns an error if the result is rejected.
func (w *worker) commitResult(ctx context.Context, id api.UnitID, result job.Result) (status string, err error) {
	for ctx.Err() == nil {
		response, err := w.client.CompleteUnit(ctx, api.CompleteRequest{WorkerName: w.config.Name, ID: id, Result: result, Build: w.build})
		switch {
		case err == nil && response.IsApplied:
			return statusCommitted, nil
		case err == nil:
			return statusDuplicate, nil
		case api.ToError(err).Code != api.Unavailable && !api.HasCode(err, api.Refused):
			return statusFailed, fmt.Errorf("the coordinator rejected the result: %w", err)
		}
		w.handleCallError(ctx, "complete", err)
	}
	return statusFailed, ctx.Err()
}

func (w *worker) reportFailure(ctx context.Context, id api.UnitID, cause error, isWorkerFault bool) {
	message := cause.Error()
	request := api.FailRequest{WorkerName: w.config.Name, ID: id, Message: message[:min(len(message), maximumMessageBytes)],
		IsWorkerFault: isWorkerFault, IsProgramMissing: errors.Is(cause, job.ErrMissingProgram)}
	for ctx.Err() == nil {
		err := w.client.FailUnit(ctx, request)
		if err == nil {
			return
		}
		if w.handleCallError(ctx, "fail", err); api.ToError(err).Code != api.Unavailable {
			return
		}
	}
}
