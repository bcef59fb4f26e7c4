//go:build amd64 || arm64

package capture

import (
	"fmt"
	"os"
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
	// blocksParent is set from a vfork until the execve or the end of the task.
	blocksParent bool
	// lastChild is nil, or the task that this one has created last.
	lastChild *task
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
	// pythonStack is 0, or the address of the frames that sitecustomize.py maintains for the thread.
	pythonStack uint64
	// interruptedCall is the call at the task's last stop for a signal.
	interruptedCall blockedCall
	// isHeldTogether is whether the task's start is among holder.furtherStarts.
	isHeldTogether bool
}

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

func (t *tracer) readState(current *task) taskState {
	if current.process == nil || current.process.hasTimer {
		return runnableState
	}
	return t.readWait(current).state
}

// sampleOtherTasks returns the lowest state of the tasks other than caller. Two samples without a timeslice between
// them show that all were blocked at one time. A timer of caller can end it, and thereby the waits for it.
func (t *tracer) sampleOtherTasks(caller *task) taskState {
	if len(t.tasks) > 1 && len(caller.process.listTimerDelays()) > 0 {
		return runnableState
	}
	if last := t.lastRunnable; last != nil && last != caller && t.tasks[last.id] == last && !last.isHeldTogether && t.readState(last) == runnableState {
		return runnableState
	}
	state := awaitingState
	var timesliceCounts [2]int64
	for index := range timesliceCounts {
		for _, other := range t.tasks {
			if other == caller || other.isHeldTogether {
				continue
			}
			if state = min(state, t.readState(other)); state == runnableState {
				t.lastRunnable = other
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
