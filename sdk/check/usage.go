package check

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
)

// usageLog records the evidence that a check does not do what its author expects.
type usageLog struct {
	mutex sync.Mutex
	// scriptError describes the first mistake that no other task can excuse, and labelError the first misspelled label.
	scriptError, labelError error
	// firstLabelError describes the first unmarked label of any kind.
	firstLabelError error
	// isMisspelled tests an unmarked label, under mutex. If it is nil, no label is an error.
	isMisspelled func(label string) bool
	// isExcused holds the unmarked labels that are not misspelled.
	isExcused                  map[string]bool
	hasMarkedLabel, hasFailure bool
}

// recordResult follows a call of check or of a callback that has returned result.
func (u *usageLog) recordResult(function *starlark.Function, result starlark.Value) {
	description := "False"
	if message, isString := result.(starlark.String); isString && message != "" {
		description = "a string"
	} else if verdict, isBoolean := result.(starlark.Bool); !isBoolean || bool(verdict) {
		return
	}
	u.recordScriptError(fmt.Errorf("%s: %s returned %s, but results are ignored; call fail(message) to fail a state",
		script.FormatSource(function.Position()), function.Name(), description))
}

func (u *usageLog) recordScriptError(err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.scriptError = cmp.Or(u.scriptError, err)
}

// recordLabel follows a call of io.reached.
func (u *usageLog) recordLabel(label, source string, isMarked bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasMarkedLabel = u.hasMarkedLabel || isMarked
	if isMarked || u.isMisspelled == nil || u.labelError != nil || u.isExcused[label] {
		return
	}
	err := fmt.Errorf("%s: io.reached(%q) is never true: the workload never marks that label", source, label)
	u.firstLabelError = cmp.Or(u.firstLabelError, err)
	if u.isMisspelled(label) {
		u.labelError = err
	} else {
		u.isExcused[label] = true
	}
}

// recordError follows a task that has returned err, and returns it.
func (u *usageLog) recordError(err error) error {
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
		if script.IsScriptError(failure.Message) {
			u.recordScriptError(fmt.Errorf("%s (an error in the script, whatever the files contain)", failure.Message))
		}
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.hasFailure = true
	}
	return err
}

// validateUsage is task.Phase.Validate.
func (u *usageLog) validateUsage() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch {
	case u.scriptError != nil || u.hasFailure:
		return u.scriptError
	case u.hasMarkedLabel:
		return u.labelError
	}
	return u.firstLabelError
}
