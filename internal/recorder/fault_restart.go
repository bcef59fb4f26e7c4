package recorder

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// restartDuration is the time by which a restart advances the server's clock.
const restartDuration = time.Millisecond

// connectionTimeout is the time until a sender notices a lost connection. The calls of other ranks overtake its resent request.
const connectionTimeout = 50 * time.Millisecond

func (r *recorder) isRestartDue(server int) bool {
	return r.isFaultPending(faults.ServerRestart, server) && r.serverEventCounts[server] == r.fault.Position
}

// killWithResponse restarts server, whose response in call has been held until now.
func (r *recorder) killWithResponse(server int, call int32) error {
	endpoint := &r.endpoints[server]
	description := r.beginFault(endpoint.Name+" is killed and restarts, with a response that other ranks have overtaken", call)
	r.addFaultMark(int32(server), call, trace.ServerKill, description)
	return r.restartServer(server, endpoint.Disk)
}

// restartIfDue restarts server if its next event is the position of the fault. call is the client call of that event.
func (r *recorder) restartIfDue(server int, call int32) error {
	if !r.isRestartDue(server) || r.fault.Image == nil {
		return nil
	}
	crashed, process, name := r.fault.Image, int32(server), r.endpoints[server].Name
	if crashed.IsKill {
		r.addFaultMark(process, call, trace.ServerKill, r.beginFault(name+" is killed and restarts", call))
		return r.restartServer(server, crashed.BuildDisk())
	}
	replacement, err := crashed.ListReplacementCalls()
	if err != nil {
		return err
	}
	syncAll := trace.Event{Op: trace.Syncfs, Process: process, Call: trace.None}
	r.addEvent(syncAll)
	r.addFaultMark(process, call, trace.PowerLoss, r.beginFault(name+" restarts without its "+crashed.DescribeLoss(), call))
	for _, event := range replacement {
		event.Process, event.Call = process, trace.None
		r.addEvent(event)
	}
	r.addEvent(syncAll)
	return r.restartServer(server, crashed.BuildDisk())
}

// interruptAction reports whether the restart of server precedes the end of action. It then applies the part before the
// restart, and the restart.
func (r *recorder) interruptAction(server int, action *serverAction) (isInterrupted bool, err error) {
	if !r.isFaultPending(faults.ServerRestart, server) || r.fault.Image == nil {
		return false, nil
	}
	remainingCount, task := r.fault.Position-r.serverEventCounts[server], r.getTask(action.Task)
	switch {
	case action.Kind == diskAction && remainingCount < len(action.Events):
		action.Events = action.Events[:remainingCount]
		err = r.applyAction(server, action)
	case action.Kind == exchangeAction && remainingCount < len(action.Requests):
		action.Requests = action.Requests[:remainingCount]
		err = r.applyAction(server, action)
	case action.Kind != endAction || task.sendResponse == nil || remainingCount > 0:
		return false, nil
	}
	if err != nil {
		return true, err
	}
	return true, r.restartIfDue(server, task.call)
}

// handleServerError restarts a server that has stopped because of the injected disk error, as its supervisor would.
func (r *recorder) handleServerError(server int, err error) error {
	endpoint := &r.endpoints[server]
	if r.fault.Kind != faults.IOError || r.fault.Process != server || r.fault.hasRestarted {
		return consequenceError{fmt.Errorf("%s stops: %w", endpoint.Name, err), int32(server), damageServerFailure}
	}
	r.addFaultMark(int32(server), trace.None, trace.ServerKill, endpoint.Name+" stops and restarts")
	return r.restartServer(server, endpoint.Disk)
}

// restartServer drops the tasks and timers of server, breaks the connections of its requests, and starts it on local.
func (r *recorder) restartServer(server int, local disk.Disk) error {
	endpoint := &r.endpoints[server]
	previous := endpoint.inProcess
	emptyDisks, err := NewEmptyDisks([]Server{endpoint.Server})
	if err != nil {
		return err
	}
	previous.disk.Disk, previous.disk.retainPayload = emptyDisks[0], nil // The tasks may use their disk while they unwind.
	previous.monitor.runOrdered(previous.stopTasks)
	r.fault.hasRestarted, r.isWaiting[server] = true, false
	isOnServer := func(timer pendingTimer) bool { return timer.server == server }
	r.timers, r.parkedTimers = slices.DeleteFunc(r.timers, isOnServer), slices.DeleteFunc(r.parkedTimers, isOnServer)
	r.pendingSyncs = slices.DeleteFunc(r.pendingSyncs, func(pending *pendingSync) bool { return int(pending.server) == server })
	for _, id := range slices.Sorted(maps.Keys(r.tasks)) {
		if task := r.tasks[id]; task.server == server {
			if delete(r.tasks, id); task.sendResponse != nil {
				task.sendResponse(nil, wire.ErrConnectionLost)
			}
		}
	}
	restarted := newTracedServer(local, previous.start)
	restarted.now, restarted.clockOffset = r.clock.now, previous.clockOffset+restartDuration
	endpoint.inProcess, endpoint.Disk = restarted, local
	r.attachServer(server)
	if err := restarted.startHandler(); err != nil {
		return consequenceError{fmt.Errorf("%s does not start: %w", endpoint.Name, err), int32(server), damageServerFailure}
	}
	return r.runStep(server, stepInput{Kind: startStep})
}
