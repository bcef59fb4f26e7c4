package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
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

// restoreError is a result of checkpoint.Restore that a fault has changed.
type restoreError struct{ error }

// compareRestores restores the checkpoint in directory twice. One fault can make either fail, but must not change its result.
func compareRestores(client *stripefs.Client, directory string) error {
	var results []string
	for range 2 {
		if step, data, err := checkpoint.Restore(client, directory, 0); err == nil && step == nil {
			results = append(results, "no step")
		} else if err == nil {
			results = append(results, fmt.Sprintf("step %d with %d bytes of the hash %x", step.Number, len(data), xxh3.Hash(data)))
		}
	}
	if len(slices.Compact(results)) < 2 {
		return nil
	}
	return restoreError{fmt.Errorf("the first Restore of %s returns %s, and the second %s", directory, results[0], results[1])}
}

// getDamage implements record.Job.GetDamage.
func getDamage(err error) string {
	_, isRefusal := errors.AsType[checkpointError](err)
	_, isRenameError := errors.AsType[*os.LinkError](err)
	if _, isRestoreError := errors.AsType[restoreError](err); isRestoreError {
		return trace.RestoreDamage
	} else if isInvalidCall(err) || !isRefusal && !isRenameError && script.IsInterpreterError(err) {
		return trace.ProgramBugDamage
	}
	return ""
}

// isInvalidCall reports whether err rejects the arguments of a call, which no fault causes.
func isInvalidCall(err error) bool {
	isCause := func(cause error) bool { return errors.Is(err, cause) }
	return slices.ContainsFunc([]error{syscall.EINVAL, syscall.EBADF, syscall.EFBIG, syscall.ENAMETOOLONG, fs.ErrInvalid}, isCause)
}
