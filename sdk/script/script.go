// Package script loads Starlark workloads, and builds the methods that a target offers them.
package script

import (
	"context"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/trace"
)

// RestartName is the name of the function that runs after recovery and before check, and may write.
const RestartName = script.RestartName

// RaiseTimeout is the function with which a script declares a timeout.
var RaiseTimeout = script.RaiseTimeout

// Script is a main file and the files that it loads, after their top levels have run.
type Script = script.Script

// Read reads and loads a script, with the files that it loads from its directory.
func Read(ctx context.Context, scriptPath string) (*Script, error) {
	return script.Read(ctx, scriptPath)
}

// Load loads the script that a trace stores.
func Load(ctx context.Context, source trace.Workload) (*Script, error) {
	return script.Load(ctx, source)
}

// LoadRewritten is Load. Unless rewrite is nil, it may change each file before it is compiled, and nothing is printed.
func LoadRewritten(
	ctx context.Context, source trace.Workload, rewrite func(file *syntax.File, predeclared starlark.StringDict),
) (*Script, error) {
	return script.LoadRewritten(ctx, source, rewrite)
}

// NewThread returns a thread that stops at maximumStepCount or when ctx is done. It prints to
// standard error. The caller must call release.
func NewThread(ctx context.Context, name string) (thread *starlark.Thread, release func() bool) {
	return script.NewThread(ctx, name)
}

// Arguments are those of one call of a method of io.
type Arguments = script.Arguments

// Data is an argument that may be bytes or a string.
type Data = script.Data

// Reader implements the methods that setup, run and check share. The results are Starlark values, so
// that an evaluator may return lazy ones.
type Reader = script.Reader

// NewReadMethods returns the methods exists, size, list_dir, read_file, pattern and the checksums.
func NewReadMethods(getReader func(*starlark.Thread) Reader) starlark.StringDict {
	return script.NewReadMethods(getReader)
}

// NewChecksumMethods returns the checksum methods. They append their results to computed, unless that is nil.
func NewChecksumMethods(computed *[]trace.Checksum) starlark.StringDict {
	return script.NewChecksumMethods(computed)
}

// NewStringList returns a list of the given strings.
func NewStringList(elements []string) *starlark.List { return script.NewStringList(elements) }

// Method implements one method of io on a receiver of type T.
type Method[T any] = script.Method[T]

// NewMethods returns a builtin for each function. getReceiver supplies the first argument.
func NewMethods[T any](functions map[string]Method[T], getReceiver func(*starlark.Thread) T) starlark.StringDict {
	return script.NewMethods(functions, getReceiver)
}

// FormatSource returns position as FILE:LINE.
func FormatSource(position syntax.Position) string { return script.FormatSource(position) }

// IsInterpreterError reports whether err, the result of a Starlark call, comes from neither fail, the file system
// nor the rejection of a text by json.decode.
func IsInterpreterError(err error) bool { return script.IsInterpreterError(err) }

// LocateError prefixes an error of the interpreter with its file and line.
func LocateError(err error) error { return script.LocateError(err) }
