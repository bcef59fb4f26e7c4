package recorder

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"lakemoor.example/crashcut/internal/recorder/callsite"
	"lakemoor.example/crashcut/sdk/wire"
)

var errNotInTask = errors.New("only a request or a timer can wait on a wire.Host, and not inside SyncConcurrently")

// serverTask is a request or a timer in progress on a tracedServer.
type serverTask struct {
	id int
	// function is nil once it has returned.
	function func() ([]byte, error)
	// next, stop and yield are those of iter.Pull, or nil for the server's start.
	next   func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	result error

	// condition and site are those of the WaitUntil that the task is in.
	condition func() bool
	site      Site
	// responses and connectionErr are the results of the last Exchange.
	responses     [][]byte
	connectionErr error
	isSyncing     bool
	// syncError is that of the last wait inside SyncConcurrently.
	syncError error
}

func (s *tracedServer) startTask(id int, function func() ([]byte, error)) error {
	task := s.idleTask
	if task == nil {
		task = s.newTask()
	}
	s.idleTask, task.id, task.function = nil, id, function
	return s.resumeTask(task)
}

// growStack gives a new coroutine the stack that a request needs, while it has no frames to copy.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	frame[index]++
	return frame[len(frame)-1-index]
}

// newTask returns a task whose coroutine runs one function after another.
func (s *tracedServer) newTask() *serverTask {
	task := new(serverTask)
	runFunction := func() {
		var response []byte
		response, task.result = s.callFunction(task.function)
		if task.function, task.responses = nil, nil; task.result == nil {
			s.addAction(serverAction{Kind: endAction, Message: response})
		}
	}
	task.next, task.stop = iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		growStack(0)
		for isResumed := true; isResumed; isResumed = yield(struct{}{}) {
			callOrdered(runFunction)
		}
	})
	return task
}

// callFunction returns a panic as an error in a search of faults, where it stops only the server.
func (s *tracedServer) callFunction(function func() ([]byte, error)) (response []byte, err error) {
	if s.disk.injectError != nil {
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("panic: %v", value)
			}
		}()
	}
	return function()
}

func (s *tracedServer) resumeTask(task *serverTask) error {
	s.current = task
	s.monitor.countGoroutines()
	task.next()
	switch {
	case task.function != nil:
		s.suspended = append(s.suspended, task)
	case s.idleTask == nil && task.result == nil:
		s.idleTask = task
	default:
		task.stop()
	}
	return task.result
}

// stopTasks ends the idle coroutine, and unwinds those that a failed recording has left.
func (s *tracedServer) stopTasks() {
	for _, s.current = range s.suspended {
		s.current.stop()
	}
	if s.idleTask != nil {
		s.idleTask.stop()
	}
	s.suspended, s.idleTask = nil, nil
}

func (s *tracedServer) suspendTask() error {
	if !s.current.yield(struct{}{}) {
		return errStopped
	}
	return nil
}

// checkCanWait must be called directly by a method of wire.Host.
func (s *tracedServer) checkCanWait() error {
	if err := s.monitor.checkCall(2); err != nil || s.current.yield == nil || s.current.isSyncing {
		return cmp.Or(err, errNotInTask)
	}
	return nil
}

func (s *tracedServer) Exchange(requests []wire.Request) ([][]byte, error) {
	if err := s.checkCanWait(); err != nil || len(requests) == 0 {
		return nil, err
	}
	task := s.current
	s.addAction(serverAction{Kind: exchangeAction, Requests: requests})
	err := s.suspendTask()
	return task.responses, cmp.Or(err, task.connectionErr)
}

func (s *tracedServer) Now() time.Time { return wire.GetVirtualTime(s.now + s.clockOffset) }

func (s *tracedServer) StartTimer(delay time.Duration, task func() error) {
	if s.monitor.checkCall(1) != nil {
		return
	}
	if s.timers == nil {
		s.timers = map[int]func() error{}
	}
	s.timerCount++
	deadline := s.Now().Add(delay)
	s.timers[s.timerCount] = func() error {
		s.clockOffset += max(0, deadline.Sub(s.Now()))
		return task()
	}
	s.addAction(serverAction{Kind: timerAction, Timer: s.timerCount, Delay: delay})
}

func (s *tracedServer) WaitUntil(condition func() bool) error {
	if err := s.checkCanWait(); err != nil || condition() {
		return err
	}
	task := s.current
	task.condition, task.site = condition, callsite.GetCaller(1)
	defer func() { task.condition = nil }()
	return s.suspendTask()
}

func (s *tracedServer) SyncConcurrently(sync func() error) error {
	if err := s.checkCanWait(); err != nil {
		return err
	}
	task := s.current
	s.addAction(serverAction{Kind: syncAction}) // Other tasks can run before the first path is resolved.
	if err := s.suspendTask(); err != nil {
		return err
	}
	task.isSyncing = true
	err := sync()
	task.isSyncing = false
	return cmp.Or(task.syncError, err)
}

// waitForSync logs a disk call inside SyncConcurrently, and lets other tasks run until that call has ended.
func (s *tracedServer) waitForSync(event diskEvent) {
	if !event.Op.IsSync() {
		s.monitor.violation.CompareAndSwap(nil, new(fmt.Errorf("%s:%d: %v inside SyncConcurrently", event.Site.File, event.Site.Line, event.Op)))
	}
	task := s.current
	s.addAction(serverAction{Kind: syncAction, Events: []diskEvent{event}})
	task.syncError = s.suspendTask()
}
