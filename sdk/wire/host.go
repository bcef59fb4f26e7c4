package wire

import "time"

// Host is all that a server may use to call other servers, to wait and to work in the background, so that a
// recorder can replace it. A server receives it as a parameter when it starts.
//
// Each request and each timer is a task. The tasks of one server never run in parallel: another one runs
// only while the caller is in Exchange, WaitUntil or SyncConcurrently. They therefore need no mutex, and
// must not hold one across those calls. While the server starts, it may call only Now and StartTimer.
type Host interface {
	// Exchange is Network.Exchange.
	Exchange(requests []Request) ([][]byte, error)
	// Now returns the time, which is virtual in a recording. In the task of a timer it is at least the deadline.
	Now() time.Time
	// StartTimer runs task once, about delay from now. Crash safety must not depend on when it runs. The task must
	// end; for periodic work it starts the next timer. Its error stops the server.
	StartTimer(delay time.Duration, task func() error)
	// WaitUntil returns when condition holds. condition may read only the memory of the server.
	WaitUntil(condition func() bool) error
	// SyncConcurrently calls sync, which may only sync the disk, while other tasks run.
	SyncConcurrently(sync func() error) error
}
