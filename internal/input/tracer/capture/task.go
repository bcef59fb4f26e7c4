//go:build amd64 || arm64

package capture

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// process is a thread group.
type process struct {
	// name is that of its first thread, and program the base name of its executable.
	name, program string
	parent        *process
	// hasTimer is set once the process has armed a timer whose signal can end any of its waits.
	hasTimer bool
	timers   map[timerKey]timer
	// barrierPhase counts the entries and the returns of its barriers.
	barrierPhase int
	// splicedOutput is the buffer of the last vmsplice to the standard output, which a write may repeat.
	splicedOutput []byte
}

// task is a traced thread.
type task struct {
	id int
	// name is Step.Task. It is empty, and process nil, until the event of the creating task has arrived.
	name       string
	process    *process
	childCount int
	hasStopped bool
	// blocksParent is set from a vfork until the execve.
	blocksParent bool
	// startIndexes holds the indexes of the task's starts in Summary.Steps.
	startIndexes []int
	// isSuspended is whether a signal such as SIGSTOP has stopped the task.
	isSuspended bool
	// outputLength counts the bytes that the task has printed.
	outputLength int64
	// nextProgram is the program of the task's latest execve.
	nextProgram string
	// pendingCall is the call whose return the tracer awaits, or nil.
	pendingCall *call
}

// taskState orders the states of a task by how certain it is that the task cannot continue.
type taskState int

const (
	// runnableState includes each wait that has a timeout, or that the kernel or an untraced process may end.
	runnableState taskState = iota
	// lockedState is a wait for a futex or a file lock.
	lockedState
	// awaitingState is a wait for a child, a signal or a pipe between traced processes.
	awaitingState
)

const futexCommandMask, futexWait, futexWaitBitset = 0x7f, 0, 9

// readTaskFile returns "" if the task has ended.
func readTaskFile(taskID int, name string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/%s", taskID, name))
	return string(content)
}

// readTimesliceCount returns 0 if the task has ended or the kernel has no schedstat.
func readTimesliceCount(taskID int) (count int64) {
	_, _ = fmt.Sscan(readTaskFile(taskID, "schedstat"), new(int64), new(int64), &count)
	return count
}

// readState takes the files that untraced processes may use.
func (t *task) readState(isInherited map[FileKey]bool) taskState {
	var number int
	var first, second, third, fourth uint64
	_, err := fmt.Sscan(readTaskFile(t.id, "syscall"), &number, &first, &second, &third, &fourth)
	if err != nil || t.process == nil || t.process.hasTimer {
		return runnableState
	}
	state, expectedLetter := runnableState, "S"
	switch number {
	case unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND, pauseCall:
		state = awaitingState
	case vforkCall, unix.SYS_CLONE, unix.SYS_CLONE3:
		state, expectedLetter = awaitingState, "D"
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_WRITE, unix.SYS_WRITEV:
		linkPath := ptrace.GetDescriptorPath(t.id, int32(first))
		// Any process can open a FIFO with a name.
		if target, _ := os.Readlink(linkPath); strings.HasPrefix(target, "pipe:") && !isInherited[readStatus(linkPath).getKey()] {
			state = awaitingState
		}
	case unix.SYS_FUTEX:
		if command := second & futexCommandMask; fourth == 0 && (command == futexWait || command == futexWaitBitset) {
			state = lockedState
		}
	case unix.SYS_FLOCK, unix.SYS_FCNTL:
		state = lockedState
	}
	if state == runnableState || !strings.Contains(readTaskFile(t.id, "status"), "\nState:\t"+expectedLetter) {
		return runnableState
	}
	return state
}

// sampleOtherTasks returns the lowest state of the tasks other than caller. Two samples without a timeslice between
// them show that all were blocked at one time. A timer of caller can end it, and thereby the waits for it.
func (t *tracer) sampleOtherTasks(caller *task) taskState {
	if len(t.tasks) > 1 && len(caller.process.listTimerDelays()) > 0 {
		return runnableState
	}
	state := awaitingState
	var timesliceCounts [2]int64
	for index := range timesliceCounts {
		for _, other := range t.tasks {
			if other == caller {
				continue
			}
			if state = min(state, other.readState(t.isInherited)); state == runnableState {
				return state
			}
			timesliceCounts[index] += readTimesliceCount(other.id)
		}
	}
	if timesliceCounts[0] != timesliceCounts[1] {
		return runnableState
	}
	return state
}

// hasPeers returns Step.HasPeers.
func (t *tracer) hasPeers(caller *task) bool {
	isAncestor := map[string]bool{caller.name: true}
	for ancestor := caller.process.parent; ancestor != nil; ancestor = ancestor.parent {
		isAncestor[ancestor.name] = true
	}
	for _, other := range t.tasks {
		if !isAncestor[other.name] {
			return true
		}
	}
	return len(t.tasks) < len(isAncestor) // An ancestor that has ended did not wait for the caller.
}
