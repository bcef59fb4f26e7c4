package check

import (
	"cmp"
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
	// firstLabelError describes the first label that no schedule marks.
	firstLabelError error
	// findExcuse tests an unmarked label, under mutex. If it is nil, no label is an error.
	findExcuse func(label string) labelExcuse
	// isTested holds the arguments of findExcuse.
	isTested       map[string]bool
	hasMarkedLabel bool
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
	if isMarked || u.findExcuse == nil || u.labelError != nil || u.isTested[label] {
		return
	}
	u.isTested[label] = true
	err := fmt.Errorf("%s: io.reached(%q) is never true: the workload never marks that label", source, label)
	switch u.findExcuse(label) {
	case noExcuse:
		u.labelError, u.firstLabelError = err, cmp.Or(u.firstLabelError, err)
	case continuesSeries:
		u.firstLabelError = cmp.Or(u.firstLabelError, err)
	case markedInRace:
	}
}

// validateUsage is task.Phase.Validate.
func (u *usageLog) validateUsage() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	labelError := u.firstLabelError
	if u.hasMarkedLabel {
		labelError = u.labelError
	}
	if u.scriptError != nil || labelError == nil {
		return u.scriptError
	}
	return task.VacuousCheckError{Cause: labelError}
}
