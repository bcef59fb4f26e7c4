package target

import (
	"context"
	"errors"
	"os"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// GetExitStatus returns the exit status of a target whose command has failed with err. That is inputStatus, unless a job
// runs the command and the machine or a signal has caused err. The job then repeats the command.
func GetExitStatus(err error, inputStatus int) int {
	if os.Getenv(protocol.RetryVariable) != "" && (protocol.IsMachineError(err) || errors.Is(err, context.Canceled)) {
		return sandbox.ExitAborted
	}
	return inputStatus
}
