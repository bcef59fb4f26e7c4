package strace

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// A wait for something that has already happened often makes no system call: a shell has reaped its job with an earlier
// command, or a thread finds a flag set. The log of such a run equals that of a program without the wait. The delayer
// therefore suspends each exit and each sync until the tasks that could observe it by chance are blocked. A program that does
// not wait then runs ahead. Every delay gives an execution that a slow machine could give too.
//
// A pipeline stage that reads late gets the lines before and after a sync in one read, so all that it prints follows the sync.
// A sync therefore waits for those stages last, whatever their programs are.

const (
	// exitTimeout and syncTimeout end a delay during which another task keeps running. syncTimeout is below the usual
	// timeouts of programs that poll for a lock.
	exitTimeout, syncTimeout = 10 * time.Second, 3 * time.Second
	// readerTimeout ends the part of a sync's delay that is for the readers of its output.
	readerTimeout = exitTimeout
	// processTimeout ends the part of a sync's delay that is for processes without shared memory.
	processTimeout = 2 * time.Second
	// maxPollCount is the number of waits with WNOHANG, with no other child's start or end between them, that count as a loop.
	maxPollCount = 3
	// samplePeriod separates two samples of the tasks, and idlePeriod two tests of delayer.isStopped.
	samplePeriod, idlePeriod = 200 * time.Microsecond, 10 * time.Millisecond
)

// callKind is zero for fsync and fdatasync.
type callKind struct{ isExit, syncsFileSystem bool }

// delayedCall is a suspended exit_group or sync.
type delayedCall struct {
	taskStatus
	notificationID uint64
	callKind
	// startTime is when the caller began to wait for the present observers.
	startTime time.Time
	// peerIDs holds the processes that share memory with the caller of a sync, and its own.
	peerIDs []int
	// awaitsReaders is whether the remaining observers of a sync are the readers of its output.
	awaitsReaders bool
	// blockedTasks is the last sample of the observers if all of them were blocked.
	blockedTasks []taskStatus
	// pollCount counts the parent's polls since it has had siblingCount children.
	pollCount, siblingCount int
}

// restartTimeout resets startTime, unless preceding is a sync of c's main thread. Those always go first, so a loop of them would starve c.
func (c *delayedCall) restartTimeout(preceding *delayedCall) {
	if preceding.threadID != c.processID {
		c.startTime = time.Now()
	}
}

// delayer serves the notifications of the filter that all traced processes inherit.
type delayer struct {
	listener notificationListener
	// calls is indexed by a thread ID.
	calls map[int]*delayedCall
	// hasTimedOut holds the kinds of which no further call is delayed.
	hasTimedOut map[callKind]bool
	// awaitsAllProcesses makes every process an observer of a sync, since it may see a name or a size that it does not wait for.
	awaitsAllProcesses bool
	// ignoresReaders is set when readerTimeout has expired.
	ignoresReaders bool
	// undelayedCount counts the calls that a timeout has resumed.
	undelayedCount int
	isStopped      atomic.Bool
}

// startWithDelays calls start on a thread whose children get the delays. The caller must call stop after the end of those
// processes, also if start has failed. It returns the coverage entries for the calls that were not delayed.
func startWithDelays(start func() error, awaitsAllProcesses bool) (stop func() []sdktrace.ScheduleCoverage, err error) {
	const kind, consequence = "unverified_waits", ", so a missing wait for a child or a thread may not show"
	d := &delayer{calls: map[int]*delayedCall{}, hasTimedOut: map[callKind]bool{}, awaitsAllProcesses: awaitsAllProcesses}
	errs, coverage := make(chan error), make(chan []sdktrace.ScheduleCoverage, 1)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, because its filter cannot be removed.
		var err error
		if d.listener, err = installNotificationFilter(); err != nil {
			coverage <- []sdktrace.ScheduleCoverage{{Kind: kind, Text: "recordings without the seccomp notifications of Linux 5.19" + consequence, Count: 1}}
		} else {
			go func() {
				if d.serveNotifications(); d.undelayedCount > 0 {
					const text = "exits and syncs during which another task never blocked"
					coverage <- []sdktrace.ScheduleCoverage{{Kind: kind, Text: text + consequence, Count: d.undelayedCount}}
				}
				close(coverage)
			}()
		}
		errs <- start()
	}()
	return func() []sdktrace.ScheduleCoverage {
		d.isStopped.Store(true)
		return <-coverage
	}, <-errs
}

