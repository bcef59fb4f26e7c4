// Package script loads Starlark scripts, and binds the methods of their argument io that only read.
// docs/workloads.md describes the language.
package script

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	starlarkmath "go.starlark.net/lib/math"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/trace"
)

// Script is a main file and the files that it loads, after their top levels have run.
type Script struct {
	// Source holds the text of all files. Its Seed is not set.
	Source trace.Workload
	// Globals are the frozen globals of the main file.
	Globals starlark.StringDict
	// Modules has one element per file, in the order in which they finished. The last is the main file.
	Modules []Module
}

// Module is one file of a script.
type Module struct {
	// Syntax has resolved identifiers.
	Syntax  *syntax.File
	Globals starlark.StringDict
}

// Read reads and loads a script, with the files that it loads from its directory.
func Read(ctx context.Context, scriptPath string) (*Script, error) {
	return loadScript(ctx, filepath.Base(scriptPath), loader{readFile: newFileReader(scriptPath)})
}

func newFileReader(scriptPath string) func(name string) ([]byte, error) {
	return func(name string) ([]byte, error) { return os.ReadFile(filepath.Join(filepath.Dir(scriptPath), name)) }
}

// ReadSource returns the Source of Read. It runs no code unless a file is missing or does not compile.
func ReadSource(ctx context.Context, scriptPath string) (trace.Workload, error) {
	script := &Script{Source: trace.Workload{Main: filepath.Base(scriptPath), Files: map[string][]byte{}}}
	compiler := loader{script: script, readFile: newFileReader(scriptPath), onlyCompiles: true}
	if _, err := compiler.loadFile(ctx, script.Source.Main); err != nil {
		if script, err = Read(ctx, scriptPath); err != nil { // Its error also names the load statements.
			return trace.Workload{}, err
		}
	}
	return script.Source, nil
}

// Load loads the script that a trace stores.
func Load(ctx context.Context, source trace.Workload) (*Script, error) {
	return LoadRewritten(ctx, source, nil)
}

// LoadRewritten is Load. Unless rewrite is nil, it may change each file before it is compiled, and nothing is printed.
func LoadRewritten(
	ctx context.Context, source trace.Workload, rewrite func(file *syntax.File, predeclared starlark.StringDict),
) (*Script, error) {
	return loadScript(ctx, source.Main, loader{rewrite: rewrite, readFile: func(name string) ([]byte, error) {
		content, isPresent := source.Files[name]
		if !isPresent {
			return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
		return content, nil
	}})
}

func loadScript(ctx context.Context, mainName string, files loader) (*Script, error) {
	script := &Script{Source: trace.Workload{Main: mainName, Files: map[string][]byte{}}}
	var err error
	files.script = script
	if script.Globals, err = files.loadFile(ctx, mainName); err != nil {
		return nil, err
	}
	if err := errors.Join(script.ValidateSignature(CheckName, "io"), script.rejectMisnamedCheck()); err != nil {
		return nil, err
	}
	return script, nil
}

// ValidateSignature returns an error if the global name exists but cannot be called with the given parameters.
func (s *Script) ValidateSignature(name string, parameters ...string) error {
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
		return fmt.Errorf("%s: %s has %d parameters, expected %s", FormatSource(function.Position()), name, count, expected)
	}
	return nil
}

// GetFunction returns a global function of the main file, or nil if there is none with that name.
func (s *Script) GetFunction(name string) *starlark.Function {
	function, _ := s.Globals[name].(*starlark.Function)
	return function
}

// loader runs each file once. Names are relative to the main file's directory.
type loader struct {
	script   *Script
	readFile func(name string) ([]byte, error)
	// onlyCompiles follows the load statements without running anything.
	onlyCompiles bool
	rewrite      func(*syntax.File, starlark.StringDict)
}

func (l *loader) loadFile(ctx context.Context, name string) (starlark.StringDict, error) {
	for _, module := range l.script.Modules {
		if module.Syntax.Path == name {
			return module.Globals, nil
		}
	}
	if _, isLoading := l.script.Source.Files[name]; isLoading {
		return nil, fmt.Errorf("%s loads itself, directly or through other files", name)
	}
	content, err := l.readFile(name)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(content[:min(len(content), 2)], func(value byte) bool { return value == 0 || value == 0xff }) {
		return nil, fmt.Errorf("%s is encoded as UTF-16 or is not text; save it as UTF-8", name)
	}
	// The Starlark scanner treats a NUL in a comment as the end of the file, which could drop check.
	if prefix, _, hasNUL := bytes.Cut(content, []byte{0}); hasNUL {
		return nil, fmt.Errorf(`%s:%d: unexpected NUL byte; remove it, or write \x00 in a string`, name, 1+bytes.Count(prefix, []byte("\n")))
	}
	l.script.Source.Files[name] = content

	thread, release := NewThread(ctx, name)
	defer release()
	thread.Load = func(_ *starlark.Thread, module string) (starlark.StringDict, error) {
		loadedName := path.Join(path.Dir(name), module)
		if path.IsAbs(module) || !filepath.IsLocal(loadedName) {
			return nil, errors.New("the file is outside the script's directory")
		}
		return l.loadFile(ctx, loadedName)
	}
	options := &syntax.FileOptions{
		Set: true, While: true, TopLevelControl: true, GlobalReassign: true, Recursion: true, LoadBindsGlobally: true,
	}
	predeclared := starlark.StringDict{"json": JSONModule, "math": starlarkmath.Module, TimeoutName: RaiseTimeout}
	tree, err := options.Parse(name, bytes.TrimPrefix(content, []byte("\uFEFF")), 0)
	if err != nil {
		return nil, err
	}
	if l.rewrite != nil {
		thread.Print = func(*starlark.Thread, string) {}
		l.rewrite(tree, predeclared)
	}
	program, err := CompileFile(tree, predeclared)
	if err != nil {
		return nil, err
	}
	var globals starlark.StringDict
	if !l.onlyCompiles {
		globals, err = program.Init(thread, predeclared)
	}
	for index := 0; l.onlyCompiles && err == nil && index < program.NumLoads(); index++ {
		module, _ := program.Load(index)
		_, err = thread.Load(thread, module)
	}
	if err != nil {
		return nil, LocateError(err)
	}
	globals.Freeze()
	l.script.Modules = append(l.script.Modules, Module{tree, globals})
	return globals, nil
}
