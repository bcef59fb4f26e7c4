package recorder

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/payload"
	"lakemoor.example/crashcut/sdk/wire"
)

// The recorder advances a server in steps. A step starts or resumes one task, and ends when every task has
// ended or waits.

type stepKind uint8

const (
	// checkStep runs no task. It fails unless the server is idle.
	checkStep stepKind = iota
	requestStep
	timerStep
	// resumeStep ends the Exchange or the SyncConcurrently of a task.
	resumeStep
	// startStep runs no task. It returns the actions of the server's start.
	startStep
)

type stepInput struct {
	Kind        stepKind
	Task, Timer int
	// Now is the virtual time of the step.
	Now time.Duration
	// Messages holds the request, or the responses to an Exchange.
	Messages [][]byte
	// pieces continue the request. Endpoint.runStep joins them.
	pieces [][]byte
	// connectionErr is the error of the Exchange. Only a server in this process can get one.
	connectionErr error
}

type actionKind uint8

const (
	diskAction actionKind = iota
	// endAction ends a task with the response Message.
	endAction
	exchangeAction
	timerAction
	// syncAction begins the Events, which complete before the task resumes. The first of a SyncConcurrently has none.
	syncAction
)

// serverAction is something that a task has done in a step.
type serverAction struct {
	Kind        actionKind
	Task, Timer int
	Events      []diskEvent
	Message     []byte
	Requests    []wire.Request
	Delay       time.Duration
}

type stepOutput struct {
	Actions []serverAction
	// IsWaiting is whether a task is in WaitUntil.
	IsWaiting bool
}

// tracedServer runs the steps of one server, and is its wire.Host.
type tracedServer struct {
	start   hostedStartFunction
	handler wire.Handler
	monitor *orderMonitor
	disk    *tracedDisk
	// messages is nil, or the arena of shareMessageArena.
	messages *payload.Arena
	// idleTask, unless nil, has ended. The next task reuses its coroutine, whose stack has already grown.
	idleTask *serverTask
	// current is the running task. That of the start has the ID 0.
	current *serverTask
	// suspended holds the tasks that wait, in the order in which they began to.
	suspended  []*serverTask
	timers     map[int]func() error
	timerCount int
	// now is the last stepInput.Now. clockOffset is the total time by which timers have fired before their deadlines.
	now, clockOffset time.Duration
	actions          []serverAction
}

func startTracedServer(local disk.Disk, start hostedStartFunction) (*tracedServer, error) {
	s := newTracedServer(local, start)
	return s, s.startHandler()
}

func newTracedServer(local disk.Disk, start hostedStartFunction) *tracedServer {
	s := &tracedServer{start: start, monitor: newOrderMonitor(), current: &serverTask{}}
	s.disk = &tracedDisk{Disk: local, monitor: s.monitor, logEvent: s.logEvent}
	return s
}

func (s *tracedServer) startHandler() (err error) {
	s.monitor.runOrdered(func() { s.handler, err = s.start(s.disk, s) })
	return err
}

func (s *tracedServer) addAction(action serverAction) {
	action.Task = s.current.id
	s.actions = append(s.actions, action)
}

func (s *tracedServer) logEvent(event diskEvent) {
	if s.current.isSyncing {
		s.waitForSync(event)
		return
	}
	last := len(s.actions) - 1
	if last < 0 || s.actions[last].Kind != diskAction || s.actions[last].Task != s.current.id {
		s.addAction(serverAction{Kind: diskAction})
		last++
	}
	s.actions[last].Events = append(s.actions[last].Events, event)
}

// handleStep is runStep for encoded messages. The empty message is a checkStep.
func (s *tracedServer) handleStep(message []byte) ([]byte, error) {
	var input stepInput
	coder := stepCoder{isDecoding: true, data: message}
	if len(message) > 0 {
		if coder.codeInput(&input); coder.err != nil {
			return nil, coder.err
		}
	}
	// The output holds only the offset of a payload that is part of the request as it was sent. The server may change its own.
	sent := payload.AcquireDirtyBuffer(len(coder.request))
	defer sent.Release()
	copy(sent.Bytes, coder.request)
	coder.request = sent.Bytes
	request := sent.Bytes
	s.disk.retainPayload = func(data []byte) []byte {
		offset := findInRequest(request, data)
		if offset < 0 {
			return bytes.Clone(data)
		}
		data, request = request[offset:][:len(data)], request[offset+len(data):]
		return data
	}
	output, err := s.runStep(input)
	if err != nil {
		return nil, err
	}
	coder.isDecoding, coder.data = false, make([]byte, 0, initialStepCapacity)
	coder.codeOutput(&output)
	return coder.data, nil
}

// handleBorrowedStep is handleStep for a message that the caller reuses.
func (s *tracedServer) handleBorrowedStep(message []byte) ([]byte, error) {
	return s.handleStep(bytes.Clone(message))
}

// usualActionCount is that of a request with disk calls.
const usualActionCount = 2

func (s *tracedServer) runStep(input stepInput) (output stepOutput, err error) {
	s.now = input.Now
	switch {
	case input.Kind == startStep:
	case input.Kind != checkStep:
		s.actions = slices.Grow(s.actions, usualActionCount)
		s.monitor.runOrdered(func() { err = s.runTasks(input) })
	case len(s.suspended) > 0:
		site := s.suspended[0].site
		err = fmt.Errorf("%s:%d: deadlock: %s waits for a condition that no task establishes", site.File, site.Line, site.Function)
	default:
		s.stopTasks()
		err = s.monitor.checkIdle()
	}
	output.Actions, s.actions = s.actions, nil
	output.IsWaiting = slices.ContainsFunc(s.suspended, func(task *serverTask) bool { return task.condition != nil })
	return output, cmp.Or(s.monitor.getViolation(), err)
}

func (s *tracedServer) runTasks(input stepInput) (err error) {
	switch input.Kind {
	case requestStep:
		err = s.startTask(input.Task, func() ([]byte, error) { return s.handler(input.Messages[0]) })
	case timerStep:
		function := s.timers[input.Timer]
		delete(s.timers, input.Timer)
		err = s.startTask(input.Task, func() ([]byte, error) { return nil, function() })
	default:
		task := s.removeSuspended(func(task *serverTask) bool { return task.id == input.Task })
		task.responses, task.connectionErr = input.Messages, input.connectionErr
		err = s.resumeTask(task)
	}
	for err == nil {
		task := s.removeSuspended(func(task *serverTask) bool { return task.condition != nil && task.condition() })
		if task == nil {
			break
		}
		err = s.resumeTask(task)
	}
	return err
}

// removeSuspended returns the first suspended task that matches, or nil.
func (s *tracedServer) removeSuspended(matches func(*serverTask) bool) *serverTask {
	index := slices.IndexFunc(s.suspended, matches)
	if index < 0 {
		return nil
	}
	task := s.suspended[index]
	s.suspended = slices.Delete(s.suspended, index, index+1)
	return task
}
