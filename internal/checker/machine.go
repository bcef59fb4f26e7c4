package checker

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/internal/job"
)

const (
	// quotaProbeBytes is the size of the allocation that detects an exhausted quota, which statfs does not show.
	quotaProbeBytes = 1 << 20
	quotaProbeName  = "quota-probe"
)

// findMachineError returns an error if the exit status or the system calls of a checker show that its result depends
// on the condition of this machine.
func findMachineError(run runResult) error {
	terminationSignals := []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGXCPU}
	switch signal := syscall.Signal(run.Status - exitSignalBase); {
	case run.ResourceError != 0:
		return fmt.Errorf("the checker exhausted a resource of the machine: %w: %s", syscall.Errno(run.ResourceError), run.output)
	case run.MachineFault != "":
		return fmt.Errorf("the checker met a fault of the machine: %s: %s", run.MachineFault, run.output)
	case run.MissingSoftware != "":
		return fmt.Errorf("%w: it needs %s: %s", job.ErrMissingProgram, run.MissingSoftware, run.output)
	case run.Status == exitNotExecutable || run.Status == exitNotFound:
		return fmt.Errorf("%w (status %d): %s", job.ErrMissingProgram, run.Status, run.output)
	case !run.IsPlainStatus && slices.Contains(terminationSignals, signal):
		return fmt.Errorf("the checker was ended by the signal %q", signal)
	}
	return nil
}

// checkQuota returns job.ErrScratchFull if this user's quota does not allow quotaProbeBytes more in directory.
func checkQuota(directory *os.Root) error {
	file, err := directory.OpenFile(quotaProbeName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = errors.Join(syscall.Fallocate(int(file.Fd()), 0, 0, quotaProbeBytes), file.Close(), directory.Remove(quotaProbeName))
	}
	if errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", job.ErrScratchFull, err)
	}
	return nil
}
