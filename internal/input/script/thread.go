package script

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/base/terminal"
	"lakemoor.example/crashcut/sdk/trace"
)

// maximumStepCount limits the interpreter steps of one thread. It is a variable so that a test can lower it.
var maximumStepCount uint64 = 200_000_000

// NewThread returns a thread that stops at maximumStepCount or when ctx is done. It prints to
// standard error. The caller must call release.
func NewThread(ctx context.Context, name string) (thread *starlark.Thread, release func() bool) {
	thread = &starlark.Thread{Name: name, Print: printMessage}
	thread.SetMaxExecutionSteps(maximumStepCount)
	thread.OnMaxSteps = func(thread *starlark.Thread) {
		thread.Cancel(fmt.Sprintf("more than %d interpreter steps", maximumStepCount))
	}
	return thread, context.AfterFunc(ctx, func() { thread.Cancel(context.Cause(ctx).Error()) })
}

// stepsPerPrint makes a loop that prints reach maximumStepCount about as soon as one that computes.
const stepsPerPrint = 100

func printMessage(thread *starlark.Thread, message string) {
	thread.Steps += stepsPerPrint
	fmt.Fprintln(os.Stderr, terminal.EscapeLines(message))
}

// FormatSource returns position as FILE:LINE.
func FormatSource(position syntax.Position) string {
	return position.Filename() + ":" + strconv.Itoa(int(position.Line))
}

// GetSite returns the innermost script line of a call stack.
func GetSite(stack starlark.CallStack) trace.Site {
	for depth := range stack {
		if frame := stack.At(depth); frame.Pos.Line > 0 {
			return trace.Site{Function: frame.Name, File: frame.Pos.Filename(), Line: int(frame.Pos.Line)}
		}
	}
	return trace.Site{}
}

// getErrorSite returns the line of evalError. The interpreter reports wrong arguments in the callee, but they belong to the call.
func getErrorSite(evalError *starlark.EvalError) trace.Site {
	stack := evalError.CallStack
	if len(stack) > 1 && strings.HasPrefix(evalError.Msg, "function ") && getSignaturePattern().MatchString(evalError.Msg) {
		stack.Pop()
	}
	return GetSite(stack)
}

// LocateError prefixes an error of the interpreter with its file and line.
func LocateError(err error) error {
	evalError, isEvalError := err.(*starlark.EvalError) //nolint:errorlint // A wrapped one has its location already.
	if !isEvalError {
		return err
	}
	return &locatedError{getErrorSite(evalError), err}
}

// locatedError formats without package fmt, because a check can fail on several paths of every image.
type locatedError struct {
	site trace.Site
	err  error
}

func (e *locatedError) Error() string {
	return e.site.File + ":" + strconv.Itoa(e.site.Line) + ": " + e.err.Error()
}

func (e *locatedError) Unwrap() error { return e.err }

// IsFromFail reports whether fail has raised the error.
func (e *locatedError) IsFromFail() bool { return e.isFromBuiltin(failName) }

// IsDeclaredTimeout reports whether RaiseTimeout has raised the error.
func (e *locatedError) IsDeclaredTimeout() bool { return e.isFromBuiltin(TimeoutName) }

// isFromBuiltin is false for a function of the script with that name, whose frame has a line.
func (e *locatedError) isFromBuiltin(name string) bool {
	evalError, isEvalError := errors.AsType[*starlark.EvalError](e.err)
	if !isEvalError || len(evalError.CallStack) == 0 {
		return false
	}
	innermost := evalError.CallStack.At(0)
	return innermost.Name == name && innermost.Pos.Line == 0
}

// IsCancellation reports whether a limit on steps or memory has ended the thread, or its context.
func (e *locatedError) IsCancellation() bool {
	evalError, isEvalError := errors.AsType[*starlark.EvalError](e.err)
	return isEvalError && strings.HasPrefix(evalError.Msg, "Starlark computation cancelled")
}

// GetSiteWithCallers returns the innermost script line of the error, with the script lines that called it.
func (e *locatedError) GetSiteWithCallers() trace.Site {
	var frames []trace.Site
	if evalError, isEvalError := errors.AsType[*starlark.EvalError](e.err); isEvalError {
		for _, frame := range slices.Backward(evalError.CallStack) {
			site := trace.Site{Function: frame.Name, File: frame.Pos.Filename(), Line: int(frame.Pos.Line)}
			if site.Line > 0 && !slices.Contains(frames, site) { // The depth of a recursion does not change the result.
				frames = append(frames, site)
			}
		}
	}
	if len(frames) == 0 {
		return e.site
	}
	frames[0].Callers = trace.EncodeCallers(frames[1:])
	return frames[0]
}
