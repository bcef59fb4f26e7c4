package protocol

import (
	"errors"
	"os/exec"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/sdk/disk"
)

// RetryVariable is set for a recorder whose caller retries it after the exit status sandbox.ExitAborted.
const RetryVariable = "CRASHCUT_RETRIES_RECORDER"

// ExitDisagreement is the exit status of such a recorder after a step.Disagreement.
const ExitDisagreement = sandbox.ExitAborted - 1

// machineErrnos depend on no script, trace or image.
var machineErrnos = []error{
	syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE, syscall.EAGAIN, syscall.EIO, syscall.EROFS, disk.ErrResource,
}

// IsMachineError reports whether err comes from a failing or exhausted resource, or from a child process that was killed or aborted.
func IsMachineError(err error) bool {
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && (exit.ExitCode() < 0 || exit.ExitCode() >= sandbox.ExitAborted) {
		return true
	}
	return errors.Is(err, sandbox.ErrEndedAtStartup) ||
		slices.ContainsFunc(machineErrnos, func(errno error) bool { return errors.Is(err, errno) })
}
