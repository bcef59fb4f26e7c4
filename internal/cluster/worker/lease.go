package worker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
)

const (
	leaseWait = 15 * time.Second
	// heartbeatTimeout bounds the age of the list of running units that a retried heartbeat carries.
	heartbeatTimeout = 4 * time.Second
	// peerListInterval bounds the rate of peer list downloads. Without it, a starting cluster of N
	// workers would download N lists of N addresses every second.
	peerListInterval = 2 * time.Second
)

func (w *worker) getState() (state api.WorkerState, freeSlotCount int) {
	state = api.WorkerState{Name: w.config.Name, Incarnation: w.incarnation, Address: w.config.Address, SlotCount: w.config.SlotCount, CanBeWithheld: true}
	if err := cmp.Or(w.scratchRoot.RestoreDirectory(), job.CheckScratchSpace(w.scratchRoot.Path)); err != nil {
		state.Fault = err.Error()
	}
	if state.FreeScratchBytes = execution.GetFreeBytes(w.scratchRoot.Path); w.config.Sandbox != nil {
		state.FreeScratchBytes = min(state.FreeScratchBytes, w.config.Sandbox.ScratchBytes)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state.Running = slices.Collect(maps.Keys(w.running))
	return state, w.freeSlotCount
}

// leaseUnits keeps one lease request in flight while a slot is free. For as long as the leader fills the queue, which has
// room for one unit per slot, it also asks whenever a queued unit has started. The units run until lifetime ends.
func (w *worker) leaseUnits(ctx, lifetime context.Context) {
	for usesQueue := false; ctx.Err() == nil; {
		state, freeSlotCount := w.getState()
		state.LargeBlobs = w.cache.ListLargeBlobs()
		request := api.LeaseRequest{
			Worker: state, UnitCount: max(freeSlotCount, 0), QueueCount: w.config.SlotCount + min(freeSlotCount, 0), Wait: leaseWait,
		}
		if request.UnitCount == 0 && (!usesQueue || request.QueueCount == 0) {
			select {
			case <-ctx.Done():
			case <-w.slotFreed:
			}
			continue
		}
		requestedAt := time.Now()
		response, err := w.client.LeaseUnits(ctx, request)
		if err != nil {
			w.handleCallError(ctx, "lease", err)
		}
		usesQueue = len(response.Grants) > request.UnitCount
		for _, hash := range response.Prefetches {
			go w.prefetchBuild(lifetime, hash)
		}
		for _, grant := range response.Grants {
			w.config.Logger.Debug("unit granted", "unit", grant.ID.String(), "requested_at", requestedAt)
			w.startUnit(lifetime, grant)
		}
	}
}

// sendHeartbeats renews the leases, which also announces them to a new leader, and reports the changes
// of the blob cache.
func (w *worker) sendHeartbeats(ctx context.Context) {
	// reportedBlobs is nil if the leader's copy of the cache's content is unknown.
	var reportedBlobs map[digest.Hash]bool
	for hadFault := false; ctx.Err() == nil; {
		startedAt := time.Now()
		state, _ := w.getState()
		if state.Fault != "" && !hadFault {
			w.config.Logger.Warn("the worker accepts no units", "error", state.Fault)
		}
		hadFault = state.Fault != ""
		cachedBlobs := w.cache.ListBlobs()
		state.AddedBlobs, state.RemovedBlobs = subtractSet(cachedBlobs, reportedBlobs), subtractSet(reportedBlobs, cachedBlobs)
		state.IsInventory = reportedBlobs == nil
		callContext, cancel := context.WithTimeout(ctx, heartbeatTimeout)
		response, err := w.client.SendHeartbeat(callContext, state)
		cancel()
		if reportedBlobs = cachedBlobs; err != nil || response.NeedsInventory {
			reportedBlobs = nil
		}
		if err != nil {
			w.handleCallError(ctx, "heartbeat", err)
			continue
		}
		w.cancelUnits(response.Obsolete)
		select {
		case <-w.peersChanged:
		default:
		}
		w.peersChanged <- response.PeerVersion
		if response.HasShortTurns {
			waitForDuration(ctx, api.RotationHeartbeatInterval)
		} else {
			w.waitForHeartbeat(ctx, startedAt)
		}
	}
}

// waitForHeartbeat returns when the heartbeat after the one of previousAt is due.
func (w *worker) waitForHeartbeat(ctx context.Context, previousAt time.Time) {
	for delay := api.BusyHeartbeatInterval; delay <= api.HeartbeatInterval; delay += api.BusyHeartbeatInterval {
		waitForDuration(ctx, delay-time.Since(previousAt))
		if unitCount, age := w.getActivity(); unitCount >= w.config.SlotCount && age >= api.BusyHeartbeatInterval {
			return
		}
	}
}

// announceStop spares the leader the timeout of this worker, and its units a loss.
func (w *worker) announceStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout) // It outlasts an election.
	defer cancel()
	state, _ := w.getState()
	state.HasStopped = true
	_, _ = w.client.SendHeartbeat(ctx, state) // After a failure, the worker counts as lost.
}

func subtractSet(minuend, subtrahend map[digest.Hash]bool) (difference []digest.Hash) {
	for hash := range minuend {
		if !subtrahend[hash] {
			difference = append(difference, hash)
		}
	}
	return difference
}

// followPeers downloads the peer list when two heartbeats in turn report a new version of it. A new leader's
// version is new only until all workers have announced themselves, and it is busiest then.
func (w *worker) followPeers(ctx context.Context) {
	var current *api.PeerList
	for changeCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case version := <-w.peersChanged:
			if changeCount++; current != nil && current.Version == version {
				changeCount = 0
			}
			if current != nil && changeCount < 2 {
				continue
			}
		}
		peers, err := w.client.ListPeers(ctx)
		if err != nil {
			w.handleCallError(ctx, "list peers", err)
			continue
		}
		current, changeCount = &peers, 0
		w.table.SetMembers(peers.Workers)
		w.revocations.SetKeys(peers.Revoked)
		waitForDuration(ctx, peerListInterval)
	}
}
