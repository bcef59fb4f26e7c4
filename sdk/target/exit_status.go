package target

import (
	"context"
	"errors"
	"os"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/step"
)

// GetExitStatus returns the exit status of a target whose command has failed with err. That is inputStatus, unless a job
// runs the command, and err shows a nondeterministic build or comes from the machine or a signal. The job repeats only the latter.
func GetExitStatus(err error, inputStatus int) int {
	switch {
	case os.Getenv(protocol.RetryVariable) == "":
		return inputStatus
	case protocol.IsMachineError(err) || errors.Is(err, context.Canceled):
		return sandbox.ExitAborted
	case step.GetFailureCode(err) == step.Disagreement:
		return protocol.ExitDisagreement
	default:
		return inputStatus
	}
}
