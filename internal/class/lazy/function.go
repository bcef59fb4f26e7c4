package lazy

import (
	"fmt"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// frameLimit is the depth of calls beyond which the stock interpreter has to decide.
const frameLimit = 10_000

// closure is a function with its environment.
type closure struct {
	opaque
	definition *resolve.Function
	module     *starlark.Module
	// defaults has one element per named parameter, which is nil if the parameter is required.
	defaults []value
	captured []*capturedVariable
	// isFrozen means that a top level has made the function.
	isFrozen bool
}

// capturedVariable is a local variable that an inner function uses.
type capturedVariable struct {
	container
	current value
}

// frame is one call of a closure.
type frame struct {
	function *closure
	depth    int
	// caller is nil in the outermost frame, and has made this one at callPosition.
	caller       *frame
	callPosition syntax.Position
	// locals is copied before a write unless ownsLocals is set, because other flows share it.
	locals     []value
	ownsLocals bool

	returnTarget                junction
	breakTarget, continueTarget *junction
}

func (f *frame) setLocal(index int, assigned value) {
	if !f.ownsLocals {
		f.locals, f.ownsLocals = slices.Clone(f.locals), true
	}
	f.locals[index] = assigned
}

// getCaptured returns the variable of a binding whose scope is resolve.Cell or resolve.Free.
func (f *frame) getCaptured(binding *resolve.Binding) *capturedVariable {
	if binding.Scope == resolve.Free {
		return f.function.captured[binding.Index]
	}
	return f.locals[binding.Index].(*capturedVariable)
}

func (e *evaluator) setVariable(identifier *syntax.Ident, assigned value) {
	binding := identifier.Binding.(*resolve.Binding)
	if binding.Scope == resolve.Local {
		e.frame.setLocal(binding.Index, assigned)
		return
	}
	variable := e.frame.getCaptured(binding)
	if isWritten := e.beginWrite(&variable.container); isWritten != always {
		assigned = &pendingMerge{cases: []guarded{{isWritten, assigned}, {isWritten.Not(), variable.current}}}
	}
	variable.current = assigned
}

func (e *evaluator) getVariable(identifier *syntax.Ident) value {
	var current value
	switch binding := identifier.Binding.(*resolve.Binding); binding.Scope {
	case resolve.Local:
		current = e.resolveMerge(e.frame.locals[binding.Index])
	case resolve.Cell, resolve.Free:
		current = e.frame.getCaptured(binding).current
		if pending, isPending := current.(*pendingMerge); isPending && pending.cases != nil && e.isKnown[pending.cases[0].condition] {
			return pending.cases[0].value
		}
		current = e.resolveMerge(current)
	case resolve.Global:
		current = e.getGlobal(e.frame.function.module, identifier.Name)
	case resolve.Predeclared:
		return e.getPredeclared(e.frame.function.module, identifier.Name)
	default:
		return starlark.Universe[identifier.Name]
	}
	selected, isChoice := current.(*choice)
	if current != nil && (!isChoice || !slices.ContainsFunc(selected.cases, func(other guarded) bool { return other.value == nil })) {
		return current
	}
	e.position = identifier.NamePos
	var bound []guarded
	for _, other := range listCases(current) {
		if other.value == nil {
			e.failWhere(other.condition, fmt.Sprintf("variable %s referenced before assignment", identifier.Name))
		} else {
			bound = append(bound, other)
		}
	}
	return e.mergeCases(bound)
}

// getGlobal returns nil if the global is unbound.
func (e *evaluator) getGlobal(module *starlark.Module, name string) value {
	globals := e.globals[module]
	if globals == nil {
		globals = module.Globals()
		for _, key := range globals.Keys() {
			globals[key] = e.importFrozen(globals[key])
		}
		e.globals[module] = globals
	}
	return globals[name]
}

func (e *evaluator) getPredeclared(module *starlark.Module, name string) value {
	if e.getGlobal(module, name) == nil { // No global has the name of a predeclared identifier that is in use.
		e.globals[module][name] = e.importFrozen(module.Predeclared()[name])
	}
	return e.globals[module][name]
}

func (e *evaluator) newClosure(definition *resolve.Function) *closure {
	function := &closure{definition: definition, module: e.frame.function.module}
	for _, parameter := range definition.Params {
		switch parameter := parameter.(type) {
		case *syntax.BinaryExpr:
			function.defaults = append(function.defaults, e.evaluateExpression(parameter.Y))
		case *syntax.Ident:
			function.defaults = append(function.defaults, nil)
		}
	}
	for _, binding := range definition.FreeVars {
		function.captured = append(function.captured, e.frame.getCaptured(binding))
	}
	return function
}

// importFunction returns the closure of a function that a top level has made.
func (e *evaluator) importFunction(stock *starlark.Function) *closure {
	if known := e.closures[stock]; known != nil {
		return known
	}
	function := &closure{definition: e.definitions[stock.Position().String()], module: stock.Module(), isFrozen: true}
	for _, parameter := range function.definition.Params {
		if _, isVariadic := parameter.(*syntax.UnaryExpr); !isVariadic {
			function.defaults = append(function.defaults, e.importFrozen(stock.ParamDefault(len(function.defaults))))
		}
	}
	for index := range stock.NumFreeVars() {
		_, captured := stock.FreeVar(index)
		function.captured = append(function.captured, &capturedVariable{current: e.importFrozen(captured)})
	}
	e.closures[stock] = function
	return function
}

func (e *evaluator) runClosure(function *closure, positional []value, keywords []starlark.Tuple) value {
	caller, position := e.frame, e.position
	if caller.depth == frameLimit {
		return e.abandonFlow()
	}
	callee := &frame{
		function: function, depth: caller.depth + 1, locals: e.bindParameters(function, positional, keywords), ownsLocals: true,
		caller: caller, callPosition: position,
	}
	for index, binding := range function.definition.Locals {
		if binding.Scope == resolve.Cell {
			callee.locals[index] = &capturedVariable{e.newContainer(), callee.locals[index]}
		}
	}
	e.frame = callee
	result := e.joinFlows(&callee.returnTarget, func() value { return e.executeStatements(function.definition.Body) })
	e.frame, e.position = caller, position
	return requireFlow(result)
}

// bindParameters returns the initial local variables of a call.
func (e *evaluator) bindParameters(function *closure, positional []value, keywords []starlark.Tuple) []value {
	definition, namedCount := function.definition, len(function.defaults)
	locals := make([]value, len(definition.Locals))
	surplus := positional[copy(locals[:namedCount-definition.NumKwonlyParams], positional):]
	isValid, variadic := definition.HasVarargs || len(surplus) == 0, locals[namedCount:]
	if definition.HasVarargs {
		variadic[0], variadic = starlark.Tuple(slices.Clone(surplus)), variadic[1:]
	}
	if definition.HasKwargs {
		variadic[0] = e.newTable(false)
	}
	for position, keyword := range keywords {
		name := keyword[0].(starlark.String)
		index := slices.IndexFunc(definition.Locals[:namedCount], func(local *resolve.Binding) bool {
			return local.First.Name == string(name)
		})
		switch {
		case index >= 0:
			isValid, locals[index] = isValid && locals[index] == nil, keyword[1]
		case definition.HasKwargs && !slices.ContainsFunc(keywords[:position],
			func(earlier starlark.Tuple) bool { return earlier[0] == name }):
			e.setElement(variadic[0], name, keyword[1])
		default:
			isValid = false
		}
	}
	for index, fallback := range function.defaults {
		if locals[index] == nil {
			isValid, locals[index] = isValid && fallback != nil, fallback
		}
	}
	if !isValid {
		e.failFlow(fmt.Sprintf("function %s accepts other arguments than those given", definition.Name))
	}
	return locals
}
