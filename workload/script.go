// Package workload loads Starlark workloads and runs their setup and run functions on stripefs.
// docs/workloads.md describes the language.
package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	starlarkjson "go.starlark.net/lib/json"
	starlarkmath "go.starlark.net/lib/math"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/sdk/record"
)

// maximumStepCount limits the interpreter steps of one file's top level, of setup and of one rank's run.
// It is a variable so that a test can lower it.
var maximumStepCount uint64 = 200_000_000

// Script is a workload whose top level has run.
type Script struct {
	// Source holds the script and all files that it loads. Its Seed is not set.
	Source trace.Workload
	// Globals are the frozen globals of the main file.
	Globals   starlark.StringDict
	RankCount int
}

// ReadScript reads and loads a script, with the files that it loads from its directory.
func ReadScript(ctx context.Context, scriptPath string) (*Script, error) {
	directory := filepath.Dir(scriptPath)
	return loadScript(ctx, filepath.Base(scriptPath), func(name string) ([]byte, error) {
		return os.ReadFile(filepath.Join(directory, name))
	})
}

// LoadScript loads the script that a trace was recorded from.
func LoadScript(ctx context.Context, source trace.Workload) (*Script, error) {
	return loadScript(ctx, source.Main, func(name string) ([]byte, error) {
		content, isPresent := source.Files[name]
		if !isPresent {
			return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
		return content, nil
	})
}

func loadScript(ctx context.Context, mainName string, readFile func(string) ([]byte, error)) (*Script, error) {
	l := &loader{readFile: readFile, files: map[string][]byte{}, modules: map[string]starlark.StringDict{}}
	globals, err := l.loadFile(ctx, mainName)
	if err != nil {
		return nil, err
	}
	script := &Script{Source: trace.Workload{Main: mainName, Files: l.files}, Globals: globals, RankCount: 1}
	if value, isSet := globals["ranks"]; isSet {
		if err := starlark.AsInt(value, &script.RankCount); err != nil || script.RankCount < 1 || script.RankCount > record.MaximumRankCount {
			return nil, fmt.Errorf("%s: ranks is %s, expected an integer from 1 to %d", mainName, value, record.MaximumRankCount)
		}
	}
	for _, signature := range [][]string{{"setup", "io"}, {"run", "io", "rank"}, {"check", "io"}} {
		if err := script.checkSignature(signature[0], signature[1:]); err != nil {
			return nil, err
		}
	}
	return script, nil
}

// checkSignature returns an error if the global name exists but cannot be called with the given parameters.
func (s *Script) checkSignature(name string, parameters []string) error {
	value, isSet := s.Globals[name]
	if !isSet {
		return nil
	}
	expected := fmt.Sprintf("def %s(%s)", name, strings.Join(parameters, ", "))
	function, isFunction := value.(*starlark.Function)
	if !isFunction {
		return fmt.Errorf("%s: %s is of type %s, expected %s", s.Source.Main, name, value.Type(), expected)
	}
	if function.HasVarargs() || function.HasKwargs() {
		return nil
	}
	if count := function.NumParams(); count < len(parameters) || count > len(parameters) && function.ParamDefault(len(parameters)) == nil {
		position := function.Position()
		return fmt.Errorf("%s:%d: %s has %d parameters, expected %s", position.Filename(), position.Line, name, count, expected)
	}
	return nil
}

// GetFunction returns the function setup, run or check, or nil if the script does not define it.
func (s *Script) GetFunction(name string) *starlark.Function {
	function, _ := s.Globals[name].(*starlark.Function)
	return function
}

// loader runs each file once. Names are relative to the main file's directory.
type loader struct {
	readFile func(name string) ([]byte, error)
	files    map[string][]byte
	// modules holds the files that have finished; the others in files are still loading.
	modules map[string]starlark.StringDict
}

func (l *loader) loadFile(ctx context.Context, name string) (starlark.StringDict, error) {
	if globals, isLoaded := l.modules[name]; isLoaded {
		return globals, nil
	}
	if _, isLoading := l.files[name]; isLoading {
		return nil, fmt.Errorf("%s loads itself, directly or through other files", name)
	}
	content, err := l.readFile(name)
	if err != nil {
		return nil, err
	}
	l.files[name] = content

	thread, release := newThread(ctx, name)
	defer release()
	thread.Load = func(_ *starlark.Thread, module string) (starlark.StringDict, error) {
		loadedName := path.Join(path.Dir(name), module)
		if path.IsAbs(module) || !filepath.IsLocal(loadedName) {
			return nil, errors.New("the file is outside the script's directory")
		}
		return l.loadFile(ctx, loadedName)
	}
	options := &syntax.FileOptions{Set: true, While: true, TopLevelControl: true, GlobalReassign: true, Recursion: true, LoadBindsGlobally: true}
	predeclared := starlark.StringDict{"json": starlarkjson.Module, "math": starlarkmath.Module}
	globals, err := starlark.ExecFileOptions(options, thread, name, bytes.TrimPrefix(content, []byte("\uFEFF")), predeclared)
	if err != nil {
		return nil, LocateError(err)
	}
	l.modules[name] = globals
	return globals, nil
}

// newThread returns a thread that stops at maximumStepCount or when ctx is done. It prints to
// standard error. The caller must call release.
func newThread(ctx context.Context, name string) (thread *starlark.Thread, release func() bool) {
	thread = &starlark.Thread{Name: name}
	thread.SetMaxExecutionSteps(maximumStepCount)
	thread.OnMaxSteps = func(thread *starlark.Thread) {
		thread.Cancel(fmt.Sprintf("more than %d interpreter steps", maximumStepCount))
	}
	return thread, context.AfterFunc(ctx, func() { thread.Cancel(context.Cause(ctx).Error()) })
}

// GetSite returns the innermost script line of a call stack.
func GetSite(stack starlark.CallStack) record.Site {
	for depth := range stack {
		if frame := stack.At(depth); frame.Pos.Line > 0 {
			return record.Site{Function: frame.Name, File: frame.Pos.Filename(), Line: int(frame.Pos.Line)}
		}
	}
	return record.Site{}
}

// LocateError prefixes an error of the interpreter with its file and line.
func LocateError(err error) error {
	evalError, isEvalError := err.(*starlark.EvalError) //nolint:errorlint // A wrapped one has its location already.
	if !isEvalError {
		return err
	}
	site := GetSite(evalError.CallStack)
	return &locatedError{site, err}
}

// locatedError formats without package fmt, because a check can fail on several paths of every image.
type locatedError struct {
	site record.Site
	err  error
}

func (e *locatedError) Error() string {
	return e.site.File + ":" + strconv.Itoa(e.site.Line) + ": " + e.err.Error()
}

func (e *locatedError) Unwrap() error { return e.err }
