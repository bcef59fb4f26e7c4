package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/task"
)

// usageLog records the evidence that a check does not do what its author expects.
type usageLog struct {
	mutex sync.Mutex
	// scriptError describes the first error in the script that does not depend on other tasks.
	scriptError error
	// misspelled has the labels without an exemption, and unmarked also those that continue a series.
	misspelled, unmarked map[string]error
	// findExemption tests an unmarked label, under mutex. If it is nil, no label is an error.
	findExemption func(label string) labelExemption
	// exemptions caches the results of findExemption.
	exemptions     map[string]labelExemption
	hasMarkedLabel bool
}

// describeIgnoredResult returns the error for a result of lazy.Program.DescribeVerdict, or nil if that is empty.
func describeIgnoredResult(name string, position syntax.Position, description string) error {
	if description == "" {
		return nil
	}
	return fmt.Errorf("%s: %s", script.FormatSource(position), lazy.FormatVerdict(name, description))
}

func (u *usageLog) recordScriptError(err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.scriptError = cmp.Or(u.scriptError, err)
}

// getExemption is findExemption with a cache. The caller holds mutex.
func (u *usageLog) getExemption(label string) labelExemption {
	if _, isCached := u.exemptions[label]; !isCached {
		u.exemptions[label] = u.findExemption(label)
	}
	return u.exemptions[label]
}

// mayBeError reports whether validateUsage may refuse an unmarked label. hasMarkedQuery means that the check also asks for a marked one.
func (u *usageLog) mayBeError(label string, hasMarkedQuery bool) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.findExemption == nil {
		return false
	}
	exemption := u.getExemption(label)
	return exemption == noExemption || exemption == continuesSeries && !hasMarkedQuery
}

// recordLabel follows a call of io.reached.
func (u *usageLog) recordLabel(label, source string, isMarked bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasMarkedLabel = u.hasMarkedLabel || isMarked
	if isMarked || u.findExemption == nil || u.unmarked[label] != nil {
		return
	}
	err := fmt.Errorf("%s: io.reached(%q) is never true: the workload never marks that label", source, label)
	switch u.getExemption(label) {
	case noExemption:
		u.misspelled[label], u.unmarked[label] = err, err
	case continuesSeries:
		u.unmarked[label] = err
	case markedInRace:
	}
}

// validateUsage is task.Phase.Validate.
func (u *usageLog) validateUsage() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	labelErrors := u.unmarked
	if u.hasMarkedLabel {
		labelErrors = u.misspelled
	}
	if u.scriptError != nil || len(labelErrors) == 0 {
		return u.scriptError
	}
	return task.VacuousCheckError{Cause: labelErrors[slices.Min(slices.Collect(maps.Keys(labelErrors)))], LabelErrors: maps.Clone(labelErrors)}
}
