package main

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/batching"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/job"
)

// totals are the sums over all workers.
type totals struct {
	grantCount, commitCount atomic.Int64
	// busyNanoseconds omits the slow workers.
	busyNanoseconds atomic.Int64
	// latestCommitTime is in Unix nanoseconds, and longestPause the greatest time between two commits.
	latestCommitTime, longestPause atomic.Int64
}

func (t *totals) reset() {
	for _, counter := range []*atomic.Int64{&t.grantCount, &t.commitCount, &t.busyNanoseconds, &t.latestCommitTime, &t.longestPause} {
		counter.Store(0)
	}
}

func (t *totals) recordCommit() {
	t.commitCount.Add(1)
	now := time.Now().UnixNano()
	if previous := t.latestCommitTime.Swap(now); previous > 0 && now-previous > t.longestPause.Load() {
		t.longestPause.Store(now - previous)
	}
}

// worker makes the calls of a real one with one slot: it has a queue of one unit, and commits while the next unit runs.
type worker struct {
	client      *client.Client
	identity    api.WorkerState
	workload    workload
	totals      *totals
	slowdown    float64
	isDefective bool
	// slot has an element while a unit runs.
	slot, slotFreed chan struct{}

	mutex         sync.Mutex
	running       map[api.UnitID]context.CancelFunc
	freeSlotCount int
	changedAt     time.Time
}

func (w *worker) getState() (_ api.WorkerState, freeSlotCount int, changedAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := w.identity
	state.Running = slices.Collect(maps.Keys(w.running))
	return state, w.freeSlotCount, w.changedAt
}

func waitForDuration(ctx context.Context, duration time.Duration) (hasElapsed bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// sendHeartbeats ends with a heartbeat that announces the stop.
func (w *worker) sendHeartbeats(ctx context.Context) {
	for needsInventory := true; ctx.Err() == nil; {
		sentAt := time.Now()
		state, _, _ := w.getState()
		state.IsInventory = needsInventory
		response, err := w.client.SendHeartbeat(ctx, state)
		needsInventory = err != nil || response.NeedsInventory
		w.mutex.Lock()
		for _, id := range response.Obsolete {
			if cancel := w.running[id]; cancel != nil {
				cancel()
			}
		}
		w.mutex.Unlock()
		for delay := api.BusyHeartbeatInterval; delay <= api.HeartbeatInterval; delay += api.BusyHeartbeatInterval {
			waitForDuration(ctx, delay-time.Since(sentAt))
			if state, _, changedAt := w.getState(); len(state.Running) > 0 && time.Since(changedAt) >= api.BusyHeartbeatInterval {
				break
			}
		}
	}
	state, _, _ := w.getState()
	state.HasStopped = true
	_, _ = w.client.SendHeartbeat(context.WithoutCancel(ctx), state) // After a failure, the worker counts as lost.
}

func (w *worker) leaseUnits(ctx context.Context) {
	for usesQueue := false; ctx.Err() == nil; {
		state, freeSlotCount, _ := w.getState()
		request := api.LeaseRequest{Worker: state, UnitCount: max(freeSlotCount, 0), QueueCount: 1 + min(freeSlotCount, 0), Wait: 15 * time.Second}
		if request.UnitCount == 0 && (!usesQueue || request.QueueCount == 0) {
			select {
			case <-ctx.Done():
			case <-w.slotFreed:
			}
			continue
		}
		response, _ := w.client.LeaseUnits(ctx, request) // A failed call has no grants.
		usesQueue = len(response.Grants) > request.UnitCount
		for _, grant := range response.Grants {
			w.startUnit(ctx, grant)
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

func (w *worker) startUnit(lifetime context.Context, grant api.Grant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.running[grant.ID] != nil {
		return
	}
	ctx, cancel := context.WithCancel(lifetime)
	w.running[grant.ID] = cancel
	w.changedAt = time.Now()
	w.freeSlotCount--
	go func() {
		defer cancel()
		isFinished := false
		select {
		case w.slot <- struct{}{}:
			isFinished = w.runUnit(ctx, lifetime, grant)
		case <-time.After(api.QueueTimeout):
		}
		w.mutex.Lock()
		delete(w.running, grant.ID)
		w.changedAt = time.Now()
		w.mutex.Unlock()
		if !isFinished {
			w.endReservation()
		}
	}()
}

func (w *worker) runUnit(ctx, lifetime context.Context, grant api.Grant) (isFinished bool) {
	w.totals.grantCount.Add(1)
	startedAt := time.Now()
	var work time.Duration
	result, _ := batching.ExecuteUnit(grant.Unit, grant.BatchWork, func(unit job.Unit) (job.Result, error) { // This function returns no error.
		result, duration := w.workload.computeResult(grant.Spec, unit)
		work += duration
		return result, nil
	})
	if w.isDefective {
		hideFailures(&result.Summary)
	}
	isFinished = waitForDuration(ctx, time.Duration(float64(work)*w.slowdown)-time.Since(startedAt))
	if w.slowdown == 1 {
		w.totals.busyNanoseconds.Add(int64(time.Since(startedAt)))
	}
	<-w.slot
	if !isFinished {
		return false
	}
	w.endReservation()
	response, _ := w.client.CompleteUnit(lifetime, api.CompleteRequest{ // After a failure, the unit is granted again.
		WorkerName: w.identity.Name, ID: grant.ID, InputHash: grant.InputHash, Result: result, CanBeWithheld: true,
		BatchWork: grant.BatchWork, Kind: grant.Unit.DescribeKind(), UnitCount: batching.CountUnits(grant.Unit),
	})
	if response.IsApplied {
		w.totals.recordCommit()
	}
	return true
}
