package record

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
)

var errNotInTask = errors.New("only a request or a timer can wait, and only on a wire.Host that the server got while it started")

// serverTask is a request or a timer in progress on a tracedServer.
type serverTask struct {
	id int
	// next, stop and yield are those of iter.Pull, or nil if the task is no coroutine.
	next   func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	result error

	// condition and site are those of the WaitUntil that the task is in.
	condition func() bool
	site      Site
	responses [][]byte
	isSyncing bool
}

func (s *tracedServer) startTask(id int, function func() ([]byte, error)) error {
	task := &serverTask{id: id}
	runToEnd := func() {
		var response []byte
		response, task.result = function()
		s.addAction(serverAction{Kind: endAction, Message: response})
	}
	if !s.usesHost {
		s.current = task
		runToEnd()
		return task.result
	}
	task.next, task.stop = iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		callOrdered(runToEnd)
	})
	return s.resumeTask(task)
}

func (s *tracedServer) resumeTask(task *serverTask) error {
	s.current = task
	if _, isSuspended := task.next(); isSuspended {
		s.suspended = append(s.suspended, task)
	}
	return task.result
}

// stopTasks unwinds the coroutines that a failed recording has left.
func (s *tracedServer) stopTasks() {
	for _, s.current = range s.suspended {
		s.current.stop()
	}
	s.suspended = nil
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
	return task.responses, err
}

func (s *tracedServer) StartTimer(delay time.Duration, task func() error) {
	if s.monitor.checkCall(1) != nil {
		return
	}
	if s.timers == nil {
		s.timers = map[int]func() error{}
	}
	s.timerCount++
	s.timers[s.timerCount] = task
	s.addAction(serverAction{Kind: timerAction, Timer: s.timerCount, Delay: delay})
}

func (s *tracedServer) WaitUntil(condition func() bool) error {
	if err := s.checkCanWait(); err != nil || condition() {
		return err
	}
	task := s.current
	task.condition, task.site = condition, GetCallerSite(1)
	defer func() { task.condition = nil }()
	return s.suspendTask()
}

func (s *tracedServer) SyncConcurrently(sync func() error) error {
	if err := s.checkCanWait(); err != nil {
		return err
	}
	index := len(s.actions)
	s.addAction(serverAction{Kind: syncAction})
	s.current.isSyncing = true
	err := sync()
	s.current.isSyncing = false
	for _, event := range s.actions[index].Events {
		if !event.Op.IsSync() {
			s.monitor.violation.CompareAndSwap(nil, new(fmt.Errorf("%s:%d: %v inside SyncConcurrently", event.Site.File, event.Site.Line, event.Op)))
		}
	}
	return cmp.Or(s.suspendTask(), err)
}
