package script

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/task"
)

// rangeLengthLimit bounds a range that one call traverses, and a list or tuple that one operation returns. Each is one
// interpreter step, and a count in a damaged file can be any number.
const rangeLengthLimit = 1 << 24

// readsCrashedFiles reports whether thread runs restart or check, whose threads have no name. A recording has its own limit on memory.
func readsCrashedFiles(thread *starlark.Thread) bool {
	return thread.Name == "" || thread.Name == RestartName
}

// IsLongRange reports whether value is a range that restart and check refuse to traverse in one step.
func IsLongRange(value starlark.Value) bool {
	return starlark.Len(value) > rangeLengthLimit && value.Type() == "range"
}

func describeLengthLimit(subject string) string {
	return fmt.Sprintf("%s has more than %d elements", subject, rangeLengthLimit)
}

func newLimit(thread *starlark.Thread, reason string) *task.LimitError {
	site := GetSite(thread.CallStack())
	return &task.LimitError{Reason: reason, Source: fmt.Sprintf("%s:%d", site.File, site.Line)}
}

func init() {
	for _, name := range []string{"all", "bytes", "enumerate", "list", "max", "min", "reversed", "set", "sorted", "tuple", "zip"} {
		starlark.Universe[name] = limitRanges(starlark.Universe[name].(*starlark.Builtin))
	}
}

// limitRanges returns stock, changed to return a *task.LimitError where it would traverse more than rangeLengthLimit integers.
func limitRanges(stock *starlark.Builtin) *starlark.Builtin {
	// zip ends with its shortest argument.
	isShort := func(argument starlark.Value) bool {
		_, isIterable := argument.(starlark.Iterable)
		return isIterable && !IsLongRange(argument)
	}
	return starlark.NewBuiltin(stock.Name(),
		func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
			if !readsCrashedFiles(thread) || !slices.ContainsFunc(arguments, IsLongRange) || slices.ContainsFunc(arguments, isShort) {
				return stock.CallInternal(thread, arguments, keywords)
			}
			return nil, newLimit(thread, describeLengthLimit("the range in a call of "+stock.Name()))
		})
}
