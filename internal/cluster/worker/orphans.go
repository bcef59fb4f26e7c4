package worker

import (
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// startReaper makes this process the parent of the sandboxes whose executors end, and waits for each. Process 1 of a
// container may wait for none. All other children of this process must be executors of p.
func (p *executorPool) startReaper() (stopReaper func(), err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl PR_SET_CHILD_SUBREAPER", err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGCHLD)
	go func() {
		for range signals {
			// A listing can skip a child while another is removed.
			for hasReaped := true; hasReaped; {
				hasReaped = p.reapOrphans()
			}
		}
	}()
	return func() { signal.Stop(signals); close(signals) }, nil
}

// reapOrphans reports whether an adopted child had exited. It leaves the exit status of an executor to stopExecutor.
func (p *executorPool) reapOrphans() (hasReaped bool) {
	p.startMutex.Lock()
	defer p.startMutex.Unlock()
	for _, processID := range listChildProcesses() {
		if _, isExecutor := p.executorIDs.Load(processID); !isExecutor {
			reapedID, _ := unix.Wait4(processID, nil, unix.WNOHANG, nil) // It may be an executor that has just been stopped.
			hasReaped = hasReaped || reapedID == processID
		}
	}
	return hasReaped
}

func listChildProcesses() (processIDs []int) {
	paths, _ := filepath.Glob("/proc/self/task/*/children") // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(content)) {
			if processID, err := strconv.Atoi(field); err == nil {
				processIDs = append(processIDs, processID)
			}
		}
	}
	return processIDs
}
