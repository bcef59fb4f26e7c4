package script

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// getSampledCallee returns the built-in function or method that call calls, or nil. With keywords, it has no effect outside its receiver.
func (s *sampler) getSampledCallee(call *syntax.CallExpr) (callee starlark.Value, keywords []starlark.Tuple) {
	name := getCalleeName(call)
	method, isMethod := call.Fn.(*syntax.DotExpr)
	if !isMethod {
		if name == failName || name == "print" {
			return nil, nil
		}
		return starlark.Universe[name], nil
	}
	// The message of an error names the method but not its receiver, so any receiver with that method serves if the type is unknown.
	for _, receiver := range []starlark.Value{generalizeSample(s.getSample(method.X)), stringSample, starlark.NewList(nil)} {
		if owner, hasMethods := receiver.(starlark.HasAttrs); hasMethods && slices.Contains(owner.AttrNames(), name) {
			callee, _ = owner.Attr(name) // The owner has it.
			return callee, nil
		}
	}
	// A method of io unpacks its positional arguments, and then rejects this keyword before it uses its receiver.
	return s.ioMethods[name], []starlark.Tuple{{starlark.String(""), starlark.None}}
}

// listArgumentErrors returns the results of findArgumentError for each fallback, some of which may be nil.
func (s *sampler) listArgumentErrors(call *syntax.CallExpr) (errs []error) {
	for _, fallback := range []starlark.Value{stringSample, integerSample} {
		err := s.findArgumentError(call, fallback)
		if errs = append(errs, err); err != nil { // The lazy evaluator rejects an argument that is not iterable as a loop does.
			for _, argument := range call.Args {
				errs = append(errs, s.findLoopError(argument))
			}
		}
	}
	return errs
}

// findArgumentError returns the error with which a built-in function or method rejects the type of an argument in every state, or nil.
// fallback stands for each argument without a sample.
func (s *sampler) findArgumentError(call *syntax.CallExpr, fallback starlark.Value) error {
	callee, keywords := s.getSampledCallee(call)
	if callee == nil || !hasOnlyPositionalArguments(call) {
		return nil
	}
	arguments, usesFallback := make(starlark.Tuple, len(call.Args)), false
	for index, argument := range call.Args {
		if element := generalizeSample(s.getElementSample(argument, false)); element != nil && getCalleeName(call) == "join" {
			arguments[index] = starlark.Tuple{element}
		} else if arguments[index] = generalizeSample(s.getSample(argument)); arguments[index] == nil {
			arguments[index], usesFallback = fallback, true
		}
	}
	// An error that names no type, such as that of an index out of range, depends on values.
	_, err := starlark.Call(new(starlark.Thread), callee, arguments, keywords)
	namesType := func(name string) bool {
		return strings.Contains(err.Error(), " got "+name) || strings.Contains(err.Error(), "cannot convert "+name) ||
			strings.Contains(err.Error(), name+" value is not iterable")
	}
	if err == nil || !namesType("") || usesFallback && namesType(fallback.Type()) {
		return nil
	}
	return err
}
