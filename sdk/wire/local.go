package wire

import (
	"errors"
	"slices"
	"time"
)

// localTimerLimit is the number of timers after which a wait in a LocalCluster fails.
const localTimerLimit = 4096

var errNoProgress = errors.New("no task is left that could end the wait")

// LocalCluster runs servers on the caller's goroutine, for an oracle. It is both their Host and the Network
// of their only client. A timer runs only while a task or the client waits.
type LocalCluster struct {
	// StartServer is called at the first request to a server. It should pass the cluster to the server as its Host.
	StartServer func(server int) (Handler, error)

	handlers map[int]Handler
	now      time.Duration
	// timers is sorted by deadline.
	timers []localTimer
	// err is the first error of a timer that ran in Sleep.
	err error
}

type localTimer struct {
	deadline time.Duration
	task     func() error
}

// Exchange implements Host and Network.
func (c *LocalCluster) Exchange(requests []Request) ([][]byte, error) {
	responses := make([][]byte, len(requests))
	for index, request := range requests {
		handler, err := c.getHandler(request.Server)
		if err == nil {
			responses[index], err = handler(request.Message)
		}
		if err != nil {
			return nil, err
		}
	}
	return responses, c.err
}

func (c *LocalCluster) getHandler(server int) (handler Handler, err error) {
	if handler = c.handlers[server]; handler != nil {
		return handler, nil
	}
	if handler, err = c.StartServer(server); err != nil {
		return nil, err
	}
	if c.handlers == nil {
		c.handlers = map[int]Handler{}
	}
	c.handlers[server] = handler
	return handler, nil
}

// Sleep implements Network. It runs the next timer, whatever its deadline.
func (c *LocalCluster) Sleep(time.Duration) {
	if len(c.timers) > 0 && c.err == nil {
		c.err = c.runNextTimer()
	}
}

// GetVirtualTime returns the result of Host.Now when elapsed has passed on a virtual clock.
func GetVirtualTime(elapsed time.Duration) time.Time {
	return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).Add(elapsed)
}

// Now implements Host.
func (c *LocalCluster) Now() time.Time { return GetVirtualTime(c.now) }

// StartTimer implements Host.
func (c *LocalCluster) StartTimer(delay time.Duration, task func() error) {
	deadline, index := c.now+max(delay, 0), len(c.timers)
	for index > 0 && c.timers[index-1].deadline > deadline {
		index--
	}
	c.timers = slices.Insert(c.timers, index, localTimer{deadline, task})
}

// runNextTimer runs the task on the stack of the waiting one. It abandons a task that waits for that one in turn.
func (c *LocalCluster) runNextTimer() error {
	timer := c.timers[0]
	c.now, c.timers = timer.deadline, c.timers[1:]
	if err := timer.task(); !errors.Is(err, errNoProgress) {
		return err
	}
	return nil
}

// WaitUntil implements Host.
func (c *LocalCluster) WaitUntil(condition func() bool) error {
	for timerCount := 0; !condition(); timerCount++ {
		if len(c.timers) == 0 || timerCount == localTimerLimit {
			return errNoProgress
		}
		if err := c.runNextTimer(); err != nil {
			return err
		}
	}
	return nil
}

// SyncConcurrently implements Host.
func (c *LocalCluster) SyncConcurrently(sync func() error) error { return sync() }
