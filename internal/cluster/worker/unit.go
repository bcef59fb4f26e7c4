package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/batching"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/sharedtable"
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
	// signalDelay is how long a signal to all processes of the worker may reach it after one of its children.
	signalDelay = 100 * time.Millisecond
)

var (
	errObsolete    = errors.New("the result is no longer needed")
	errAbandoned   = errors.New("the executor ignores its timeout")
	errUnconfirmed = errors.New("the result has an error that another attempt must confirm")
)

// startUnit reserves a slot, unless this worker still runs or reports the unit from an earlier grant.
func (w *worker) startUnit(lifetime context.Context, grant api.Grant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isRunning := w.running[grant.ID]; isRunning {
		return
	}
	ctx, cancel := context.WithCancelCause(lifetime)
	w.running[grant.ID], w.changedAt = cancel, time.Now()
	w.freeSlotCount--
	hasSlot := w.slots.TryAcquire(1) // The first grants get the free slots.
	w.units.Go(func() {
		defer cancel(nil)
		w.prefetchInputs(ctx, grant)
		holdsReservation := true
		if hasSlot || w.waitForSlot(ctx) {
			holdsReservation = w.runUnit(ctx, lifetime, grant)
		} else {
			w.config.Logger.Debug("unit ended", "unit", grant.ID.String(), "outcome", statusObsolete)
		}
		w.mutex.Lock()
		delete(w.running, grant.ID)
		w.changedAt = time.Now()
		w.mutex.Unlock()
		if holdsReservation {
			w.endReservation()
		}
	})
}