func (d *delayer) serveNotifications() {
	defer unix.Close(int(d.listener))
	for !d.isStopped.Load() {
		timeout := idlePeriod
		if len(d.calls) > 0 {
			timeout = samplePeriod
		}
		if received, exists := d.listener.receiveNotification(timeout); exists {
			d.handleNotification(received)
		}
		d.resumeReadyCall()
	}
	for _, c := range d.calls {
		d.resumeCall(c)
	}
}

func (d *delayer) handleNotification(n notification) {
	c := &delayedCall{taskStatus: readTaskStatus(int(n.threadID)), notificationID: n.id}
	c.isExit, c.syncsFileSystem = n.number == unix.SYS_EXIT_GROUP, n.number == unix.SYS_SYNC || n.number == unix.SYS_SYNCFS
	switch {
	case !c.isTraced:
	case c.isExit && readTaskStatus(c.parentID).isTraced:
		for _, sibling := range d.listExits(c.parentID) {
			sibling.pollCount = 0
		}
		c.startTime, d.calls[c.threadID] = time.Now(), c
		return
	case n.number == unix.SYS_FSYNC || n.number == unix.SYS_FDATASYNC || c.syncsFileSystem:
		if c.peerIDs = listMemoryPeers(c.taskStatus); d.awaitsAllProcesses && !c.syncsFileSystem || len(c.peerIDs) > 1 || len(listThreads(c.processID)) > 1 {
			c.startTime, d.calls[c.threadID] = time.Now(), c
			return
		}
		d.resumeAfterReaders(c)
		return
	case n.number == unix.SYS_KILL: // With signal 0, which tests whether the process has ended.
		for _, other := range d.calls {
			if other.isExit && other.processID == int(int32(n.arguments[0])) {
				d.resumeCall(other)
			}
		}
	case !c.isExit:
		d.countPoll(c.processID, getAwaitedID(c.threadID, int(n.number), n.arguments))
	}
	d.resumeCall(c)
}

// listExits returns the delayed exits of the children of a process, the youngest first.
func (d *delayer) listExits(parentID int) (exits []*delayedCall) {
	for _, childID := range slices.Backward(listChildren(parentID)) {
		for _, c := range d.calls {
			if c.isExit && c.processID == childID {
				exits = append(exits, c)
			}
		}
	}
	return exits
}

// countPoll handles a wait with WNOHANG for the child awaitedID, or for any child if that is 0.
func (d *delayer) countPoll(parentID, awaitedID int) {
	siblingCount := len(listChildren(parentID))
	for _, c := range d.listExits(parentID) {
		if awaitedID != 0 && awaitedID != c.processID {
			continue
		}
		if c.siblingCount != siblingCount {
			c.siblingCount, c.pollCount = siblingCount, 0
		}
		if c.pollCount++; c.pollCount > maxPollCount {
			d.resumeCall(c)
		}
		return
	}
}

func (d *delayer) resumeCall(c *delayedCall) {
	delete(d.calls, c.threadID)
	d.listener.continueCall(c.notificationID)
}

// resumeAfterReaders resumes c, unless it is a sync that must first wait for the readers of its output.
func (d *delayer) resumeAfterReaders(c *delayedCall) {
	if c.isExit || c.awaitsReaders || d.ignoresReaders || listOutputPipes(c.taskStatus) == nil {
		d.resumeCall(c)
		return
	}
	c.awaitsReaders, c.blockedTasks, c.startTime, d.calls[c.threadID] = true, nil, time.Now(), c
}

