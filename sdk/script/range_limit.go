package script

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/task"
)

const (
	// rangeLengthLimit bounds a range that one call of a built-in function traverses, and the repetitions of a list. Each is one
	// interpreter step, and a count in a damaged file can be any number.
	rangeLengthLimit = 1 << 24
	// repetitionCountName is no identifier, so a script can neither use nor shadow it.
	repetitionCountName = "<repetition count>"
)

// readsCrashedFiles reports whether thread runs restart or check, whose threads have no name. A recording has its own limit on memory.
func readsCrashedFiles(thread *starlark.Thread) bool {
	return thread.Name == "" || thread.Name == RestartName
}

// ExceedsRepetitionLimit reports whether restart and check refuse to repeat a list count times.
func ExceedsRepetitionLimit(count starlark.Value) bool {
	integer, err := starlark.AsInt32(count)
	return err == nil && integer > rangeLengthLimit
}

// repetitionCountWrapper returns its argument, by which a list is multiplied.
var repetitionCountWrapper = starlark.NewBuiltin(repetitionCountName,
	func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
		if readsCrashedFiles(thread) && ExceedsRepetitionLimit(arguments[0]) {
			return nil, newLengthLimit(thread, "a repeated list")
		}
		return arguments[0], nil
	})

// findRepetitionCount returns the operand by which product multiplies a list literal, or nil.
func findRepetitionCount(product *syntax.BinaryExpr) *syntax.Expr {
	if _, isList := product.X.(*syntax.ListExpr); isList && product.Op == syntax.STAR {
		return &product.Y
	}
	if _, isList := product.Y.(*syntax.ListExpr); isList && product.Op == syntax.STAR {
		return &product.X
	}
	return nil
}

func newLengthLimit(thread *starlark.Thread, subject string) *task.LimitError {
	site := GetSite(thread.CallStack())
	return &task.LimitError{
		Reason: fmt.Sprintf("%s has more than %d elements", subject, rangeLengthLimit), Source: fmt.Sprintf("%s:%d", site.File, site.Line),
	}
}

func init() {
	for _, name := range []string{"all", "bytes", "enumerate", "list", "max", "min", "reversed", "set", "sorted", "tuple", "zip"} {
		starlark.Universe[name] = limitRanges(starlark.Universe[name].(*starlark.Builtin))
	}
}

// limitRanges returns stock, changed to return a *task.LimitError where it would traverse more than rangeLengthLimit integers.
func limitRanges(stock *starlark.Builtin) *starlark.Builtin {
	isLong := func(argument starlark.Value) bool {
		return argument.Type() == "range" && starlark.Len(argument) > rangeLengthLimit
	}
	// zip ends with its shortest argument.
	isShort := func(argument starlark.Value) bool {
		_, isIterable := argument.(starlark.Iterable)
		return isIterable && !isLong(argument)
	}
	return starlark.NewBuiltin(stock.Name(),
		func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
			if !readsCrashedFiles(thread) || !slices.ContainsFunc(arguments, isLong) || slices.ContainsFunc(arguments, isShort) {
				return stock.CallInternal(thread, arguments, keywords)
			}
			return nil, newLengthLimit(thread, "the range in a call of "+stock.Name())
		})
}
