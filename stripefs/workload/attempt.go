package workload

import (
	"errors"
	"os"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/script"
)

// checkpointError is an error of the checkpoint library, which need not have an errno.
type checkpointError struct{ error }

func (e checkpointError) Unwrap() error { return e.error }

// callAttempt calls its first argument with the others. It returns the text of the file system or checkpoint
// error that ended that call, or None. Any other error ends the recording.
func callAttempt(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	var function starlark.Callable
	if err := starlark.UnpackPositionalArgs("attempt", positional[:min(1, len(positional))], nil, 1, &function); err != nil {
		return nil, err
	}
	_, err := starlark.Call(thread, function, positional[1:], keywords)
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return starlark.String(errno.Error()), nil
	}
	if refusal, isRefusal := errors.AsType[checkpointError](err); isRefusal {
		return starlark.String(refusal.Error()), nil
	}
	return starlark.None, err
}

// isProgramBug implements record.Job.IsProgramBug.
func isProgramBug(err error) bool {
	_, isRefusal := errors.AsType[checkpointError](err)
	_, isRenameError := errors.AsType[*os.LinkError](err)
	return !isRefusal && !isRenameError && script.IsInterpreterError(err)
}
