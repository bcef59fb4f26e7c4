package checker

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/job"
)

const (
	// spacePollInterval is shorter than the time in which a process can fill the margin of job.CheckScratchSpace.
	spacePollInterval = 5 * time.Millisecond
	// quotaProbeBytes is the size of the allocation that detects an exhausted quota, which statfs does not show.
	quotaProbeBytes = 1 << 20
	quotaProbeName  = "quota-probe"
)

// missingProgramPattern matches the messages of dash, bash, env, timeout, the dynamic linker and Python for a
// missing executable, script, library or module. A pipeline or a command substitution hides the exit status 127.
// The paths of the image have been replaced by relative ones, so they do not match.
var missingProgramPattern = regexp.MustCompile(`(?m)^(` + strings.Join([]string{
	`\S+: \d+: .+: not found`,
	`\S+: (line \d+: )?.+: command not found`,
	`\S*sh: 0: (cannot open|Can't open) /.*`,
	`\S*(env|timeout): .+: No such file or directory`,
	`.+: error while loading shared libraries: .*`,
	`\S*python[\d.]*: can't open file '/.*`,
	`ModuleNotFoundError: .*`,
}, "|") + `)$`)

// exhaustionPattern matches the messages for resources that no image limits.
var exhaustionPattern = regexp.MustCompile(
	`(?mi)^.*(no space left on device|disk quota exceeded|too many open files in system|cannot fork|fork: retry: ).*$`)

// findMachineError returns an error if the exit status or the output of a checker shows that its result depends
// on the condition of this machine.
func findMachineError(status int, output string) error {
	if status == exitNotExecutable || status == exitNotFound {
		return fmt.Errorf("%w (status %d): %s", job.ErrMissingProgram, status, output)
	}
	if line := missingProgramPattern.FindString(output); line != "" {
		return fmt.Errorf("%w: %s", job.ErrMissingProgram, line)
	}
	if line := exhaustionPattern.FindString(output); line != "" {
		return fmt.Errorf("the checker exhausted a resource of the machine: %s", line)
	}
	return nil
}

// monitorSpace polls the free space of directory until stop is called, which returns the first error. A check
// after the run alone would miss a checker that removes its files when a write fails.
func monitorSpace(directory string) (stop func() error) {
	stopped, result := make(chan struct{}), make(chan error, 1)
	err := job.CheckScratchSpace(directory)
	go func() {
		for isStopped := false; err == nil && !isStopped; err = job.CheckScratchSpace(directory) {
			select {
			case <-stopped:
				isStopped = true
			case <-time.After(spacePollInterval):
			}
		}
		result <- err
	}()
	return func() error {
		close(stopped)
		return <-result
	}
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