func (w *worker) waitForSlot(ctx context.Context) (hasSlot bool) {
	ctx, cancel := context.WithTimeout(ctx, api.QueueTimeout)
	defer cancel()
	return w.slots.Acquire(ctx, 1) == nil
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

func (w *worker) endReservation() {
	w.mutex.Lock()
	w.freeSlotCount++
	w.mutex.Unlock()
	select {
	case w.slotFreed <- struct{}{}:
	default:
	}
}

// runUnit frees the slot before it stores and reports the result, so that those overlap with the next unit. A unit that
// the leader has stopped keeps its reservation, so that the next lease request no longer lists it.
func (w *worker) runUnit(ctx, lifetime context.Context, grant api.Grant) (holdsReservation bool) {
	startedAt := time.Now()
	blobs := &unitBlobs{cache: w.cache, waitSeconds: w.metrics.blobWaitSeconds, inputs: grant.InlineBlobs, outputs: map[digest.Hash][]byte{}}
	w.metrics.busySlots.Inc()
	w.reserve.addUnits(1)
	result, err := w.executeUnit(ctx, grant, blobs)
	// A batch scheduler sends its signal to the unit's processes too, so such an error says nothing about the job.
	if !errors.Is(err, errObsolete) && (err != nil || result.Error != "" || result.HasRetryableError()) {
		if waitForDuration(w.stopping, signalDelay); w.stopping.Err() != nil {
			err = errObsolete
		}
	}
	w.reserve.endUnit()
	w.metrics.busySlots.Dec()
	w.slots.Release(1)
	duration := time.Since(startedAt)
	isWorkerFault := err != nil && w.isOwnFault(err)
	switch {
	case errors.Is(err, errObsolete):
		holdsReservation = true
	case isWorkerFault:
		time.AfterFunc(faultDelay, w.endReservation)
	default:
		w.endReservation()
	}

	status := statusObsolete
	request := api.CompleteRequest{
		WorkerName: w.config.Name, ID: grant.ID, InputHash: grant.InputHash, Result: result, Build: w.build,
		CanBeWithheld: true, BatchWork: grant.BatchWork, Kind: grant.Unit.DescribeKind(), UnitCount: batching.CountUnits(grant.Unit),
	}
	if err == nil && result.HasRetryableError() && !grant.MayCommitError {
		err = fmt.Errorf("%w: %s", errUnconfirmed, cmp.Or(result.Error, result.Summary.DeferredError))
	}
	if err == nil && !grant.IsAudit {
		request.InlineBlobs, err = blobs.storeOutputs(lifetime, result)
		isWorkerFault = err != nil && !errors.Is(err, blobstore.ErrDiskFull)
	}
	if err == nil {
		status, err = w.commitResult(lifetime, request)
	}
	if err == nil && grant.IsAudit {
		status = statusAudited
	}
	if err != nil && !errors.Is(err, errObsolete) {
		status = statusFailed
		w.config.Logger.Warn("unit failed", "unit", grant.ID.String(), "is_worker_fault", isWorkerFault, "error", err)
		w.reportFailure(lifetime, grant.ID, err, isWorkerFault)
	}
	w.metrics.unitSeconds.WithLabelValues(status).Observe(duration.Seconds())
	w.config.Logger.Debug("unit ended", "unit", grant.ID.String(), "outcome", status, "started_at", startedAt.UnixMilli(),
		"seconds", duration.Seconds(), "child_count", len(result.Children), "kind", request.Kind)
	if errors.Is(err, errAbandoned) {
		w.stopWithError(fmt.Errorf("unit %s: %w", grant.ID, err))
	}
	return holdsReservation
}

// isOwnFault reports whether the cause of a unit's error is this machine. A blob that no storage node has would
// be missing on every worker, and scratch space that is free again after the unit may have been filled by the unit.
func (w *worker) isOwnFault(err error) bool {
	return errors.Is(err, execution.ErrEnvironment) && !errors.Is(err, blobstore.ErrNotFound) ||
		job.CheckScratchSpace(w.scratchRoot.Path) != nil
}

func (w *worker) executeUnit(ctx context.Context, grant api.Grant, blobs *unitBlobs) (job.Result, error) {
	return batching.ExecuteUnit(grant.Unit, grant.BatchWork, func(member job.Unit) (job.Result, error) {
		grant.Unit = member
		return w.executeMember(ctx, grant, blobs)
	})
}

// executeMember runs a unit that is not a batch.
func (w *worker) executeMember(ctx context.Context, grant api.Grant, blobs *unitBlobs) (job.Result, error) {
	runner := execution.Runner{
		Executor:    w.config.Executor,
		Blobs:       blobs,
		ScratchRoot: w.scratchRoot.Path,
		Sandbox:     w.config.Sandbox,
		Processes:   w.processes,
		Timeout:     w.config.UnitTimeout,
		Table:       w.openTable(grant),
	}
	if grant.TablePartition != "" {
		runner.Table = sharedtable.NewSalted(runner.Table, digest.HashBytes([]byte(grant.TablePartition)))
	}
	type completion struct {
		result job.Result
		err    error
	}
	finished := make(chan completion, 1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		var completed completion
		if w.executors != nil {
			completed.result, completed.err = w.executors.executeUnit(ctx, grant, blobs, runner.Table)
		} else {
			completed.result, completed.err = runner.Execute(ctx, grant.Spec, grant.Unit)
		}
		finished <- completed
	}()
	// Execute makes up to two attempts.
	if completed, isReceived := receiveWithinTicks(finished, 2*w.config.UnitTimeout+abandonDelay); isReceived {
		return completed.result, completed.err
	}
	if w.executors != nil {
		cancel(fmt.Errorf("%w: the unit did not finish in %s", execution.ErrTimeout, w.config.UnitTimeout))
		completed := <-finished
		return completed.result, completed.err
	}
	return job.Result{}, fmt.Errorf("%w of %s", errAbandoned, w.config.UnitTimeout)
}

// receiveWithinTicks counts timeout in ticks, so that a pause of this process, however long, consumes only a hundredth of it.
func receiveWithinTicks[T any](values <-chan T, timeout time.Duration) (value T, isReceived bool) {
	const tickCount = 100
	ticks := time.Tick(timeout / tickCount)
	for range tickCount {
		select {
		case value = <-values:
			return value, true
		case <-ticks:
		}
	}
	return value, false
}

// commitResult retries through leader changes. It returns an error if the result is rejected.
func (w *worker) commitResult(ctx context.Context, request api.CompleteRequest) (status string, err error) {
	for ctx.Err() == nil {
		response, err := w.client.CompleteUnit(ctx, request)
		switch {
		case err == nil && response.IsApplied:
			return statusCommitted, nil
		case err == nil && response.IsWithheld:
			return statusWithheld, nil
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
		IsWorkerFault: isWorkerFault, IsProgramMissing: errors.Is(cause, job.ErrMissingProgram),
		IsStorageFull: errors.Is(cause, blobstore.ErrDiskFull), HasResultError: errors.Is(cause, errUnconfirmed)}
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
