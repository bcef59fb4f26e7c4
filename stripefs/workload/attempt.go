package workload

import (
	"errors"
	"syscall"

	"go.starlark.net/starlark"
)

// callAttempt calls its first argument with the others. It returns the text of the file system error that ended
// that call, or None. Any other error ends the recording.
func callAttempt(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	var function starlark.Callable
	if err := starlark.UnpackPositionalArgs("attempt", positional[:min(1, len(positional))], nil, 1, &function); err != nil {
		return nil, err
	}
	_, err := starlark.Call(thread, function, positional[1:], keywords)
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return starlark.String(errno.Error()), nil
	}
	return starlark.None, err
}
