package recorder

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/sdk/payload"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// origin is what a request or a server's task is part of.
type origin struct {
	// call is the client call, or trace.None.
	call int32
	// request is the one of a rank. It is nil for background work, and under a stepper.
	request *sentRequest
	// generation is the number of timers that have led to the task since the ranks returned.
	generation int
}

// activeTask is the recorder's record of a serverTask.
type activeTask struct {
	origin
	server int
	// sendResponse is nil for a timer. It passes on a response, or else the error of the connection.
	sendResponse func([]byte, error)
	// resumeCount counts the exchanges and syncs that the task has waited for.
	resumeCount int
}

// exchange is a set of concurrent requests of one process.
type exchange struct {
	origin
	sender   int32
	requests []wire.Request
	// messages holds the trace's number of each request.
	messages []int32
	// logged has the entry of each delivered request, if the sender is a rank.
	logged       []*sentRequest
	responses    [][]byte
	pendingCount int
	// err is set if a server has restarted instead of responding.
	err error
	// resumeSender is called after the last response.
	resumeSender func() error
}

// sendRequests appends the sends of an exchange. The caller then passes each request to deliverRequests.
func (r *recorder) sendRequests(sender int32, from origin, requests []wire.Request) (*exchange, error) {
	e := &exchange{origin: from, sender: sender, requests: requests, responses: make([][]byte, len(requests)), pendingCount: len(requests)}
	for _, request := range requests {
		if request.Server < 0 || request.Server >= len(r.endpoints) || len(request.Message) == 0 {
			return nil, fmt.Errorf("request of %d bytes to server %d, expected at least 1 byte and a server below %d",
				len(request.Message), request.Server, len(r.endpoints))
		}
		e.messages = append(e.messages, r.addSend(sender, from.call))
	}
	return e, nil
}

// deliverRequests schedules the arrival of e.requests[start:end].
func (r *recorder) deliverRequests(e *exchange, start, end int) {
	for index := start; index < end; index++ {
		r.clock.scheduleDelivery(e.requests[index].GetLength(), func() error {
			err := r.handleRequest(e, index)
			if request := e.getOrigin(index).request; request != nil {
				return r.ranks[request.rank].locateError(err)
			}
			return err
		})
	}
}

// getOrigin returns that of the task of e.requests[index].
func (e *exchange) getOrigin(index int) origin {
	if e.logged == nil {
		return e.origin
	}
	return origin{call: e.call, request: e.logged[index]}
}

func (r *recorder) handleRequest(e *exchange, index int) error {
	request, from := e.requests[index], e.getOrigin(index)
	if err := r.restartIfDue(request.Server, e.call); err != nil {
		return err
	}
	r.addReceive(int32(request.Server), e.call, e.messages[index])
	sendResponse := func(response []byte, connectionErr error) { r.sendResponse(e, index, response, connectionErr) }
	input := stepInput{Kind: requestStep, Task: r.addTask(activeTask{origin: from, server: request.Server, sendResponse: sendResponse})}
	input.Messages, input.pieces = [][]byte{request.Message}, request.Pieces
	if err := r.runStep(request.Server, input); err != nil || from.request == nil {
		return err
	}
	return r.fireEarlyTimers(request.Server, r.plan.timers)
}

// sendResponse schedules the arrival of the response to e.requests[index], or else of the error of its connection.
func (r *recorder) sendResponse(e *exchange, index int, response []byte, connectionErr error) {
	server := e.requests[index].Server
	isLost := r.isRestartDue(server) && r.fault.Image == nil
	message, sender := r.addSend(int32(server), e.call), r.endpoints[server].inProcess
	receiveResponse := func() error {
		if r.endpoints[server].inProcess != sender && connectionErr == nil { // It has restarted meanwhile.
			r.sendResponse(e, index, nil, wire.ErrConnectionLost)
			return nil
		}
		if err := r.restartIfDue(int(e.sender), e.call); err != nil {
			return err
		}
		r.addReceive(e.sender, e.call, message)
		e.responses[index], e.err = response, cmp.Or(e.err, connectionErr)
		if e.pendingCount--; e.pendingCount > 0 {
			return nil
		}
		return e.resumeSender()
	}
	switch {
	case isLost:
		r.clock.scheduleAfter(connectionTimeout, func() error { return cmp.Or(r.killWithResponse(server, e.call), receiveResponse()) })
	case connectionErr != nil:
		r.clock.scheduleAfter(connectionTimeout, receiveResponse)
	default:
		r.clock.scheduleDelivery(len(response), receiveResponse)
	}
}

// resumeTask ends an exchange or a sync of the task with the given ID.
func (r *recorder) resumeTask(server, id int, responses [][]byte, connectionErr error) error {
	if _, isActive := r.tasks[id]; !isActive { // Its server has restarted.
		return nil
	}
	err := r.runStep(server, stepInput{Kind: resumeStep, Task: id, Messages: responses, connectionErr: connectionErr})
	task := r.tasks[id]
	if err != nil || task.request == nil { // The task has ended, or is background work.
		return err
	}
	task.resumeCount++
	r.tasks[id], r.profile.resumeCount = task, max(r.profile.resumeCount, task.resumeCount)
	if task.resumeCount == r.plan.timerResumeCount {
		return r.fireEarlyTimers(server, earlyTimers)
	}
	return nil
}

