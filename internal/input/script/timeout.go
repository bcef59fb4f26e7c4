package script

import (
	"errors"
	"strings"

	"go.starlark.net/starlark"
)

// TimeoutName is the name of RaiseTimeout, both as a predeclared function and as a method of io.
const TimeoutName = "raise_timeout"

// RaiseTimeout is fail under another name, with which a script declares that its error is an accepted timeout.
var RaiseTimeout = starlark.NewBuiltin(TimeoutName, func(
	thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple,
) (starlark.Value, error) {
	_, err := starlark.Universe[failName].(*starlark.Builtin).CallInternal(thread, positional, keywords)
	return nil, errors.New(TimeoutName + strings.TrimPrefix(err.Error(), failName))
})