// resumeReadyCall resumes at most one call, because that can unblock the observers of the others. Two equal samples
// show that the tasks were all blocked at one time.
func (d *delayer) resumeReadyCall() {
	sample := taskSample{}
	var exits, syncs []*delayedCall
	// The latest call goes first, which reverses the order that the timing alone would give.
	for _, c := range slices.SortedFunc(maps.Values(d.calls), func(a, b *delayedCall) int { return cmp.Compare(b.notificationID, a.notificationID) }) {
		if c.isExit {
			exits = append(exits, c)
		} else {
			syncs = append(syncs, c)
		}
	}
	// A sync that waits only for readers keeps its position before the other syncs, whose timeouts start after it.
	if index := slices.IndexFunc(syncs, func(c *delayedCall) bool { return c.awaitsReaders }); index >= 0 {
		for _, other := range slices.Concat(syncs[:index], syncs[index+1:]) {
			other.restartTimeout(syncs[index])
		}
		syncs = syncs[index : index+1]
	} else if slices.ContainsFunc(syncs, func(c *delayedCall) bool { return time.Since(c.startTime) >= processTimeout }) {
		d.awaitsAllProcesses = false
	}
	for _, c := range slices.Concat(exits, syncs) {
		previous := c.blockedTasks
		timeout := syncTimeout
		if c.isExit {
			timeout = exitTimeout
		}
		var isReady, isBlocked bool
		if c.blockedTasks, isReady, isBlocked = d.sampleObservers(c, sample); !isBlocked {
			c.blockedTasks = nil
		}
		switch {
		case isReady || isBlocked && slices.Equal(previous, c.blockedTasks):
			for _, other := range d.calls {
				if !c.isExit && !other.isExit && (d.awaitsAllProcesses || slices.Contains(other.peerIDs, c.processID)) {
					other.restartTimeout(c)
				}
			}
		case c.awaitsReaders:
			if time.Since(c.startTime) <= readerTimeout {
				continue
			}
			d.ignoresReaders = true
			d.undelayedCount++
		case d.hasTimedOut[c.callKind] || time.Since(c.startTime) > timeout:
			d.hasTimedOut[c.callKind] = true
			d.undelayedCount++
		default:
			continue
		}
		d.resumeAfterReaders(c)
		return
	}
}

// sampleObservers returns the tasks that c is delayed for. Those of an exit are the parent and its younger children, because a
// shell reaps every child while it waits for its latest. isAwaited is whether a task waits for the caller by its ID.
func (d *delayer) sampleObservers(c *delayedCall, sample taskSample) (tasks []taskStatus, isAwaited, areBlocked bool) {
	callerID, processIDs := c.threadID, c.peerIDs
	switch {
	case c.isExit:
		callerID, processIDs = c.processID, []int{c.parentID}
		siblings := listChildren(c.parentID)
		index := slices.Index(siblings, c.processID)
		if index < 0 && readTaskStatus(c.threadID).parentID != c.parentID { // The parent has ended, or the caller was killed.
			return nil, true, false
		}
		processIDs = append(processIDs, siblings[index+1:]...)
	case c.awaitsReaders:
		processIDs = listOutputReaders(c.taskStatus)
		for _, other := range d.calls {
			if other.isExit && slices.Contains(processIDs, other.processID) && slices.Contains(processIDs, other.parentID) {
				return nil, false, false // The shell of a stage may start its next command.
			}
		}
	case d.awaitsAllProcesses:
		processIDs = slices.Concat(processIDs, listDescendants(c.tracerID))
	}
	for ; len(processIDs) > 0; processIDs = processIDs[1:] {
		threads := sample.listTasks(processIDs[0])
		// A sync is awaited only by the join of a thread.
		canAwait := c.isExit || processIDs[0] == c.processID
		if canAwait && slices.ContainsFunc(threads, func(task taskStatus) bool { return task.awaitedID == callerID }) {
			return nil, true, false
		}
		for _, task := range threads {
			// Another delayed call precedes c if a task waits for it, and if c is an exit, unless it is that of the parent.
			own, awaited := d.calls[task.threadID], d.calls[task.awaitedID]
			isJoined := awaited != nil && (c.isExit || canAwait && awaited.processID == c.processID)
			isPaused := c.isExit && task.processID == c.parentID && isShellPause(task, c.processID)
			// The main thread is usually the one that must wait for the others, so its sync goes first.
			isMainSync := !c.isExit && !c.awaitsReaders && own != nil && own != c && !own.isExit && own.threadID == c.processID
			if !task.isBlocked || isPaused || isJoined || isMainSync || c.isExit && own != nil && (!own.isExit || own.processID != c.parentID) {
				return nil, false, false
			}
		}
		if tasks = append(tasks, threads...); c.isExit && processIDs[0] != c.parentID {
			processIDs = append(processIDs, listChildren(processIDs[0])...)
		}
	}
	return tasks, false, true
}