func (r *recorder) addTask(task activeTask) int {
	r.taskCount++
	r.tasks[r.taskCount] = task
	return r.taskCount
}

// runStep advances a server, and applies what its tasks have done.
func (r *recorder) runStep(server int, input stepInput) error {
	input.Now = r.clock.now
	output, err := r.endpoints[server].runStep(input, &r.stepBuffer)
	var serverErr error
	if r.isAfterFault() {
		serverErr, err = err, nil
	}
	for index := 0; err == nil && index < len(output.Actions); index++ {
		if isInterrupted, err := r.interruptAction(server, &output.Actions[index]); isInterrupted {
			return err
		}
		err = r.applyAction(server, &output.Actions[index])
	}
	if err != nil {
		return fmt.Errorf("server %s: %w", r.endpoints[server].Name, err)
	}
	if serverErr != nil {
		return r.handleServerError(server, serverErr)
	}
	r.isWaiting[server] = output.IsWaiting
	return r.checkLimits()
}

// joinPieces returns request as the server of e receives it.
func (e Endpoint) joinPieces(request wire.Request) wire.Request {
	if e.inProcess == nil {
		return request.JoinPieces(nil)
	}
	return request.JoinPieces(e.inProcess.messages)
}

// shareMessageArena makes the servers in this process receive their long requests in one arena. A server may retain a
// request, so none may run after release.
func shareMessageArena(endpoints []Endpoint) (release func()) {
	messages := new(payload.Arena)
	for _, endpoint := range endpoints {
		if endpoint.inProcess != nil {
			endpoint.inProcess.messages = messages
		}
	}
	return messages.Release
}

// runStep encodes input in *buffer, which it may grow.
func (e Endpoint) runStep(input stepInput, buffer *[]byte) (output stepOutput, err error) {
	if e.inProcess != nil {
		if len(input.pieces) > 0 {
			input.Messages[0] = e.joinPieces(wire.Request{Message: input.Messages[0], Pieces: input.pieces}).Message
		}
		return e.inProcess.runStep(input)
	}
	coder := stepCoder{data: (*buffer)[:0]}
	coder.codeInput(&input)
	*buffer = coder.data
	if coder.data, err = e.Handler(coder.data); err != nil {
		return output, err
	}
	coder.isDecoding = true
	coder.codeOutput(&output)
	return output, coder.err
}

func (r *recorder) getTask(id int) activeTask {
	task, isActive := r.tasks[id]
	if !isActive { // It is the server's start.
		task.call = trace.None
	}
	return task
}

func (e diskEvent) isChange() bool { return !e.Op.IsSync() }

func (r *recorder) applyAction(server int, action *serverAction) error {
	task := r.getTask(action.Task)
	if task.request != nil && len(action.Events) > 0 {
		task.request.usesDisk, r.ranks[task.request.rank].idleRequestCount = true, 0
	}
	if task.generation > finalGenerationCount && slices.ContainsFunc(action.Events, diskEvent.isChange) {
		r.profile.idle.hasLateChange = true
	}
	switch action.Kind {
	case diskAction:
		r.addEventsAfterSyncs(int32(server), task.call, action.Events)
	case endAction:
		if delete(r.tasks, action.Task); task.sendResponse != nil {
			task.sendResponse(action.Message, nil)
		}
	case timerAction:
		r.addTimer(server, action, task.generation)
	case syncAction:
		begin := len(r.trace.Events)
		pending := &pendingSync{int32(server), task.call, action.Events, begin}
		r.pendingSyncs = append(r.pendingSyncs, pending)
		completeSync := func() error {
			if err := r.restartIfDue(server, task.call); err != nil || !slices.Contains(r.pendingSyncs, pending) {
				return err
			}
			r.finishSync(pending)
			return r.resumeTask(server, action.Task, nil, nil)
		}
		if len(action.Events) == 0 && !r.plan.delaysSyncStarts {
			r.clock.scheduleAfter(0, completeSync)
		} else {
			r.profile.hasConcurrentSyncs = true
			r.scheduleServerWait(begin, func() { r.clock.scheduleAfter(syncLatency, completeSync) })
		}
	case exchangeAction:
		e, err := r.sendRequests(int32(server), task.origin, action.Requests)
		if err != nil {
			return err
		}
		// Peers get the latest request first, and the sender the response to its earliest, so their orders differ.
		begin := len(r.trace.Events)
		resume := func() error {
			return r.resumeTask(server, action.Task, e.responses, e.err)
		}
		e.resumeSender = func() error {
			r.scheduleServerWait(-begin, func() { r.clock.scheduleAfter(0, resume) })
			return nil
		}
		r.scheduleServerWait(begin, func() { r.deliverRequests(e, 0, len(e.requests)) })
	}
	return nil
}
