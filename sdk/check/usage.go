package check

import (
	"errors"
	"fmt"
	"sync"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
)

// usageLog records the evidence that a check passes states which its author expects it to fail.
type usageLog struct {
	mutex sync.Mutex
	// resultError and labelError describe the first ignored result and the first unmarked label.
	resultError, labelError error
	// canFail means that a task has asked for a marked label, or has failed.
	canFail bool
}

// recordResult follows a call of check or of a callback that has returned result.
func (u *usageLog) recordResult(function *starlark.Function, result starlark.Value) {
	if verdict, isBoolean := result.(starlark.Bool); !isBoolean || bool(verdict) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.resultError == nil {
		u.resultError = fmt.Errorf("%s: %s returned False, but results are ignored; call fail(message) to fail a state",
			script.FormatSource(function.Position()), function.Name())
	}
}

// recordLabel follows a call of io.reached.
func (u *usageLog) recordLabel(label, source string, isMarked bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.canFail = u.canFail || isMarked; !isMarked && u.labelError == nil {
		u.labelError = fmt.Errorf("%s: io.reached(%q) is never true: no io.mark call has that label, or any other that the check asks for",
			source, label)
	}
}

// recordError follows a task that has returned err, and returns it.
func (u *usageLog) recordError(err error) error {
	if _, isFailure := errors.AsType[*task.Failure](err); isFailure {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.canFail = true
	}
	return err
}

// validateUsage is task.Phase.Validate.
func (u *usageLog) validateUsage() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.resultError != nil || u.canFail {
		return u.resultError
	}
	return u.labelError
}
